package parse

import (
	"strings"

	"github.com/shardlight/shardlight/internal/intake/normal"
	"github.com/shardlight/shardlight/internal/intake/syslog"
	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/query"
)

// headerBytes is how far into a plain line its time and level may lie.
const headerBytes = 200

var letterLevels = [256]string{'D': "debug", 'I': "info", 'W': "warn", 'E': "error", 'F': "fatal"}

// recogniseText finds a plain line's time and level. The message stays the
// whole line. A time counts only where loggers put one: a date further into
// the text is what the line is about, not when it was written.
func (p *Parser) recogniseText(e *entry) {
	header := p.withoutEscapes(e.text[:min(len(e.text), headerBytes)])
	if header == "" || header[0] == ' ' || header[0] == '\t' {
		return
	}
	if len(header) > 1 && letterLevels[header[0]] != "" && isDigit(header[1]) {
		if e.stamp, e.timed = p.clock.Klog(header[1:]); e.timed {
			e.fields[0] = line.Field{Name: "level", Value: letterLevels[header[0]]}
			return
		}
	}
	if p.salvage(e, header); e.timed {
		return
	}
	before, after := "", header
	for word, at := 0, 0; word < 2 && !e.timed; word++ {
		start := at
		for start < len(header) && (header[start] == '[' || header[start] == '(' || header[start] == ' ') {
			start++
		}
		var n int
		if e.stamp, n, e.timed = p.clock.Prefix(header[start:]); e.timed {
			before, after = header[:start], header[start+n:]
		} else if at = prefixEnd(header); at == 0 {
			break
		}
	}
	if !e.timed && p.recogniseAccess(e, header) {
		return
	}
	if e.timed && before == "" && strings.HasPrefix(after, " ") {
		// A file that syslog wrote. In other layouts, that word is a level.
		if h, tagged := syslog.CutTag(after); tagged && isHost(h.Host) && (e.stamp.NoYear || header[10] == 'T' && !e.stamp.NoZone) {
			e.fields[1], e.fields[2] = line.Field{Name: "host", Value: h.Host}, line.Field{Name: "app", Value: h.App}
			after = h.Text
		}
	}
	level := findLevel(before, 1)
	if level == "" && e.timed {
		level = findLevel(after, 6)
	} else if level == "" {
		level = findLevel(after, 3)
	}
	if level != "" {
		e.fields[0] = line.Field{Name: "level", Value: level}
	}
}

// prefixEnd returns the length of a word that some loggers put before the
// time: a level, "[thread]", "<13>", Ruby's "I," or Redis's "1:M".
func prefixEnd(header string) int {
	if header[0] == '[' || header[0] == '<' {
		return strings.IndexByte(header, header[0]+2) + 1
	}
	word, _, _ := strings.Cut(header, " ")
	if n := len(word); normal.IsLevel(strings.TrimSuffix(word, ":")) || n == 2 && word[1] == ',' || n > 2 && word[n-2] == ':' {
		return n
	}
	return 0
}

// recogniseAccess reads a web server's line: client - user [17/May/2015:10:05:03 +0000] "GET …
func (p *Parser) recogniseAccess(e *entry, header string) bool {
	_, rest, _ := strings.Cut(header, " [")
	if len(rest) > 11 && rest[2] == '/' && rest[11] == ':' {
		e.stamp, _, e.timed = p.clock.Prefix(rest)
	}
	return e.timed
}

func isHost(word string) bool {
	return word != "" && (isLetter(word[0]) || isDigit(word[0])) && !normal.IsLevel(word) && !strings.ContainsAny(word, "[]=()")
}

// findLevel looks through the first few words for a level that is marked as
// one: in capitals, in brackets, after "level=", or first and set apart.
func findLevel(text string, words int) string {
	for i, first := 0, true; i < len(text) && words > 0; {
		if !isLetter(text[i]) {
			if text[i] == ' ' && i > 0 && text[i-1] != ' ' {
				words--
			}
			i++
			continue
		}
		start, capitals := i, true
		for ; i < len(text) && isLetter(text[i]); i++ {
			capitals = capitals && text[i] <= 'Z'
		}
		word, before, after := text[start:i], byte(' '), byte(' ')
		if start > 0 {
			before = text[start-1]
		}
		if i < len(text) {
			after = text[i]
		}
		marked := capitals && strings.IndexByte(" \t[(<|:.", before) >= 0 && strings.IndexByte(" \t])>|:[", after) >= 0 ||
			strings.IndexByte("[<:", before) >= 0 && (after == ']' || after == '>') ||
			strings.HasSuffix(text[:start], "level=") ||
			first && (after == ':' || after == '\t')
		switch {
		case marked && normal.IsLevel(word):
			return word
		case first && word == "LOG" && after == ':': // PostgreSQL's
			return "info"
		}
		first = false
	}
	return ""
}

// withoutEscapes removes terminal colours, which can fall inside a timestamp.
func (p *Parser) withoutEscapes(text string) string {
	if strings.IndexByte(text, 0x1b) < 0 {
		return text
	}
	plain := p.builder.Arena.Room(len(text))
	for i := 0; i < len(text); {
		if n := query.EscapeLen(text[i:]); n > 0 {
			i += n
			continue
		}
		plain = append(plain, text[i])
		i++
	}
	return p.builder.Arena.Keep(plain)
}

func isLetter(c byte) bool { return (c|0x20)-'a' < 26 }
func isDigit(c byte) bool  { return c-'0' < 10 }
