// Package syslog decodes syslog messages (RFC 5424 and RFC 3164), and their
// framing over TCP (RFC 6587) and RELP.
package syslog

import (
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
	"github.com/shardlight/shardlight/internal/write/intake/text"
)

var severities = [...]string{"emerg", "alert", "crit", "err", "warning", "notice", "info", "debug"}

// Add adds one message as a record. Whatever is not a recognisable header is
// text. A message with no time takes b.Clock().Near, and one with no host, peer.
func Add(b *normal.Builder, message, peer string) {
	b.SetMessage(addHeader(b, trimTrailer(message), peer))
	b.End()
}

// addHeader adds the time and the fields of a message's header, and returns the text after it.
func addHeader(b *normal.Builder, message, peer string) string {
	if priority, rest, ok := cutPriority(message); ok {
		b.Add("level", severities[priority%8])
		b.Add("facility", normal.Facilities[priority/8])
		message = strings.TrimLeft(rest, " ")
	}
	h, modern := cutModernHeader(b, message)
	if !modern {
		h = cutTraditionalHeader(b, message)
	}
	b.SetObservedTime(b.Clock().Near)
	if h.Host == "" {
		h.Host = peer
	}
	b.Add("host", h.Host)
	b.AddIfSet("app", h.App)
	b.AddIfSet("procid", h.Process)
	return strings.TrimPrefix(h.Text, normal.ByteOrderMark)
}

func trimTrailer(message string) string {
	for message != "" && isTrailer(message[len(message)-1]) {
		message = message[:len(message)-1]
	}
	return message
}

func isTrailer(c byte) bool { return c == '\n' || c == '\r' || c == 0 }

func cutPriority(text string) (priority int, rest string, ok bool) {
	if !strings.HasPrefix(text, "<") {
		return 0, "", false
	}
	priority, n := number(text[1:], 3)
	rest, ok = strings.CutPrefix(text[1+n:], ">")
	return priority, rest, ok && n > 0 && priority < 8*len(normal.Facilities)
}

// number reads up to limit digits, and returns how many there were.
func number(text string, limit int) (value, digits int) {
	for ; digits < min(len(text), limit) && text[digits]-'0' < 10; digits++ {
		value = value*10 + int(text[digits]-'0')
	}
	return value, digits
}

// cutModernHeader reads RFC 5424's "1 TIME HOST APP PROCID MSGID DATA text".
func cutModernHeader(b *normal.Builder, message string) (text.Header, bool) {
	rest, ok := strings.CutPrefix(message, "1 ")
	var words [5]string
	for i := 0; ok && i < len(words); i++ {
		space := strings.IndexByte(rest, ' ')
		if space < 0 {
			return text.Header{}, false
		}
		if rest[:space] != "-" {
			words[i] = rest[:space]
		}
		rest = rest[space+1:]
	}
	if _, digits := number(words[0], 4); !ok || digits < 4 && words[0] != "" {
		return text.Header{}, false
	}
	if t, ok := b.ParseTime(words[0]); ok {
		b.SetTime(t.Nanos)
	} else {
		b.AddIfSet(normal.TimeOriginal, words[0])
	}
	b.AddIfSet("msgid", words[4])
	if rest == "-" || strings.HasPrefix(rest, "- ") {
		rest = rest[1:]
	} else if hasParameter(rest) {
		rest = cutStructuredData(b, rest)
	}
	return text.Header{Host: words[1], App: words[2], Process: words[3], Text: strings.TrimPrefix(rest, " ")}, true
}

// hasParameter reports whether the brackets that a text starts with have a
// name="value". Some senders leave out the structured data, and then a message
// such as "[req-7731] started" stands in its place.
func hasParameter(text string) bool {
	for strings.HasPrefix(text, "[") {
		end := strings.IndexByte(text, ']')
		if end < 0 || strings.Contains(text[:end], `="`) {
			return end >= 0
		}
		text = text[end+1:]
	}
	return false
}

// cutStructuredData adds [id name="value" ...] as the fields id.name. From an
// element that is malformed onwards, everything is left as text.
func cutStructuredData(b *normal.Builder, text string) string {
	for strings.HasPrefix(text, "[") {
		end := 1
		for end < len(text) && text[end] != ' ' && text[end] != ']' {
			end++
		}
		if end < 2 || end == len(text) || end > normal.MaxNameBytes || strings.ContainsAny(text[:end], `="`) {
			return text
		}
		id, rest := text[1:end], text[end:]
		if rest[0] == ']' {
			b.Add(id, "")
		}
		for strings.HasPrefix(rest, " ") {
			name, after, ok := cutParameterName(rest[1:])
			var value string
			if ok {
				value, rest, ok = cutParameter(b, after)
			}
			if !ok {
				return text
			}
			b.Add(b.Arena.Dotted(id, name), value)
		}
		if !strings.HasPrefix(rest, "]") {
			return text
		}
		text = rest[1:]
	}
	return text
}

// cutParameterName reads up to and past the =" that opens a value.
func cutParameterName(text string) (name, rest string, ok bool) {
	for i := 0; i+1 < len(text); i++ {
		if text[i] > ']' { // as the small letters are
			continue
		}
		if text[i] == ' ' || text[i] == ']' {
			break
		}
		if text[i] == '=' && text[i+1] == '"' {
			return text[:i], text[i+2:], true
		}
	}
	return "", "", false
}

// cutParameter reads up to a closing quote. Only \", \\ and \] are escapes.
func cutParameter(b *normal.Builder, text string) (value, rest string, ok bool) {
	value, rest = scan.CutPlain(text)
	if strings.HasPrefix(rest, `"`) {
		return value, rest[1:], true
	}
	plain := b.Arena.Room(strings.IndexByte(text, '"') + 1)
	for i := 0; i < len(text); i++ {
		if text[i] == '"' {
			return b.Arena.Keep(plain), text[i+1:], true
		}
		if text[i] == '\\' && i+1 < len(text) && strings.IndexByte(`"\]`, text[i+1]) >= 0 {
			i++
		}
		plain = append(plain, text[i])
	}
	return "", "", false
}
