package syslog

import (
	"strings"

	"github.com/shardlight/shardlight/internal/write/intake/normal"
	"github.com/shardlight/shardlight/internal/write/intake/text"
)

// maxLabels is how many labels may come before the time: two counters and a host.
const maxLabels = 3

// cutTraditionalHeader reads RFC 3164's "TIME HOST APP[PID]: text". Network
// devices put labels before the time and a colon after it, as in
// "2306: sw-2: *Apr  1 10:00:00.336 UTC: %LINK-3-UPDOWN: text".
func cutTraditionalHeader(b *normal.Builder, message string) text.Header {
	rest := strings.TrimPrefix(message, ": ")
	var labels [maxLabels]string
	for count := 0; ; count++ {
		written := strings.TrimLeft(rest, "*.") // marks of a clock that is not synchronised
		t, n, ok := b.Clock().Prefix(written)
		after, colon := strings.CutPrefix(written[n:], ":")
		if n > 0 && (count == 0 || colon) {
			if ok {
				b.SetTime(t.Nanos)
			} else {
				b.Add(normal.TimeOriginal, written[:n])
			}
			if colon {
				return deviceHeader(b, labels[:count], strings.TrimLeft(after, " "))
			}
			h, _ := text.CutTag(after)
			return withoutColon(h)
		}
		label, next, _ := strings.Cut(rest, " ")
		if count == maxLabels || len(label) < 2 || !strings.HasSuffix(label, ":") {
			return text.Header{Text: message}
		}
		labels[count], rest = label[:len(label)-1], next
	}
}

// deviceHeader reads the labels, of which a number counts the device's messages.
func deviceHeader(b *normal.Builder, labels []string, rest string) text.Header {
	h := text.Header{Text: rest}
	for _, label := range labels {
		if _, digits := number(label, 18); digits == len(label) {
			b.Add("sequence", label)
		} else if h.Host == "" {
			h.Host = label
		} else {
			h.App = label
		}
	}
	return h
}

// withoutColon drops a colon that stands alone in place of the host, or after it.
func withoutColon(h text.Header) text.Header {
	if h.Host == ":" {
		h.Host = ""
	} else if h.App == "" {
		h.Text = strings.TrimPrefix(h.Text, ": ")
	}
	return h
}
