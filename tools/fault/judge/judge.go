// Package judge checks a history against the promises in docs/guarantees.md.
// It shares no logic with the product, and reads replies with its own types.
//
// What an answer owes follows from three times on the recorder's clock:
//
//	acknowledged before the question was sent   the line must be there
//	first sent before the reply ended           it may be there, once
//	otherwise                                   it must not be there
//
// A retention or an acknowledged loss releases lines from the first row, until
// they are sent again. A delete moves the lines that it matches to the last row, for good.
// A restored dataset owes what a search would have, at the time of its backup.
package judge

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/shardlight/shardlight/tools/fault/history"
)

// Rule names a promise.
type Rule string

// The rules. docs/guarantees.md says what each one covers.
const (
	Durable   Rule = "durable"
	Present   Rule = "present"
	Once      Rule = "once"
	Genuine   Rule = "genuine"
	Named     Rule = "named"
	Ordered   Rule = "ordered"
	Exact     Rule = "exact"
	Range     Rule = "range"
	Tail      Rule = "tail"
	Deadline  Rule = "deadline"
	Protocol  Rule = "protocol"
	Available Rule = "available"
	Swift     Rule = "swift"
	Recovers  Rule = "recovers"
	Sound     Rule = "sound"
	Deleted   Rule = "deleted"
	Current   Rule = "current"
)

// examplesPerRule bounds the violations that are spelled out.
const examplesPerRule = 5

type judge struct {
	*history.History
	report *Report
	spans  map[history.Kind][]history.Span
	fates  []fate         // by batch
	lines  []history.Line // all that are not bulk, by time
	seen   []sighting     // by index in History.Lines
	known  map[lineRef]*identity
}

// Check judges a history. If available is set, the cluster must have been
// available throughout even though the faults came from outside.
func Check(h *history.History, available bool) *Report {
	j := &judge{History: h, report: newReport(), spans: map[history.Kind][]history.Span{}}
	for _, s := range h.Spans {
		j.spans[s.Kind] = append(j.spans[s.Kind], s)
	}
	available = available || h.Directed
	j.checkWrites(available)
	j.checkLines()

	reads := slices.Clone(h.Reads)
	slices.SortFunc(reads, func(a, b history.Read) int { return cmp.Or(a.Chain-b.Chain, a.Page-b.Page) })
	var c *chain
	for i := range reads {
		a := j.parse(&reads[i])
		j.checkTiming(a, available)
		if a.Page == 0 {
			c = newChain(a)
		}
		c.beyondCut = cmp.Or(c.beyondCut, j.uninformed(a))
		a.beyondCut = c.beyondCut
		switch {
		case a.Stats:
			j.checkStats(a)
		case a.Count:
			j.checkCount(a)
		default:
			j.checkPage(c, a)
		}
		if a.Overview && a.judged() {
			j.checkOverview(a, available)
		}
	}
	j.checkTail()
	j.checkSpans()
	return j.report
}

// violate reports a broken promise, with the faults that were near it.
func (j *judge) violate(rule Rule, when history.Period, format string, args ...any) {
	j.report.Violations[rule]++
	if j.report.Violations[rule] > examplesPerRule {
		return
	}
	text := fmt.Sprintf("%s: at %.3f to %.3f s (%s): ", rule, when.From.Seconds(), when.To.Seconds(),
		j.Start.Add(when.From).UTC().Format("15:04:05.000")) + fmt.Sprintf(format, args...)
	for _, s := range j.spans[history.Fault] {
		if s.Overlap(when) > -5*time.Second && s.From < when.To {
			text += fmt.Sprintf("\n    fault from %.3f to %.3f s: %s", s.From.Seconds(), s.To.Seconds(), s.What)
		}
	}
	j.report.Examples = append(j.report.Examples, text)
}

// during reports whether a span of that kind touches p.
func (j *judge) during(kind history.Kind, p history.Period) bool {
	return slices.ContainsFunc(j.spans[kind], func(s history.Span) bool { return s.Overlap(p) >= 0 })
}
