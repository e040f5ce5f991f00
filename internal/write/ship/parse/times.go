package parse

import (
	"cmp"
	"math"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
	"github.com/shardlight/shardlight/internal/write/intake/text"
)

// timeOf picks an entry's time, and says whether the gateway would find the same.
func (p *Parser) timeOf(e *entry, end int) (nanos int64, own bool) {
	carry := p.in.Carry
	if carry.InList && carry.InData {
		p.looked = true // The objects ahead lend no time either.
		if e.timed {
			e.timed = false
			p.Lists++
		}
	} else if !e.timed && e.message != "" && e.container.time == 0 {
		inner := entry{text: strings.TrimRight(e.message, "\r\n")}
		p.recognise(&inner)
		if inner.timed && inner.start == text.Headed && !p.isDeadline(inner.stamp.Nanos) && !text.FollowsSubject(inner.body[inner.timeEnd:]) {
			e.stamp, e.timed, e.overruled = inner.stamp, true, true
			p.noteTime(inner.stamp.Nanos)
		}
	}
	complete := e.timed && !e.stamp.NoZone && !e.stamp.NoYear
	dated, afterUnread := e.timed || e.container.time != 0, carry.afterUnread
	carry.afterUnread = !dated && carry.Time != 0 && showsClock(e.text)
	if dated && !e.inSentence {
		carry.TimeRead = p.in.Now.UnixNano()
	}
	switch {
	case e.container.time != 0 && (!complete || !e.container.couldBeFrom(e.stamp.Nanos) && p.TimeField == "" && p.TimeLayout == nil):
		carry.Time, p.LastTime = e.container.time, e.container.time
	case e.timed:
		if e.stamp.UnreadZone && e.stamp.Meaning == 0 {
			p.Unzoned++
		}
		if e.guessed {
			p.Guessed++
		}
		p.LastTime = e.stamp.Nanos
		if !e.inSentence && carry.borrowsFrom(e) {
			carry.Time = e.stamp.Nanos
		}
		return e.stamp.Nanos, complete && !e.overruled && !e.disputed && !e.stamp.Ambiguous && !mayOverflow(e.text)
	case carry.Time == 0 && !p.looked:
		p.looked = true
		var next entry
		for n, ok := 0, true; n < lookAhead && ok && (!next.timed || next.inSentence); n++ {
			end, ok = p.read(end, &next)
		}
		if next.timed && !next.inSentence {
			carry.Time = next.stamp.Nanos
		}
	}
	if carry.Time == 0 {
		p.Untimed++
		return p.in.Now.UnixNano(), false
	}
	if afterUnread && carry.afterUnread {
		p.Unread++
	}
	return carry.Time, false
}

// mayOverflow reports whether the added fields could push some of a record's members, and so its time, past the limit.
func mayOverflow(record string) bool {
	const roomy = normal.MaxFields - 2*MaxFields
	return len(record) > 2*roomy && strings.Count(record, ",") > roomy
}

// showsClock reports whether text has a time of day, such as 10:00:00, near its start.
func showsClock(text string) bool {
	text = text[:min(len(text), 200)]
	for i := 1; i+len(":00:00") <= len(text); i++ {
		if text[i] != ':' || text[i+3] != ':' || strings.Trim(text[i-1:i+6], "0123456789:") != "" {
			continue
		}
		if !strings.HasPrefix(text[i+6:], ":") && (i < 3 || text[i-3] != ':') { // as in a hardware address
			return true
		}
	}
	return false
}

// learnFrom keeps what an event's first line shows about the lines after it.
func (p *Parser) learnFrom(head *entry) {
	if head.timed {
		p.noteTime(head.stamp.Nanos)
		p.clock.Order, p.clock.Meaning = cmp.Or(head.stamp.Order, p.clock.Order), cmp.Or(head.stamp.Meaning, p.clock.Meaning)
	}
	if columns, ok := strings.CutPrefix(head.text, columnsDirective); ok {
		p.columns = strings.Clone(strings.TrimSpace(columns))
	}
}

// noteTime keeps a line's own time, by which those after it are placed in the hour that clocks repeat.
func (p *Parser) noteTime(nanos int64) {
	p.clock.Previous = nanos
	if p.clock.Predates(nanos) {
		p.clock.Since, *p.in.Since = 0, 0
	}
}

// learnOrder searches the lines from an offset for a date, such as 03/17/2026,
// that shows the order of the file's dates. It reports whether it found one.
func (p *Parser) learnOrder(from int) bool {
	if p.lookedForOrder || p.clock.Order != 0 {
		return false
	}
	p.lookedForOrder = true
	var next entry
	for ok := true; ok && next.stamp.Order == 0; {
		from, ok = p.read(from, &next)
	}
	p.clock.Order = cmp.Or(next.stamp.Order, p.clock.Order)
	return next.stamp.Order != 0
}

// chooseTime applies the user's time field and layout to a record's fields. It
// also notes an ambiguous date in a record that has no time.
func (p *Parser) chooseTime(e *entry, fields []line.Field) {
	wanted := p.TimeField
	if wanted == "" && p.TimeLayout != nil {
		wanted = p.bestTimeName(fields)
	}
	for _, f := range fields {
		named := f.Name == p.TimeField
		if p.TimeLayout != nil && (f.Name == wanted || wanted == "") {
			found, n, ok := p.TimeLayout.Prefix(p.clock, f.Value)
			if ok && n == len(f.Value) {
				e.stamp, e.timed, e.overruled, e.start = found, true, true, text.Headed
				return
			}
		}
		if !named && e.timed {
			continue
		}
		found, ok := p.clock.Parse(f.Value)
		if named && ok {
			e.stamp, e.timed, e.overruled, e.start = found, true, true, text.Headed
			return
		}
		e.stamp.Ambiguous = e.stamp.Ambiguous || found.Ambiguous
	}
}

// bestTimeName returns the best of the usual names under which a record has a time in the user's layout, or "".
// Only the two surest names count with a time in another spelling, and a number under them must be about as old as the file.
func (p *Parser) bestTimeName(fields []line.Field) (name string) {
	best := math.MaxInt
	for _, f := range fields {
		if rank, ok := normal.TimeRank(f.Name); ok && rank < best {
			_, n, fits := p.TimeLayout.Prefix(p.clock, f.Value)
			t, usual := p.clock.Parse(f.Value)
			counted := strings.Trim(f.Value, "0123456789.") == ""
			isSure := (f.Name == "time" || f.Name == "@timestamp") && usual && (!counted || normal.CouldPrecede(t, counted, p.clock.Written))
			if isSure || fits && n == len(f.Value) {
				name, best = f.Name, rank
			}
		}
	}
	return name
}

// maxAhead covers any mistake about a time's zone.
const maxAhead = 24 * time.Hour

// isDeadline reports whether a time in a line's text is later than the file, and so not when the line was written.
func (p *Parser) isDeadline(nanos int64) bool {
	return nanos >= p.in.Modified.Add(maxAhead).UnixNano()
}

// findTime gives pairs that name no time the first among them that may be their own. A container's time is surer.
func (p *Parser) findTime(e *entry, body string) {
	found, ok := p.reader.FindTime(body, p.clock)
	if ok && !p.isDeadline(found.Nanos) && (e.container.time == 0 || p.TimeLayout != nil) {
		e.stamp, e.timed, e.overruled, e.start = found, true, true, text.Headed
	}
}
