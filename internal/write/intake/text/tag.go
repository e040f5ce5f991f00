package text

import "strings"

// Header is who sent a syslog message, and the text that follows.
type Header struct{ Host, App, Process, Text string }

// CutTag reads what follows RFC 3164's time: " host app[pid]: text". Local
// programs leave out the host. It reports whether there was a tag.
func CutTag(text string) (h Header, tagged bool) {
	text = strings.TrimLeft(text, " ")
	word, rest, more := strings.Cut(text, " ")
	h.App, h.Process, tagged = parseTag(word)
	if tagged {
		h.Text = rest
		return h, true
	}
	if !more {
		return Header{Text: text}, false
	}
	h.Host, h.Text = word, rest
	word, rest, _ = strings.Cut(rest, " ")
	h.App, h.Process, tagged = parseTag(word)
	if tagged {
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
