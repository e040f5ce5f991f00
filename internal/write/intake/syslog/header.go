package syslog

import (
	"slices"
	"strings"
	"unicode"

	"github.com/shardlight/shardlight/internal/write/intake/normal"
	"github.com/shardlight/shardlight/internal/write/intake/text"
)

// maxLabels is how many labels may come before the time: two counters and a host. Three words are text, since only two could be kept.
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
		if isProgramsTime(written[:n]) && strings.Contains(written[:n], ",") && !colon { // Python's and log4j's, in the sender's zone
			return text.Header{Text: message}
		}
		if n > 0 && (count == 0 || colon) && (count < maxLabels || slices.ContainsFunc(labels[:], isCounter)) {
			if ok {
				b.SetTime(t.Nanos)
			} else {
				b.Add(normal.TimeOriginal, written[:n])
			}
			if colon {
				return deviceHeader(b, labels[:count], strings.TrimLeft(after, " "))
			}
			return cutSender(after, isProgramsTime(written[:n]))
		}
		label, next, _ := strings.Cut(rest, " ")
		if count == maxLabels || len(label) < 2 || !strings.HasSuffix(label, ":") {
			return text.Header{Text: message}
		}
		labels[count], rest = label[:len(label)-1], next
	}
}

// isProgramsTime reports whether a time is spelled like "2027-01-05 10:00:00". No RFC has
// that. A few devices write it in their header, and many programs at the start of their text.
func isProgramsTime(written string) bool {
	_, digits := number(written, 4)
	return digits == 4 && len(written) > 10 && written[4] != ' ' && written[10] == ' '
}

// cutSender reads the host and the tag that follow the time. If they may be the
// first words of a program's text, they stay in it.
func cutSender(after string, mayBeText bool) text.Header {
	h, _ := text.CutTag(after)
	whole := text.Header{Text: strings.TrimLeft(after, " ")}
	switch {
	case len(h.Host) > 1 && text.IsLevel(h.Host) && h.Host == strings.ToUpper(h.Host):
		return whole
	case !mayBeText || h.Host == "" || h.Process != "":
		return withoutColon(h)
	case unicode.IsLetter(rune(h.Host[0])) && strings.ContainsAny(h.Host, "0123456789"):
		whole.Host, whole.App = h.Host, h.App
	}
	return whole
}

func isCounter(label string) bool {
	_, digits := number(label, 18)
	return digits == len(label)
}

// deviceHeader reads the labels, of which a number counts the device's messages.
func deviceHeader(b *normal.Builder, labels []string, rest string) text.Header {
	h := text.Header{Text: rest}
	for _, label := range labels {
		if isCounter(label) {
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
