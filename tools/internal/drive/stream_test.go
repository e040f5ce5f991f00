package drive

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/tools/internal/oracle"
)

// export returns a reply of many chunks, and the sum of its lines' hashes.
func export(t testing.TB) (reply []byte, lines int64, sum uint64) {
	g := gen.New(gen.Config{Rate: 20000, Senders: 1})
	var b gen.Batch
	g.Append(&b, 0, 1e9)
	slices.SortStableFunc(b.Records, func(a, b line.Record) int { return int(a.Time - b.Time) })
	var out bytes.Buffer
	for i, r := range b.Records {
		l := api.Line{ID: fmt.Sprintf("%045d", i), Time: time.Unix(0, r.Time), Message: r.Message, Fields: map[string]string{}}
		for _, f := range r.Fields {
			l.Fields[f.Name] = f.Value
		}
		if err := json.NewEncoder(&out).Encode(l); err != nil {
			t.Fatal(err)
		}
		sum += oracle.StampOf(&r).Hash
	}
	return out.Bytes(), int64(len(b.Records)), sum
}

func read(reply []byte) (oracle.Answer, error) {
	a := oracle.Answer{Question: oracle.Question{To: oracle.Never}}
	_, err := readLines(&a, bytes.NewReader(reply), shardlightLines)
	return a, err
}

func TestLongReplies(t *testing.T) {
	reply, lines, sum := export(t)
	if a, err := read(reply); err != nil || a.Flaw != "" || a.Lines != lines || a.Sum != sum {
		t.Errorf("got %d lines, sum %x, %q, %v; want %d, %x", a.Lines, a.Sum, a.Flaw, err, lines, sum)
	}
	if _, err := read(reply[:len(reply)-1]); err == nil {
		t.Error("a cut reply passed")
	}
	// The last line of the first chunk comes again, as the first of the second.
	end := bytes.LastIndexByte(reply[:chunkBytes], '\n') + 1
	start := bytes.LastIndexByte(reply[:end-1], '\n') + 1
	if a, _ := read(slices.Concat(reply[:end], reply[start:])); !strings.Contains(a.Flaw, "follows") {
		t.Errorf("a line repeated across chunks gave %q", a.Flaw)
	}
}

// BenchmarkReadLines shows the fastest export that the tools can time.
func BenchmarkReadLines(b *testing.B) {
	reply, lines, _ := export(b)
	reply = bytes.Repeat(reply, 10)
	for b.Loop() {
		if _, err := read(reply); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(10*lines)*float64(b.N)/b.Elapsed().Seconds(), "lines/s")
}
