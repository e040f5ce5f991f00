package normal

import (
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

// A value can start in text that a piece's surroundings leave out, and run on into the piece. So whoever cuts a line
// lists the keys whose values it has not seen end. A key stays listed up to the line's end, and is listed in any doubt.

const (
	// noOpenKeys is the list that has none. An empty one means that any key may be open.
	noOpenKeys       = " "
	maxOpenKeysBytes = 4 << 10
	// maxPasses bounds how often nested values make the text be read.
	maxPasses = 2 * unpack.MaxDepth
)

// openKeysAfter returns Open for the piece that follows one with s. Values that start in the head need no listing.
func (s Surroundings) openKeysAfter(piece string) string {
	open, from := s.Open, 0
	if s.Head == "" {
		open, from = noOpenKeys, max(0, len(s.headOf(piece))-unpack.MaxNameBytes)
	}
	text, cut := s.Before+piece+s.After, len(s.Before)+len(piece)
	var arena scan.Arena
	lastBlank, steps := strings.LastIndexAny(text[:cut], " \t\r\n"), maxPasses*len(text)
	for at := from; at < cut && open != ""; at++ {
		key, isKey := keyBefore(text, at)
		if !isKey {
			continue
		}
		end := cut
		if at-len(key) > cut-MarginBytes/2 { // The next piece has all of such a value in sight, with its key.
			end = len(text)
		}
		if value := text[at+1 : end]; text[at] == '=' && !strings.ContainsAny(value[:min(1, len(value))], "\"\\\x1b") {
			if at < lastBlank || end > cut && strings.ContainsAny(text[cut:], " \t\r\n") {
				continue
			}
		} else {
			j := scan.NewJSON(value, &arena)
			j.Raw()
			rest, sound := j.Rest()
			if sound {
				steps -= len(value) - len(rest)
			} else if strings.IndexAny(strings.TrimLeft(value, " "), `"{[`) == 0 {
				steps -= len(value)
			}
			if sound && rest != "" && steps > 0 {
				continue
			}
		}
		if !strings.Contains(open, key) {
			open += key + " "
		}
		if len(open) > maxOpenKeysBytes || steps <= 0 {
			return ""
		}
	}
	return open
}

// keyBefore returns the text that may name a value, if the byte at an offset is logfmt's = or JSON's colon.
func keyBefore(text string, at int) (key string, isKey bool) {
	before := text[max(0, at-unpack.MaxNameBytes):at]
	switch text[at] {
	case '=':
		return before[strings.LastIndexAny(before, " \t\r\n\"=")+1:], true
	case ':':
		before, isKey = strings.CutSuffix(strings.TrimRight(before, " \t\r\n"), `"`)
		if isKey {
			return before[strings.LastIndexByte(before, '"')+1:], true
		}
	}
	return "", false
}
