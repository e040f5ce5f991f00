package text

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/base/scan"
)

// cutSource takes a container's name off the Body, as "docker compose logs"
// and "kubectl logs --prefix" print it. It reports whether the name is surely
// one. If it is not, "name | value" may be a row of a table.
func (r *Reader) cutSource() (certain bool) {
	l := &r.line
	if rest, ok := strings.CutPrefix(l.Body, "[pod/"); ok {
		name, body, found := strings.Cut(rest, "] ")
		pod, container, both := strings.Cut(name, "/")
		if !found || !both || strings.Contains(name, " ") {
			return false
		}
		r.add("pod", pod)
		r.add("container", container)
		l.Source, l.Body, l.SourceFields = name, body, 2
		return true
	}
	name := l.Body[:scan.KeyLength(l.Body)]
	padding := l.Body[len(name):]
	if name == "" || !strings.HasPrefix(padding, " ") {
		return false
	}
	rest := strings.TrimLeft(padding, " ")
	if rest == "" || rest[0] != '|' || len(rest) > 1 && rest[1] != ' ' || IsLevel(name) {
		return false
	}
	r.add("container", name)
	l.Source, l.Body, l.SourceFields = name, rest[min(2, len(rest)):], 1
	// Compose numbers the copies of a service: web-1, or web_1.
	service := strings.TrimRight(name, "0123456789")
	return service != name && (strings.HasSuffix(service, "-") || strings.HasSuffix(service, "_"))
}

// cutSyslogTag reads the host and program that follow the time in a file that
// syslog wrote, and returns the text after them. In other layouts, the word
// after the time is a level or a logger's name.
func (r *Reader) cutSyslogTag(written, after string) (string, bool) {
	l := &r.line
	rfc3339 := len(written) > 10 && written[10] == 'T' && !l.Stamp.NoZone
	if !strings.HasPrefix(after, " ") || !isLetter(written[0]) && !rfc3339 {
		return after, false
	}
	h, tagged := CutTag(after)
	repeated := h.Process == "" && r.repeatsFirstWord(h.Host)
	hasHost := tagged && isHost(h.Host) && !IsLevel(h.App) && r.hasHost(written, rfc3339, repeated, h)
	if hasHost || h.Process != "" {
		l.MessageAt = uint16(min(len(written)+len(after)-len(h.Text), headBytes*2))
	}
	if !hasHost {
		return after, false
	}
	r.add("host", h.Host)
	r.add("app", h.App)
	l.SourceFields += 2
	return h.Text, true
}

// withoutProcess are the usual programs whose tags have no process ID.
var withoutProcess = []string{"kernel", "sudo", "su", "root", "logger", "rsyslogd", "systemd", "dhclient", "cron"}

// repeatsFirstWord reports whether the word after the time is that of the layout's last line with no process ID.
func (r *Reader) repeatsFirstWord(word string) bool {
	if r.layout == nil {
		return false
	}
	previous := r.layout.firstWord
	r.layout.firstWord = xxh3.HashString(word)
	return previous == r.layout.firstWord
}

// hasHost decides whether a header is one, or a message's first words, as in "Connection refused: db-1".
// Many lines of a syslog file may have no tag, so they do not outvote a host that they repeat.
func (r *Reader) hasHost(written string, rfc3339, repeated bool, h Header) bool {
	if h.Process != "" || slices.Contains(withoutProcess, h.App) {
		r.vote(hostAndTag, true)
		return true
	}
	// Syslog daemons spell UTC as +00:00, with whole seconds or microseconds.
	bySyslog := !rfc3339 || len(written) == len("2027-01-05T10:00:00+00:00") && !strings.HasSuffix(written, "Z") || len(written) == len("2027-01-05T10:00:00.123456+00:00")
	likely := bySyslog || !isPlainWord(h.Host)
	r.vote(hostAndTag, likely)
	// journalctl and others spell an offset otherwise. Their hosts are seldom a word with a capital.
	alone := likely || !strings.HasSuffix(written, "Z") && (h.Host[0] >= 'a' || h.Host[1:] != strings.ToLower(h.Host[1:]))
	r.line.GuessedHost = true
	return r.decide(hostAndTag, readings{undecided: alone, present: true, absent: bySyslog && repeated}, readings{undecided: true})
}

func isHost(word string) bool {
	for _, c := range []byte(word) {
		if notInHost[c] {
			return false
		}
	}
	return word != "" && (isLetter(word[0]) || isDigit(word[0])) && !IsLevel(word)
}

var notInHost = byteSet("[]=()")
