package parse

import (
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
	"github.com/shardlight/shardlight/internal/write/intake/text"
)

// envelope is what a container runtime wrote around a program's line.
type envelope struct {
	stream  string // stdout or stderr; empty if there is no envelope
	time    int64
	members string // any other JSON members, each followed by a comma
	partial bool   // the line goes on in the next envelope
}

// couldBeFrom reports whether a time in the text may be the line's own. A program may
// replay an old file, but a size or a duration that reads as a time is years off.
func (e *envelope) couldBeFrom(nanos int64) bool {
	const day = int64(24 * time.Hour)
	return nanos <= e.time+day && nanos >= e.time-365*day
}

// yieldsTo reports whether a plain line's time serves in place of the envelope's. Unless the two agree,
// it must stand where only a logger puts one: first, or straight after the level.
func (e *envelope) yieldsTo(l *text.Line) bool {
	lead := strings.Trim(l.Body[:l.TimeAt], " \t[]()<>|:\"")
	return lead == "" || text.IsLevel(lead) || e.agreesWith(l.Stamp.Nanos)
}

func (e *envelope) agreesWith(nanos int64) bool {
	return time.Duration(nanos-e.time).Abs() < time.Minute
}

// unwrap takes a line that lies between start and end out of its envelope.
// Runtimes cut long lines at 16 KB, so it also puts the cuts back together. It
// returns the new end, or false if the rest is still to come.
func (p *Parser) unwrap(e *entry, start, end int) (int, bool) {
	if e.text == "" || e.text[0] != '{' && e.text[0]-'0' >= 10 { // An envelope starts with a brace or a year.
		return end, true
	}
	e.text, e.container = p.open(e.text)
	if !e.container.partial {
		return end, true
	}
	if !p.regroup(start) {
		p.AwaitsCut = true
		return start, false
	}
	whole := []byte(e.text)
	for e.cut = true; e.cut; {
		raw, after, ok := p.physical(end)
		if !ok && p.mayWait(start) && !p.insideRegrouped(start+1) {
			return start, false
		}
		text, next := p.open(raw)
		if next.stream != e.container.stream || after-start > MaxLineBytes {
			break
		}
		whole, e.cut, end = append(whole, text...), next.partial, after
	}
	e.text = scan.String(whole)
	return end, true
}

// mayWait reports whether what begins at start can be left for a later call.
func (p *Parser) mayWait(start int) bool {
	return p.in.Flush != End && (start > 0 || len(p.in.Data) < MaxLineBytes)
}

func (p *Parser) open(raw string) (string, envelope) {
	if strings.HasPrefix(raw, `{"log":"`) {
		return p.openDocker(raw)
	}
	// Kubernetes: 2027-01-05T10:00:00.123456789Z stdout F text
	space := strings.IndexByte(raw[:min(len(raw), 48)], ' ')
	if space < 0 {
		return raw, envelope{}
	}
	when, rest := raw[:space], raw[space+1:min(len(raw), 48)]
	if len(rest) < 8 || rest[:7] != "stdout " && rest[:7] != "stderr " || rest[7] != 'F' && rest[7] != 'P' {
		return raw, envelope{}
	}
	t, ok := p.clock.Parse(when)
	text := raw[len(when)+len(" stdout F"):]
	if !ok || text != "" && text[0] != ' ' {
		return raw, envelope{}
	}
	return strings.TrimPrefix(text, " "), envelope{stream: rest[:6], time: t.Nanos, partial: rest[7] == 'P'}
}

// openDocker reads {"log":"text\n","stream":"stdout","time":"…"}.
func (p *Parser) openDocker(raw string) (text string, e envelope) {
	j := scan.NewJSON(raw, &p.builder.Arena)
	seen := make([]string, 0, 4)
	for ok := j.Enter('{'); ok; ok = j.More('}') {
		key := j.Key()
		if slices.Contains(seen, key) { // Docker repeats none.
			return raw, envelope{}
		}
		seen = append(seen, key)
		switch key {
		case "log":
			text = j.String()
		case "stream":
			e.stream = j.String()
		case "time":
			t, _ := p.clock.Parse(j.String())
			e.time = t.Nanos
		case "attrs":
			e.members = `"attrs":` + j.Raw() + ","
		default:
			j.Fail()
		}
	}
	if !j.Done() || e.time == 0 || e.stream != "stdout" && e.stream != "stderr" {
		return raw, envelope{}
	}
	text, ended := strings.CutSuffix(text, "\n")
	// Only a full buffer is cut short. Anything less is a program's last words.
	e.partial = !ended && len(text) >= 16<<10
	if strings.Contains(text, "\n") {
		return raw, envelope{}
	}
	return normal.TrimLine(text), e
}
