// Package syslog decodes syslog messages (RFC 5424 and RFC 3164), and their
// framing over TCP (RFC 6587) and RELP.
package syslog

import (
	"strings"

	"github.com/shardlight/shardlight/internal/intake/normal"
)

var (
	severities = [...]string{"emerg", "alert", "crit", "err", "warning", "notice", "info", "debug"}
	facilities = [...]string{"kern", "user", "mail", "daemon", "auth", "syslog", "lpr", "news", "uucp", "cron",
		"authpriv", "ftp", "ntp", "audit", "alert", "clock",
		"local0", "local1", "local2", "local3", "local4", "local5", "local6", "local7"}
)

// Add adds one message as a record. Whatever is not a recognisable header is
// text. A message with no time takes b.Clock().Near, and one with no host, peer.
func Add(b *normal.Builder, text, peer string) {
	text = strings.TrimRight(text, "\r\n\x00")
	if priority, rest, ok := cutPriority(text); ok {
		b.Add("level", severities[priority%8])
		b.Add("facility", facilities[priority/8])
		text = rest
	}
	b.SetTime(b.Clock().Near)
	h, modern := cutModernHeader(b, text)
	if !modern {
		h.Text = text
		if t, n, ok := b.Clock().Prefix(text); ok {
			b.SetTime(t.Nanos)
			h, _ = CutTag(text[n:])
		}
	}
	if h.Host == "" {
		h.Host = peer
	}
	b.Add("host", h.Host)
	b.AddIfSet("app", h.App)
	b.AddIfSet("procid", h.Process)
	b.SetMessage(strings.TrimPrefix(h.Text, normal.ByteOrderMark))
	b.End()
}

func cutPriority(text string) (priority int, rest string, ok bool) {
	if !strings.HasPrefix(text, "<") {
		return 0, "", false
	}
	priority, n := number(text[1:], 3)
	rest, ok = strings.CutPrefix(text[1+n:], ">")
	return priority, rest, ok && n > 0 && priority < 8*len(facilities)
}

// number reads up to limit digits, and returns how many there were.
func number(text string, limit int) (value, digits int) {
	for ; digits < min(len(text), limit) && text[digits]-'0' < 10; digits++ {
		value = value*10 + int(text[digits]-'0')
	}
	return value, digits
}

// Header is who sent a message, and the text that follows.
type Header struct{ Host, App, Process, Text string }

// CutTag reads what follows RFC 3164's time: " host app[pid]: text". Local
// programs leave out the host. It reports whether there was a tag.
func CutTag(text string) (h Header, tagged bool) {
	text = strings.TrimLeft(text, " ")
	word, rest, more := strings.Cut(text, " ")
	if h.App, h.Process, tagged = parseTag(word); tagged {
		h.Text = rest
		return h, true
	}
	if !more {
		return Header{Text: text}, false
	}
	h.Host, h.Text = word, rest
	word, rest, _ = strings.Cut(rest, " ")
	if h.App, h.Process, tagged = parseTag(word); tagged {
		h.Text = rest
	}
	return h, tagged
}

func parseTag(word string) (app, process string, ok bool) {
	app, ok = strings.CutSuffix(word, ":")
	if name, rest, bracket := strings.Cut(app, "["); bracket {
		app = name
		process, ok = strings.CutSuffix(rest, "]")
	}
	if !ok || app == "" || strings.HasSuffix(app, ":") {
		return "", "", false
	}
	return app, process, true
}

// cutModernHeader reads RFC 5424's "1 TIME HOST APP PROCID MSGID DATA text".
func cutModernHeader(b *normal.Builder, text string) (Header, bool) {
	rest, ok := strings.CutPrefix(text, "1 ")
	var words [5]string
	for i := 0; ok && i < len(words); i++ {
		if words[i], rest, ok = strings.Cut(rest, " "); words[i] == "-" {
			words[i] = ""
		}
	}
	if _, digits := number(words[0], 4); !ok || digits < 4 && words[0] != "" {
		return Header{}, false
	}
	if t, ok := b.Clock().Parse(words[0]); ok {
		b.SetTime(t.Nanos)
	} else {
		b.AddIfSet(normal.TimeOriginal, words[0])
	}
	b.AddIfSet("msgid", words[4])
	if rest == "-" || strings.HasPrefix(rest, "- ") {
		rest = rest[1:]
	} else {
		rest = cutStructuredData(b, rest)
	}
	return Header{Host: words[1], App: words[2], Process: words[3], Text: strings.TrimPrefix(rest, " ")}, true
}

// cutStructuredData adds [id name="value" ...] as the fields id.name. From an
// element that is malformed onwards, everything is left as text.
func cutStructuredData(b *normal.Builder, text string) string {
	for strings.HasPrefix(text, "[") {
		end := strings.IndexAny(text, " ]")
		if end < 2 || end > normal.MaxNameBytes {
			return text
		}
		id, rest := text[1:end], text[end:]
		if rest[0] == ']' {
			b.Add(id, "")
		}
		for strings.HasPrefix(rest, " ") {
			name, after, ok := strings.Cut(rest[1:], `="`)
			var value string
			if ok = ok && !strings.ContainsAny(name, " ]"); ok {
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

// cutParameter reads up to a closing quote. Only \", \\ and \] are escapes.
func cutParameter(b *normal.Builder, text string) (value, rest string, ok bool) {
	end := strings.IndexByte(text, '"')
	if end >= 0 && strings.IndexByte(text[:end], '\\') < 0 {
		return text[:end], text[end+1:], true
	}
	plain := b.Arena.Room(end + 1)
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
