package judge

import (
	"encoding/json"
	"slices"

	"github.com/shardlight/shardlight/tools/fault/history"
)

// part is the histogram of an overview, its field names, or one field's values.
type part struct {
	counts
	Field   string
	Names   []string
	Values  []counted
	Summary summary
}

// checkOverview checks the records that follow an overview's lines. Each has a
// verdict of its own, and is held to the rules of a count.
func (j *judge) checkOverview(page *answer, available bool) {
	j.report.Tally["overviews"]++
	if want := 2 + len(page.Fields); len(page.Parts) != want {
		j.wrong(Protocol, page, "%d records follow the lines, and %d were asked for", len(page.Parts), want)
		return
	}
	for i, raw := range page.Parts {
		var record struct{ Histogram, Fields *part }
		err := json.Unmarshal(raw, &record)
		p := record.Fields
		if i == 0 {
			p = record.Histogram
		}
		if err != nil || p == nil || i >= 2 && p.Field != page.Fields[i-2] {
			j.wrong(Protocol, page, "record %d after the lines is %s", i, raw)
			return
		}
		a := j.asCount(page, p)
		j.checkComplete(a, available)
		switch {
		case p.Summary.Status == busy:
			if i == 0 || len(p.Names)+len(p.Values)+len(p.Summary.Answered) > 0 {
				j.wrong(Protocol, a, "only a field list may be left out, and it must be empty: %s", raw)
			}
		case i == 0:
			j.checkCount(a)
		case i == 1:
			j.checkNames(a, p.Names)
		default:
			j.checkValues(a, p)
		}
	}
}

// asCount checks a part's summary, and returns the part as the answer to a count.
func (j *judge) asCount(page *answer, p *part) *answer {
	read := *page.Read
	read.Count, read.Lines = true, nil
	a := &answer{Read: &read, summary: p.Summary, counts: p.counts, beyondCut: page.beyondCut, part: "after the lines, "}
	j.report.Tally["parts of overviews "+a.summary.Status]++
	if !a.judged() && a.summary.Status != busy || !a.summary.From.Equal(page.summary.From) || !a.summary.To.Equal(page.summary.To) {
		j.wrong(Range, a, "it covers %v to %v, and the lines %v to %v", a.summary.From, a.summary.To, page.summary.From, page.summary.To)
	}
	j.checkSummary(a)
	return a
}

// checkNames requires every field's name once the answer owes a line.
func (j *judge) checkNames(a *answer, names []string) {
	all := slices.Sorted(slices.Values(append([]string{"run"}, history.FieldNames...)))
	lacksOne := slices.ContainsFunc(all, func(name string) bool { return !slices.Contains(names, name) })
	owed := func(l history.Line) bool { return j.owed(&l, a, a.From) }
	switch {
	case !slices.IsSorted(names):
		j.wrong(Ordered, a, "the names are %v", names)
	case lacksOne && !a.counts.Truncated && slices.ContainsFunc(j.between(a.summary.From.UnixNano(), a.summary.To.UnixNano()), owed):
		j.wrong(Present, a, "the names are %v, and saved lines have %v", names, all)
	}
}

func (j *judge) checkValues(a *answer, p *part) {
	falling := func(x, y counted) int { return y.Count - x.Count }
	if len(p.Values) > a.Values || !slices.IsSortedFunc(p.Values, falling) {
		j.wrong(Protocol, a, "the values of %s are %v", p.Field, p.Values)
	}
	a.Step, a.By, a.counts.Buckets = 0, p.Field, p.Values
	j.checkCount(a)
}
