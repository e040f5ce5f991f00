package judge

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/testing/named"
	"github.com/shardlight/shardlight/tools/fault/history"
)

const complete, partial, busy = "complete", "partial", "busy"

// clockSlack is how far a gateway's "now" may be from the recorder's: the 2 s
// that a gateway tolerates, and its error in reading the nodes' clocks.
const clockSlack = 2500 * time.Millisecond

// clockMemory is how long a gateway may go by an old reading of the nodes' clocks.
const clockMemory = 3 * time.Second

type summary struct {
	Status   string
	Lines    int
	Answered []int
	Missing  []missingShard
	Clusters []clusterVerdict
	From, To time.Time
	Next     string
	Stats    struct {
		ElapsedMS float64 `json:"elapsed_ms"`
	}
}

type missingShard struct {
	Cluster string
	Shard   int
	Reason  string
}

// answer is a read with its last record decoded.
type answer struct {
	*history.Read
	// summary has no Status if none came.
	summary summary
	counts  counts
	rows    []row
	// cut is set if a tool has left out lines or rows that did not fit.
	cut bool
	// beyondCut is the Uninformed span in which this page or an earlier one was answered, if any.
	beyondCut *history.Span
	// part starts the reports about a record that follows an overview's lines.
	part string
}

// judged reports whether the answer claims anything about lines.
func (a *answer) judged() bool { return a.summary.Status == complete || a.summary.Status == partial }

func (j *judge) wrong(rule Rule, a *answer, format string, args ...any) {
	j.violate(rule, a.Period, "%s\n    %s%s answer of gateway %d to page %d of %s", fmt.Sprintf(format, args...), a.part, a.summary.Status, a.Gateway, a.Page, a.Path(&j.Header))
}

// parse checks what a reply must get right whatever its lines.
func (j *judge) parse(r *history.Read) *answer {
	a := &answer{Read: r}
	if r.ToolBytes > 0 && r.OK() {
		j.parseToolResult(a)
		return a
	}
	var last struct {
		Summary summary
		Rows    []row
		counts
	}
	switch {
	case r.Code != 0 && r.Code != http.StatusOK && r.Code != http.StatusTooManyRequests && r.Code != http.StatusServiceUnavailable:
		j.wrong(Protocol, a, "HTTP %d: %s", r.Code, r.Error)
	case r.Error != "":
	case json.Unmarshal(r.Last, &last) != nil || !slices.Contains([]string{complete, partial, busy}, last.Summary.Status):
		j.wrong(Protocol, a, "the reply ends with no summary: %s", r.Last)
	default:
		a.summary, a.counts, a.rows = last.Summary, last.counts, last.Rows
		j.report.Tally[Answers]++
		j.report.Tally["answers "+a.summary.Status]++
		j.checkSummary(a)
		return a
	}
	j.report.Tally["questions with no answer"]++
	return a
}

func (j *judge) checkSummary(a *answer) {
	s := &a.summary
	if refused := s.Status == busy && a.part == ""; refused != (a.Code == http.StatusTooManyRequests) || refused && (a.RetryAfter == "" || len(a.Lines) > 0) {
		j.wrong(Protocol, a, "HTTP %d with Retry-After %q and %d lines", a.Code, a.RetryAfter, len(a.Lines))
	}
	if !a.Count && s.Lines != len(a.Lines) {
		j.wrong(Protocol, a, "the summary says %d lines, and %d came", s.Lines, len(a.Lines))
	}
	for _, m := range s.Missing {
		if m.Reason == "" {
			j.wrong(Named, a, "shard %d is missing for no reason", m.Shard)
		}
	}
	if a.Filter.Clusters != "" {
		j.checkClusters(a)
	} else {
		j.checkShards(a)
	}
	j.checkClaims(a)
}

func (j *judge) checkShards(a *answer) {
	s := &a.summary
	shards, eachOnce := named.Shards(s.Answered, s.Missing, func(m missingShard) int { return m.Shard })
	each := eachOnce && (shards == j.Shards || j.grewTo(shards, a.To))
	if !each || (s.Status == complete) != (len(s.Missing) == 0) {
		j.wrong(Named, a, "of %d shards, %v answered and %v are missing", j.Shards, s.Answered, s.Missing)
	}
}

// checkClaims checks that an answer could be complete at all, and its range.
func (j *judge) checkClaims(a *answer) {
	if a.summary.Status == complete && slices.ContainsFunc(j.spans[history.Doubt], func(d history.Span) bool { return d.Holds(a.Period) }) {
		j.wrong(Present, a, "a loss had not been acknowledged")
	}
	if a.judged() && a.Page == 0 {
		j.checkRange(a)
	}
}

func (j *judge) checkRange(a *answer) {
	from, to := a.summary.From.UnixNano(), a.summary.To.UnixNano()
	right := from == a.Since && to == a.Until
	if a.Ago > 0 {
		// A gateway that reaches no node has only its own clock, and claims nothing.
		unknown := a.summary.Status != complete && len(a.summary.Answered) == 0 || j.during(history.Skewed, history.Period{From: a.From - clockMemory, To: a.To})
		right = to-from == int64(a.Ago) && (unknown || j.Wall(a.From-clockSlack) <= to && to <= j.Wall(a.To+clockSlack))
	}
	if !right {
		j.wrong(Range, a, "it searched from %v to %v", a.summary.From, a.summary.To)
	}
}
