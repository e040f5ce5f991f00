package judge

import (
	"encoding/json"
	"math"
	"time"
)

// noShard is the shard of a line that a tool has given, since tools leave that out.
const noShard = -1

// apiLinesFirst orders the indexes of the distinct lines so that those with a shard come first, and marks the others.
func (j *judge) apiLinesFirst() (indexes []int) {
	for _, r := range j.Reads {
		for i := 0; r.ToolBytes > 0 && i < len(r.Lines); i++ {
			j.seen[r.Lines[i]].shard = noShard
		}
	}
	var last []int
	for i := range j.seen {
		if j.seen[i].shard == noShard {
			last = append(last, i)
		} else {
			indexes = append(indexes, i)
		}
	}
	return append(indexes, last...)
}

// parseToolResult is parse for an agent's tool. A partial result does not list the shards that answered, so it owes no line.
func (j *judge) parseToolResult(a *answer) {
	var result struct {
		Status    string
		Truncated bool
		From, To  time.Time
		Next      string
		Missing   []json.RawMessage // The last may only say how many more there are.
		Total     int
		Buckets   []counted
		Rows      []row
	}
	a.part = "a tool's "
	err := json.Unmarshal(a.Last, &result)
	s := summary{Status: result.Status, From: result.From, To: result.To, Next: result.Next}
	for _, raw := range result.Missing {
		if m := new(missingShard); json.Unmarshal(raw, m) == nil {
			s.Missing = append(s.Missing, *m)
		}
	}
	switch {
	case err == nil && s.Status == "error":
		j.report.Tally["questions with no answer"]++
		return
	case err == nil && s.Status == "truncated" && result.Truncated:
		s.Status = complete
	case err == nil && (s.Status == complete && !result.Truncated || s.Status == partial || s.Status == busy):
	default:
		j.wrong(Protocol, a, "the result has no fitting status: %s", a.Last)
		return
	}
	a.summary, a.cut, a.rows = s, result.Truncated, result.Rows
	a.counts = counts{Total: result.Total, Buckets: result.Buckets, Truncated: result.Truncated, UnlistedAtMost: math.MaxInt}
	j.report.Tally[Answers]++
	j.report.Tally["answers "+s.Status]++
	j.report.Tally["answers of tools, "+result.Status]++
	if a.ResultBytes > a.ToolBytes {
		j.wrong(Protocol, a, "the result has %d bytes, and the limit is %d", a.ResultBytes, a.ToolBytes)
	}
	if (s.Status == partial) != (len(s.Missing) > 0) {
		j.wrong(Named, a, "the missing shards are %v", s.Missing)
	}
	j.checkClaims(a)
}
