package gen

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"
)

var noon = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

func TestBatchIsAPureFunction(t *testing.T) {
	body := func(seed uint64, warm bool) []byte {
		g := New(Config{Seed: seed})
		var b Batch
		if warm {
			g.Append(&b, 1, 99)
			b.Reset()
		}
		g.Append(&b, 2, g.SlotAt(noon))
		if want := g.Lines(2, g.SlotAt(noon)); len(b.Records) != want {
			t.Errorf("%d records, but Lines says %d", len(b.Records), want)
		}
		return b.AppendJSON(nil)
	}
	if !bytes.Equal(body(1, false), body(1, true)) {
		t.Error("a batch depends on what was made before it")
	}
	if bytes.Equal(body(1, false), body(2, false)) {
		t.Error("a batch ignores the seed")
	}
}

func TestJSONSaysWhatRecordsSay(t *testing.T) {
	for _, shape := range AllShapes {
		g := New(Config{Seed: 3, Shape: shape, RealLogs: "testdata/real"})
		for b := range g.Batches(noon, noon.Add(time.Second)) {
			decoder := json.NewDecoder(bytes.NewReader(b.AppendJSON(nil)))
			for _, record := range b.Records {
				var got map[string]string
				if err := decoder.Decode(&got); err != nil {
					t.Fatalf("%s: %v", shape, err)
				}
				want := map[string]string{"message": record.Message, "time": time.Unix(0, record.Time).UTC().Format("2006-01-02T15:04:05.000000000Z")}
				for _, f := range record.Fields {
					want[f.Name] = f.Value
				}
				if len(want) != len(record.Fields)+2 || !cmp.Equal(want, got) {
					t.Fatalf("%s: %v became %v", shape, record, got)
				}
			}
		}
	}
}

func TestFleetMix(t *testing.T) {
	g := New(Config{Seed: 4})
	counts := map[string]float64{}
	traces := map[string]bool{}
	for b := range g.Batches(noon, noon.Add(200*time.Second)) {
		counts["bytes"] += float64(len(b.AppendJSON(nil)))
		for i, record := range b.Records {
			counts["lines"]++
			level, _ := record.Field("level")
			counts[level]++
			if trace, ok := record.Field("trace_id"); ok {
				counts["traced"]++
				traces[strings.Clone(trace)] = true
			}
			for _, text := range []string{" " + FamousOrder + ":", "188-4123", "\n\tat "} {
				if strings.Contains(record.Message, text) {
					counts[text]++
				}
			}
			if i > 0 && record.Time == b.Records[i-1].Time {
				counts["ties"]++
			} else if i > 0 && record.Time < b.Records[i-1].Time {
				counts["late"]++
			}
		}
	}
	lines := counts["lines"]
	for _, c := range []struct {
		what           string
		got, low, high float64
	}{
		{"lines a second", lines / 200, 1900, 2100},
		{"bytes a line", counts["bytes"] / lines, 245, 275},
		{"errors", counts["error"] / lines, 0.02, 0.08},
		{"lines a trace", counts["traced"] / float64(len(traces)), 4, 9},
		{"famous order", counts[" "+FamousOrder+":"] / lines, 1e-4, 2e-3},
		{"near misses", counts["188-4123"] / lines, 1e-4, 2e-3},
		{"stack traces", counts["\n\tat "] / lines, 5e-4, 1e-2},
		{"ties", counts["ties"] / lines, 0.02, 0.2},
		{"late lines", counts["late"] / lines, 0.002, 0.01},
	} {
		t.Logf("%s: %.4g", c.what, c.got)
		if c.got < c.low || c.got > c.high {
			t.Errorf("%s: %g, want %g to %g", c.what, c.got, c.low, c.high)
		}
	}
}

func TestBurstMultipliesItsSlotsOnly(t *testing.T) {
	calm := New(Config{Rate: 1.2e6})
	bursty := New(Config{Rate: 1.2e6, Burst: Burst{noon, noon.Add(time.Second), 3}})
	for offset, want := range map[int64]float64{-1: 1, 0: 3, 1: 1} {
		var a, b float64
		for sender := range calm.Config().Senders {
			a += float64(calm.Lines(sender, calm.SlotAt(noon)+offset))
			b += float64(bursty.Lines(sender, calm.SlotAt(noon)+offset))
		}
		if b/a < want*0.99 || b/a > want*1.01 {
			t.Errorf("slot %+d: %g times the lines, want %g", offset, b/a, want)
		}
	}
}

func TestDemoLeadsFromTheOrderToTheCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5500*time.Millisecond)
		defer cancel()
		began := time.Now()
		famous, causes := map[string]bool{}, map[string]bool{}
		live := 0
		err := Demo(ctx, time.Time{}, func(_ context.Context, body []byte) error {
			if time.Now().After(began) {
				live++
			}
			for text := range bytes.Lines(body) {
				if !bytes.Contains(text, []byte(FamousOrder)) && !bytes.Contains(text, []byte("wait for the lock")) {
					continue
				}
				var l map[string]string
				if err := json.Unmarshal(text, &l); err != nil {
					return err
				}
				if order, _ := OrderIn(l["message"]); order == FamousOrder {
					famous[l["trace_id"]] = true
				} else if strings.Contains(l["message"], "wait for the lock") {
					causes[l["trace_id"]] = true
				}
			}
			return nil
		})
		if !errors.Is(err, context.DeadlineExceeded) || live != 5 {
			t.Fatalf("ended with %v after %d live requests, want the deadline after 5", err, live)
		}
		if len(famous) < 300 || !cmp.Equal(famous, causes) {
			t.Errorf("%d traces mention the order, and %d show the cause", len(famous), len(causes))
		}
	})
}

func BenchmarkRecords(b *testing.B) { benchmark(b, false) }
func BenchmarkJSON(b *testing.B)    { benchmark(b, true) }

func benchmark(b *testing.B, asJSON bool) {
	var body []byte
	lines := 0
	for batch := range New(Config{}).Batches(noon, noon.AddDate(1, 0, 0)) {
		if asJSON {
			body = batch.AppendJSON(body[:0])
		}
		lines += len(batch.Records)
		if lines >= b.N {
			return
		}
	}
}
