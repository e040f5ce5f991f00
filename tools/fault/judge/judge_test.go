package judge

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/tools/fault/history"
)

// sample is a right history: two batches, each on a shard of its own, and then
// reads of them. A test spoils one thing in it.
type sample struct {
	*history.History
	sorted []int // indexes into Lines
}

const batchSize = 20

func exchange(from time.Duration) history.Exchange {
	return history.Exchange{Period: history.Period{From: from, To: from + 10*time.Millisecond}, Written: from, Code: http.StatusOK}
}

func marshal(v any) json.RawMessage {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return data
}

func newSample() *sample {
	s := &sample{History: &history.History{Header: history.Header{Run: "r", Seed: 1, Start: time.Unix(1_800_000_000, 0), Shards: 2, Directed: true}}}
	var keys []key
	for number := range 2 {
		b := history.Batch{Number: number, Size: batchSize, Base: s.Wall(0), Keyed: true}
		s.Batches = append(s.Batches, b)
		s.Writes = append(s.Writes, history.Write{Exchange: exchange(time.Second), Batch: number, Accepted: batchSize})
		for i := range batchSize {
			id := fmt.Sprintf("%d-%02d", number, i)
			s.sorted, keys = append(s.sorted, s.addLine(number, i, id)), append(keys, key{s.Line(&b, i).Time, id})
		}
	}
	slices.SortFunc(s.sorted, func(a, b int) int { return keys[a].compare(keys[b]) })
	s.read(history.Question{Final: true}, s.sorted, nil)
	return s
}

func (s *sample) addLine(batch, i int, id string) (index int) {
	l := s.Line(&s.Batches[batch], i)
	s.Lines = append(s.Lines, marshal(map[string]any{
		"id": id, "shard": batch, "time": time.Unix(0, l.Time), "message": l.Message(),
		"fields": map[string]string{"run": s.Run, "level": l.Field("level"), "host": l.Field("host"), "batch": l.Field("batch")},
	}))
	return len(s.Lines) - 1
}

type changes = map[string]any

// read adds a complete answer about every line, with changes to its summary or total.
func (s *sample) read(q history.Question, lines []int, changed changes) *history.Read {
	q.Since, q.Until, q.Timeout = s.Wall(-time.Hour), s.Wall(time.Hour), 2*time.Second
	summary := changes{"status": complete, "lines": len(lines), "answered": []int{0, 1}, "from": time.Unix(0, q.Since), "to": time.Unix(0, q.Until)}
	maps.Copy(summary, changed)
	r := history.Read{Exchange: exchange(2 * time.Second), Question: q, Chain: len(s.Reads), Lines: lines, Last: marshal(changes{"summary": summary, "total": changed["total"], "rows": changed["rows"]})}
	s.Reads = append(s.Reads, r)
	return &s.Reads[len(s.Reads)-1]
}

func (s *sample) search(lines []int, changed changes) *history.Read {
	return s.read(history.Question{}, lines, changed)
}

// stats adds an answer with statistics by batch, ranked by their sums.
func (s *sample) stats(top int, rows ...changes) {
	s.read(history.Question{Count: true, Stats: true, By: "batch", RankBy: 1, Top: top}, nil, changes{"rows": rows})
}

func batchRow(batch, lines int) changes {
	return changes{"by": changes{"batch": fmt.Sprint(batch)}, "values": changes{"count()": lines, "sum(batch)": batch * lines, "max(batch)": batch}}
}

// pages adds the oldest 10 lines, and then a page that starts at some line.
func (s *sample) pages(start int) {
	q := history.Question{Oldest: 10}
	chain := s.read(q, s.sorted[:10], changes{"next": "a"}).Chain
	second := s.read(q, s.sorted[start:start+10], changes{"next": "b"})
	second.Chain, second.Page = chain, 1
}

func (s *sample) span(kind history.Kind, from, to time.Duration) {
	s.Spans = append(s.Spans, history.Span{Kind: kind, Period: history.Period{From: from, To: to}, Limit: time.Second})
}

func (s *sample) searchAt(at time.Duration, lines []int) {
	s.search(lines, nil).Exchange = exchange(at)
}

// retain has a retention in force from 5 to 10 s.
func (s *sample) retain(limit time.Duration) {
	s.Spans = append(s.Spans, history.Span{Kind: history.Retention, Period: history.Period{From: 5 * time.Second, To: 10 * time.Second}, Limit: limit})
}

// after adds a span at 15 s, which follows from something earlier.
func (s *sample) after(kind history.Kind, earlier time.Duration) {
	s.Spans = append(s.Spans, history.Span{Kind: kind, Period: exchange(15 * time.Second).Period, Earlier: exchange(earlier).Period})
}

// restoreNothing restores a backup from that time, and finds its dataset empty.
func (s *sample) restoreNothing(taken time.Duration) {
	s.after(history.Restore, taken)
	s.read(history.Question{Restored: true}, nil, nil).Exchange = exchange(20 * time.Second)
}

// deleteBatch0 deletes that batch's lines at 15 s, and returns the others.
func (s *sample) deleteBatch0() (left []int) {
	s.Spans = append(s.Spans, history.Span{
		Kind: history.Deletion, Period: exchange(15 * time.Second).Period, Filter: &history.Filter{Batch: new(0)}, Until: s.Wall(time.Hour),
	})
	return slices.DeleteFunc(slices.Clone(s.sorted), func(i int) bool { return i < batchSize })
}

// split has gateway 0 answer with nothing from beyond a cut, after some gateway saved the lines.
func (s *sample) split(from time.Duration, savedBy int) {
	s.span(history.Uninformed, from, 9*time.Second)
	s.Writes[0].Gateway, s.Writes[1].Gateway = savedBy, savedBy
	s.searchAt(4*time.Second, nil)
}

// resendInSplit has gateway 0 answer with nothing from beyond a cut, after some gateway saved the expired lines again.
func (s *sample) resendInSplit(savedBy int) {
	s.retain(time.Second)
	s.span(history.Uninformed, 12*time.Second, 30*time.Second)
	again := s.Writes[0]
	again.Exchange = exchange(15 * time.Second)
	again.Gateway = savedBy
	s.Writes = append(s.Writes, again)
	s.searchAt(20*time.Second, nil)
}

// withoutShard1 answers from shard 0 alone, less its first few lines.
func (s *sample) withoutShard1(skip int) {
	lines := slices.DeleteFunc(slices.Clone(s.sorted), func(i int) bool { return i >= batchSize })
	s.search(lines[skip:], changes{"status": partial, "answered": []int{0}, "missing": []changes{{"shard": 1, "reason": "down"}}})
}

// tail shows the lines that a tail is owed, less the first few.
func (s *sample) tail(skip int, announce bool) {
	round := history.Round{At: 2 * time.Second, CaughtUp: true}
	for i := range s.Lines {
		if s.Line(&s.Batches[i/batchSize], i%batchSize).Error {
			round.Lines = append(round.Lines, i)
		}
	}
	if announce {
		round.Gaps = []api.Gap{{Shard: round.Lines[0] / batchSize}}
	}
	round.Lines = round.Lines[skip:]
	s.Rounds = append(s.Rounds, history.Round{}, round)
}

func TestEachRuleAndItsEdge(t *testing.T) {
	const fine Rule = ""
	const second = time.Second
	for name, c := range map[string]struct {
		want  Rule
		spoil func(s *sample)
	}{
		"untouched":         {fine, func(*sample) {}},
		"a line absent":     {Present, func(s *sample) { s.search(s.sorted[1:], nil) }},
		"a line twice":      {Once, func(s *sample) { s.search(append(s.sorted[:1:1], s.sorted...), nil) }},
		"a second ID":       {Once, func(s *sample) { s.addLine(0, 0, "other") }},
		"lines swapped":     {Ordered, func(s *sample) { s.sorted[3], s.sorted[4] = s.sorted[4], s.sorted[3] }},
		"desc is ascending": {Ordered, func(s *sample) { s.read(history.Question{Descending: true}, s.sorted, nil) }},
		"a foreign line": {Genuine, func(s *sample) {
			s.Lines = append(s.Lines, marshal(changes{"id": "x", "shard": 0, "message": "7/0 hello"}))
			s.search(append(slices.Clone(s.sorted), len(s.Lines)-1), nil)
		}},
		"a line that does not match": {Genuine, func(s *sample) { s.read(history.Question{Filter: history.Filter{Batch: new(0)}}, s.sorted, nil) }},
		"a line from the future":     {Genuine, func(s *sample) { s.search(s.sorted, nil).Exchange = exchange(0) }},
		"absent while in flight":     {fine, func(s *sample) { s.search(nil, nil).Exchange = exchange(second) }},

		"the newest":            {fine, func(s *sample) { s.read(history.Question{Newest: 5}, s.sorted[35:], changes{"next": "a"}) }},
		"not the newest":        {Present, func(s *sample) { s.read(history.Question{Newest: 5}, s.sorted[34:39], changes{"next": "a"}) }},
		"no cursor, yet more":   {Present, func(s *sample) { s.read(history.Question{Newest: 5}, s.sorted[35:], nil) }},
		"pages that meet":       {fine, func(s *sample) { s.pages(10) }},
		"pages with a gap":      {Present, func(s *sample) { s.pages(11) }},
		"pages that overlap":    {Once, func(s *sample) { s.pages(9) }},
		"another range":         {Range, func(s *sample) { s.search(s.sorted, changes{"to": s.Start.Add(time.Minute)}) }},
		"a shard not named":     {Named, func(s *sample) { s.search(s.sorted, changes{"answered": []int{0}}) }},
		"no summary":            {Protocol, func(s *sample) { s.span(history.Outage, 0, 9*second); s.search(nil, nil).Last = s.Lines[0] }},
		"partial for no reason": {Available, func(s *sample) { s.withoutShard1(0) }},
		"partial in an outage":  {fine, func(s *sample) { s.span(history.Outage, 0, 9*second); s.withoutShard1(0) }},
		"an answered shard owes": {Present, func(s *sample) {
			s.span(history.Outage, 0, 9*second)
			s.withoutShard1(1)
		}},

		"unless the batch lies on another too": {fine, func(s *sample) {
			s.span(history.Outage, 0, 9*second)
			s.Lines = append(s.Lines, bytes.Replace(s.Lines[0], []byte(`"shard":0`), []byte(`"shard":1`), 1))
			s.withoutShard1(3)
		}},
		"and that one answered as well": {Present, func(s *sample) {
			s.Shards, s.Reads = 3, nil
			s.span(history.Outage, 0, 9*second)
			s.read(history.Question{Final: true}, s.sorted, changes{"answered": []int{0, 1, 2}})
			s.Lines = append(s.Lines, bytes.Replace(s.Lines[0], []byte(`"shard":0`), []byte(`"shard":1`), 1))
			s.search(slices.DeleteFunc(slices.Clone(s.sorted), func(i int) bool { return i < batchSize }),
				changes{"status": partial, "missing": []changes{{"shard": 2, "reason": "down"}}})
		}},

		"deleted":                {fine, func(s *sample) { s.searchAt(20*second, s.deleteBatch0()) }},
		"back after a delete":    {Deleted, func(s *sample) { s.deleteBatch0(); s.searchAt(20*second, s.sorted) }},
		"gone before a delete":   {Present, func(s *sample) { s.searchAt(9*second, s.deleteBatch0()) }},
		"deleted with no match":  {Present, func(s *sample) { s.searchAt(20*second, s.deleteBatch0()[1:]) }},
		"past the retention":     {fine, func(s *sample) { s.retain(second); s.searchAt(20*second, nil) }},
		"within the retention":   {Present, func(s *sample) { s.retain(time.Minute); s.searchAt(20*second, nil) }},
		"before the retention":   {Present, func(s *sample) { s.retain(second); s.searchAt(4*second, nil) }},
		"after retention is off": {Present, func(s *sample) { s.retain(15 * second); s.searchAt(time.Minute, nil) }},
		"expired, and sent again": {Present, func(s *sample) {
			s.retain(second)
			s.Writes = append(s.Writes, history.Write{Exchange: exchange(15 * second), Accepted: batchSize})
			s.searchAt(20*second, nil)
		}},
		"expired, and restored":    {Present, func(s *sample) { s.retain(second); s.restoreNothing(3 * second) }},
		"saved after the backup":   {fine, func(s *sample) { s.retain(second); s.restoreNothing(0) }},
		"expired before a backup":  {fine, func(s *sample) { s.retain(second); s.restoreNothing(12 * second) }},
		"written off":              {fine, func(s *sample) { s.after(history.WriteOff, 3*second); s.searchAt(20*second, nil) }},
		"not yet written off":      {Present, func(s *sample) { s.after(history.WriteOff, 3*second); s.searchAt(9*second, nil) }},
		"saved after the loss":     {Present, func(s *sample) { s.after(history.WriteOff, 0); s.searchAt(20*second, nil) }},
		"complete in doubt":        {Present, func(s *sample) { s.span(history.Doubt, 0, 9*second) }},
		"saved on the other side":  {fine, func(s *sample) { s.split(0, 1) }},
		"saved on the same side":   {Present, func(s *sample) { s.split(0, 0) }},
		"resent on the other side": {fine, func(s *sample) { s.resendInSplit(1) }},
		"resent on the same side":  {Present, func(s *sample) { s.resendInSplit(0) }},
		"saved before the parting": {Present, func(s *sample) { s.split(2*second, 1) }},

		"the count":        {fine, func(s *sample) { s.read(history.Question{Count: true}, nil, changes{"total": 40}) }},
		"buckets left out": {Exact, func(s *sample) { s.read(history.Question{Count: true, By: "host"}, nil, changes{"total": 40}) }},
		"and the reply says so": {fine, func(s *sample) {
			s.span(history.Outage, 0, 9*second)
			missing := []changes{{"shard": 0, "reason": reasonUnsent}, {"shard": 1, "reason": reasonUnsent}}
			s.read(history.Question{Count: true, By: "host"}, nil, changes{"total": 40, "status": partial, "answered": []int{}, "missing": missing})
		}},
		"one more":  {Exact, func(s *sample) { s.read(history.Question{Count: true}, nil, changes{"total": 41}) }},
		"one fewer": {Exact, func(s *sample) { s.read(history.Question{Count: true}, nil, changes{"total": 39}) }},

		"statistics":           {fine, func(s *sample) { s.stats(0, batchRow(0, 20), batchRow(1, 20)) }},
		"a batch summed twice": {Exact, func(s *sample) { s.stats(0, batchRow(0, 20), batchRow(1, 40)) }},
		"a row left out":       {Exact, func(s *sample) { s.stats(0, batchRow(1, 20)) }},
		"a row twice":          {Exact, func(s *sample) { s.stats(0, batchRow(0, 20), batchRow(1, 20), batchRow(1, 20)) }},
		"the top":              {fine, func(s *sample) { s.stats(1, batchRow(1, 20)) }},
		"not the top":          {Exact, func(s *sample) { s.stats(1, batchRow(0, 20)) }},
		"a top out of order":   {Ordered, func(s *sample) { s.stats(2, batchRow(0, 20), batchRow(1, 20)) }},

		"a whole tail":        {fine, func(s *sample) { s.tail(0, false) }},
		"a tail that skips":   {Tail, func(s *sample) { s.tail(1, false) }},
		"a tail with a gap":   {fine, func(s *sample) { s.tail(1, true) }},
		"a tail that repeats": {Tail, func(s *sample) { s.tail(0, false); s.tail(0, false) }},

		"late":                {Deadline, func(s *sample) { s.search(s.sorted, nil).To = 5 * second }},
		"late with a stall":   {fine, func(s *sample) { s.search(s.sorted, nil).To = 5 * second; s.span(history.Stall, 3*second, 4*second) }},
		"later than a stall":  {Deadline, func(s *sample) { s.search(s.sorted, nil).To = 6 * second; s.span(history.Stall, 3*second, 4*second) }},
		"late while cut off":  {Deadline, func(s *sample) { s.search(s.sorted, nil).To = 5 * second; s.span(history.GatewayCut, 0, 9*second) }},
		"saved with no nodes": {Durable, func(s *sample) { s.span(history.NoQuorum, 0, 9*second) }},
		"saved before fsync":  {Durable, func(s *sample) { s.span(history.SlowSync, 0, 9*second) }},
		"a slow recovery":     {Recovers, func(s *sample) { s.span(history.Recovery, 0, 2*second) }},
		"no read-back":        {Recovers, func(s *sample) { s.Reads = nil }},
		"a crash":             {Sound, func(s *sample) { s.span(history.Breach, 0, 0) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSample()
			c.spoil(s)
			report := Check(s.History, false)
			var want []Rule
			if c.want != fine {
				want = []Rule{c.want}
			}
			if got := slices.Collect(maps.Keys(report.Violations)); !slices.Equal(got, want) {
				t.Errorf("broken rules are %v, want %v\n%v", got, want, report.Examples)
			}
		})
	}
}
