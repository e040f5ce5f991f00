package judge

import (
	"encoding/json"
	"maps"
	"testing"
	"time"

	"github.com/shardlight/shardlight/tools/fault/history"
)

// overview adds a right overview of every line, with changes to one of the records after the lines.
func (s *sample) overview(record int, changed changes) *history.Read {
	q := history.Question{Overview: true, Oldest: 100, Step: time.Hour, Fields: []string{"batch"}, Values: 2}
	r := s.read(q, s.sorted, nil)
	var last struct{ Summary json.RawMessage }
	if err := json.Unmarshal(r.Last, &last); err != nil {
		panic(err)
	}
	steps := map[time.Time]int{}
	for i := range s.Lines {
		steps[time.Unix(0, s.Line(&s.Batches[i/batchSize], i%batchSize).Time).Truncate(time.Hour)]++
	}
	var buckets []counted
	for step, lines := range steps {
		buckets = append(buckets, counted{Time: step, Count: lines})
	}
	parts := []changes{
		{"total": 2 * batchSize, "buckets": buckets},
		{"names": []string{"batch", "host", "level", "run"}},
		{"field": "batch", "total": 2 * batchSize, "values": []counted{{Value: "0", Count: batchSize}, {Value: "1", Count: batchSize}}},
	}
	maps.Copy(parts[record], changed)
	if changed["summary"] == busy {
		var leftOut summary
		if err := json.Unmarshal(last.Summary, &leftOut); err != nil {
			panic(err)
		}
		for _, shard := range leftOut.Answered {
			leftOut.Missing = append(leftOut.Missing, missingShard{Shard: shard, Reason: "left out"})
		}
		leftOut.Status, leftOut.Answered = busy, nil
		parts[record]["summary"] = leftOut
	}
	for i, kind := range []string{"histogram", "fields", "fields"} {
		if parts[i]["summary"] == nil {
			parts[i]["summary"] = last.Summary
		}
		r.Parts = append(r.Parts, marshal(changes{kind: parts[i]}))
	}
	return r
}

func TestEachRecordOfAnOverviewIsJudged(t *testing.T) {
	firstValue := []counted{{Value: "0", Count: batchSize}}
	for name, c := range map[string]struct {
		broken Rule
		spoil  func(*sample)
	}{
		"right": {"", func(s *sample) { s.overview(0, nil) }},
		"rightly truncated": {"", func(s *sample) {
			s.overview(2, changes{"values": firstValue, "truncated": true, "unlisted_at_most": batchSize})
		}},
		"a bound too low": {Exact, func(s *sample) {
			s.overview(2, changes{"values": firstValue, "truncated": true, "unlisted_at_most": 1})
		}},
		"a value left out":            {Exact, func(s *sample) { s.overview(2, changes{"values": firstValue}) }},
		"a wrong step":                {Exact, func(s *sample) { s.overview(0, changes{"buckets": []counted{{Time: s.Start, Count: 2 * batchSize}}}) }},
		"a name left out":             {Present, func(s *sample) { s.overview(1, changes{"names": []string{"host"}}) }},
		"another field":               {Protocol, func(s *sample) { s.overview(2, changes{"field": "host"}) }},
		"a list left out":             {"", func(s *sample) { s.overview(2, changes{"summary": busy, "values": nil}).Timeout = time.Second }},
		"a busy list that has values": {Protocol, func(s *sample) { s.overview(2, changes{"summary": busy}) }},
		"a busy histogram":            {Protocol, func(s *sample) { s.overview(0, changes{"summary": busy}) }},
		"only the lines came":         {Protocol, func(s *sample) { s.overview(0, nil).Parts = nil }},
	} {
		s := newSample()
		c.spoil(s)
		report := Check(s.History, true)
		if c.broken == "" && report.Err() != nil || c.broken != "" && report.Violations[c.broken] == 0 {
			t.Errorf("%s: want %q broken, and got %v", name, c.broken, report.Examples)
		}
	}
}
