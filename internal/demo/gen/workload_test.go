package gen

import (
	"cmp"
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

func workload(shape Shape) *Generator {
	config := Workload(shape, shardRate)
	config.RealLogs = cmp.Or(os.Getenv(RealLogsVariable), "testdata/real")
	return New(config)
}

// survey describes some seconds of a shape.
type survey struct {
	lines, bytes, fields, stacks, errors int
	accented, arrays, arrayBytes         int
	names                                map[string]bool
}

func surveyOf(g *Generator, length time.Duration) survey {
	s := survey{names: map[string]bool{}}
	for b := range g.Batches(noon, noon.Add(length)) {
		s.bytes += len(b.AppendJSON(nil))
		for i := range b.Records {
			r := &b.Records[i]
			s.lines++
			s.fields += len(r.Fields)
			if strings.Contains(r.Message, "\n\tat ") {
				s.stacks++
			}
			if field(r, "level") == "error" {
				s.errors++
			}
			if beyondASCII(r.Message) {
				s.accented++
			}
			for _, f := range r.Fields {
				if strings.HasPrefix(f.Value, "[{") && json.Valid([]byte(f.Value)) {
					s.arrays, s.arrayBytes = s.arrays+1, s.arrayBytes+len(f.Value)
				}
				s.names[strings.Clone(f.Name)] = true
			}
		}
	}
	return s
}

func TestShapesHaveTheirTraits(t *testing.T) {
	for _, shape := range WorkloadShapes {
		s := surveyOf(workload(shape), 20*time.Second)
		size, fields, stacks := s.bytes/s.lines, s.fields/s.lines, 1000*s.stacks/s.lines
		t.Logf("%s: %d lines, %d B and %d fields each, %d errors, %d names, %d stack traces in 1,000", shape, s.lines, size, fields, s.errors, len(s.names), stacks)
		switch {
		case s.lines < 36_000 || s.lines > 44_000:
			t.Errorf("%s: %d lines in 20 s", shape, s.lines)
		case shape != Real && (s.accented < s.lines/20 || s.accented > s.lines*21/100), shape == Container && s.accented < s.lines*18/100:
			t.Errorf("%s: %d of %d messages go beyond ASCII", shape, s.accented, s.lines)
		case shape == Mixed && (len(s.names) < 150 || s.arrays < s.lines/200 || s.arrayBytes < 3000*s.arrays):
			t.Errorf("mixed lines have %d names, and %d arrays with %d B in all", len(s.names), s.arrays, s.arrayBytes)
		case shape == Container && (size < 950 || size > 1250 || fields < 22):
			t.Errorf("container lines have %d B and %d fields", size, fields)
		case shape == Untidy && (stacks < 35 || stacks > 50 || len(s.names) < 10_000):
			t.Errorf("untidy lines have %d names, and %d stack traces in 1,000", len(s.names), stacks)
		}
	}
}

func TestWorkloadHasBadClocksAndSmallSenders(t *testing.T) {
	g := workload(Fleet)
	if again := New(g.Config()).Config(); again != g.Config() {
		t.Fatalf("%+v became %+v", g.Config(), again)
	}
	ahead, late, small := map[string]bool{}, 0, 0
	for _, s := range g.senders {
		for _, h := range s.hosts {
			switch lag := time.Duration(h.lag); {
			case lag == -year:
				ahead[h.name] = true
			case lag >= time.Minute:
				late++
			}
		}
	}
	for b := range g.Batches(noon, noon.Add(10*time.Second)) {
		if len(b.Records) <= maxSmallBatch {
			small++
		}
	}
	if len(ahead) != 1 || late != 80 || small != 30 {
		t.Errorf("%d hosts ahead, %d late, and %d small batches", len(ahead), late, small)
	}
}

func TestReplayRefreshesTimesAndIDs(t *testing.T) {
	const text = "2019-03-04T05:06:07.123Z ERROR cart 4d2a46c7-71cb-4cf1-b5bb-b68406d9da6f deadbeef00 deadbeef00 in 12 ms"
	replayed := func(round uint64) []string {
		w, fresh := writer{replay: replay{round: round}}, []byte(text)
		if level := w.refresh(fresh, noon.Add(456*time.Millisecond)); level != "error" {
			t.Errorf("the level is %q", level)
		}
		return strings.Fields(string(fresh))
	}
	first, second := replayed(1), replayed(2)
	if first[0] != "2027-01-05T12:00:00.456Z" || first[2] != "cart" || first[7] != "12" {
		t.Errorf("replayed as %q", first)
	}
	if first[3] == second[3] || first[4] == second[4] || first[4] != first[5] {
		t.Errorf("an ID must be shared within a round, and only then: %q, %q", first, second)
	}
	if err := (Config{Shape: Real, RealLogs: t.TempDir()}).Check(); err == nil {
		t.Error("an empty directory passes for real logs")
	}
}

func TestQueriesParseAndPastedOnesAreNew(t *testing.T) {
	for _, shape := range WorkloadShapes {
		queries, pasted := workload(shape).Queries(1), 0
		for range 200 {
			q := queries.Next(noon, noon.Add(time.Hour))
			if _, err := syntax.Parse(q.Filter.String()); err != nil {
				t.Errorf("%s: %s: %v", shape, q.Filter, err)
			}
			if q.Kind == Pasted && q.New {
				pasted++
			}
		}
		if pasted < 50 {
			t.Errorf("%s: only %d of 200 queries are newly pasted", shape, pasted)
		}
	}
}

func BenchmarkWorkload(b *testing.B) {
	for _, shape := range WorkloadShapes {
		b.Run(string(shape), func(b *testing.B) {
			g, lines := workload(shape), 0
			for at := noon; b.Loop(); at = at.Add(time.Second) {
				for batch := range g.Batches(at, at.Add(time.Second)) {
					lines += len(batch.Records)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(lines), "ns/line")
		})
	}
}
