package stamp

import (
	"slices"
	"time"
)

// Meaning is one of the zones that share an abbreviation such as CST. The zero value is none.
type Meaning uint8

type meaning struct {
	name   string
	offset time.Duration
}

var meanings = []meaning{
	{},
	{"CST", -6 * time.Hour}, {"CST", 8 * time.Hour}, {"CST", -5 * time.Hour}, // Chicago, China, Cuba
	{"IST", 330 * time.Minute}, {"IST", 2 * time.Hour}, {"IST", time.Hour}, // India, Israel, Ireland
	{"AST", -4 * time.Hour}, {"AST", 3 * time.Hour}, // Atlantic, Arabia
}

// firstMeaning returns the first of an abbreviation's meanings, if it has several.
func firstMeaning(name string) Meaning {
	return Meaning(max(0, slices.IndexFunc(meanings, func(m meaning) bool { return m.name == name })))
}

// closeNanos is half the least distance between two zones in wide use.
const closeNanos = int64(15 * time.Minute)

// Close reports whether a time is so near to another that it cannot be in the wrong zone.
func Close(nanos, other int64) bool {
	return other != 0 && nanos > other-closeNanos && nanos < other+closeNanos
}

// settleZone gives a time in a zone such as CST the meaning that makes it the present, or else the one that its neighbours have shown.
// Context.Zone prevails if it is one of the meanings, unless it puts the time in the future.
func (c Context) settleZone(t *civil, s *Stamp) {
	present, zone := c.Present(), c.Zone
	c.Zone = nil
	wall, _ := c.resolveDate(t)
	name, chosen := meanings[t.firstMeaning].name, Meaning(0)
	if meanings[c.Meaning].name == name {
		chosen = c.Meaning
	}
	for m := t.firstMeaning; int(m) < len(meanings) && meanings[m].name == name; m++ {
		nanos := wall.Nanos - int64(meanings[m].offset)
		if zone != nil && nanos == s.Nanos && (present == 0 || nanos < present+closeNanos) {
			return
		}
		if Close(nanos, present) {
			chosen = m
		}
	}
	if chosen != 0 {
		s.Nanos, s.Meaning = wall.Nanos-int64(meanings[chosen].offset), chosen
	}
}
