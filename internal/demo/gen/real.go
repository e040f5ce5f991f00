package gen

import (
	"strings"
	"time"
)

// replay is a batch's place in the real logs.
type replay struct {
	next int
	// round changes each time that the fleet has sent as many lines as the corpus
	// has. Lines that shared an ID share its replacement within a round.
	round uint64
}

func (g *Generator) startReplay(s *source, slot int64, r *random) replay {
	slotsPerRound := max(1, int64(float64(g.corpus.lines())/(g.config.Rate*g.config.Slot.Seconds())))
	return replay{next: r.below(len(s.lines)), round: uint64(newRandom(g.config.Seed, 7<<60, uint64(slot/slotsPerRound)))}
}

// writeRealLine writes the next line of the host's source.
func (w *writer) writeRealLine(at int64, h *host) {
	text := h.source.lines[w.replay.next%len(h.source.lines)]
	w.replay.next++
	start := len(w.text)
	w.put(text)
	level := w.refresh(w.text[start:], time.Unix(0, at).UTC())
	w.beginRecord(at, w.since(start), level, h.source.name, h)
	w.endRecord()
}

// The classes of a byte. Those of a word are the union of its bytes'.
const (
	digit = 1 << iota
	hexLetter
	otherLetter
)

var classes = func() (table [256]uint8) {
	for c := range byte('z' + 1) {
		switch lower := c | 0x20; {
		case '0' <= c && c <= '9':
			table[c] = digit
		case c >= 'A' && 'a' <= lower && lower <= 'f':
			table[c] = hexLetter
		case c >= 'A' && 'a' <= lower && lower <= 'z':
			table[c] = otherLetter
		}
	}
	return table
}()

// minIDLength is the length from which a run of hexadecimal digits counts as an ID.
const minIDLength = 8

// refresh overwrites a line's dates, times of day and IDs in place, and returns the level that its first words name.
func (w *writer) refresh(text []byte, at time.Time) (level string) {
	const levelWithin = 120
	for i := 0; i < len(text); i++ {
		end, class := i, uint8(0)
		for ; end < len(text) && classes[text[end]] != 0; end++ {
			class |= classes[text[end]]
		}
		switch {
		case class&digit == 0:
			if level == "" && i < levelWithin && end-i >= 4 {
				level = levelWords[string(text[i:end])]
			}
		case fits(text[i:], "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx"):
			end = i + 36
			w.replaceID(text[i:end])
		case fits(text[i:], "0000-00-00"):
			at.AppendFormat(text[i:i], time.DateOnly)
			end = i + len(time.DateOnly) // a T may follow, which the loop steps over
		case fits(text[i:], "00:00:00"):
			end = i + replaceClock(text[i:], at)
		case end-i >= minIDLength && class&otherLetter == 0:
			w.replaceID(text[i:end])
		}
		i = end
	}
	if level == "" {
		return "info"
	}
	return level
}

var levelWords = func() map[string]string {
	words := map[string]string{}
	for level, names := range map[string]string{
		"debug": "debug trace", "info": "info notice", "warn": "warn warning", "error": "error fatal severe critical",
	} {
		for name := range strings.FieldsSeq(names) {
			upper := strings.ToUpper(name)
			words[name], words[upper], words[upper[:1]+name[1:]] = level, level, level
		}
	}
	return words
}()

// fits says whether text begins as the form does, in which 0 is any digit and x any hexadecimal one.
func fits(text []byte, form string) bool {
	if len(text) < len(form) {
		return false
	}
	for i := range len(form) {
		class := classes[text[i]]
		switch form[i] {
		case '0':
			if class != digit {
				return false
			}
		case 'x':
			if class&(digit|hexLetter) == 0 {
				return false
			}
		default:
			if text[i] != form[i] {
				return false
			}
		}
	}
	return true
}

// replaceClock overwrites a time of day and its fraction, and returns their length.
func replaceClock(text []byte, at time.Time) int {
	at.AppendFormat(text[:0], time.TimeOnly)
	end := len(time.TimeOnly)
	if !fits(text[end:], ".0") && !fits(text[end:], ",0") {
		return end
	}
	end++
	for unit := int(1e8); unit > 0 && fits(text[end:], "0"); unit /= 10 {
		text[end] = byte('0' + at.Nanosecond()/unit%10)
		end++
	}
	return end
}

// replaceID overwrites an ID with this round's, of the same length and alphabet.
// A decimal number keeps its first three digits, as a time or a counter would.
func (w *writer) replaceID(id []byte) {
	r := random(w.replay.round)
	alphabet, kept := hexDigits[:10], 3
	for _, c := range id {
		r = (r ^ random(c)) * 0x100000001b3
		if classes[c] == hexLetter {
			alphabet, kept = hexDigits, 0
			if c < 'a' {
				alphabet = "0123456789ABCDEF"
			}
		}
	}
	for i := kept; i < len(id); i++ {
		if id[i] != '-' {
			id[i] = alphabet[r.below(len(alphabet))]
		}
	}
}
