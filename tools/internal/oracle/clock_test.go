package oracle

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
)

// plantedClock reads a skewed clock twice a second, over a 4 ms round trip, except while silent.
func plantedClock(own func(t int64) int64, from, to int64, silent func(t int64) bool) *Clock {
	var c Clock
	for t := from; t < to; t += 5e8 {
		if !silent(t) {
			c.Readings = append(c.Readings, Reading{Sent: own(t - 3e6), Theirs: t, Done: own(t + 1e6)})
		}
	}
	return &c
}

// Each answer is 15 ms to one side of a batch's sending or acknowledgement,
// which is far less than any of the skews.
func TestSkewExcusesNeitherMissingNorEarlyLines(t *testing.T) {
	const margin, begin = 15e6, 900e9
	logs := gen.New(gen.Config{Seed: 1, Rate: 100})
	var b gen.Batch
	logs.Append(&b, 0, 1000)
	var lines []Stamp
	for _, r := range b.Records {
		lines = append(lines, StampOf(&r))
	}
	sent := logs.Due(0, 1000) + 5e9
	acked := sent + 1e8
	skews := map[string]func(t int64) int64{
		"right":    func(t int64) int64 { return t },
		"ahead":    func(t int64) int64 { return t + 160e6 },
		"behind":   func(t int64) int64 { return t - 3e9 },
		"drifting": func(t int64) int64 { return t + (t-begin)/2500 },
		"stepped":  func(t int64) int64 { return t + min(1, max(0, t-950e9))*2e9 },
	}
	outages := map[string]func(t int64) bool{
		"read throughout":  func(int64) bool { return false },
		"unread for 5 s":   func(t int64) bool { return time.Duration(t-sent).Abs() < 2500*time.Millisecond },
		"never read again": func(t int64) bool { return t > sent-3e9 },
	}
	for feederName, feeder := range skews {
		for searcherName, searcher := range skews {
			for outage, silent := range outages {
				ledger := Ledger{Logs: logs.Config(), Senders: []int{0}, FirstSlot: 1000, EndSlot: 1001, Live: make([]Timeline, 1), Clock: plantedClock(feeder, begin, 1100e9, silent)}
				ledger.Live[0].Add(logs.Due(0, 1000), feeder(sent), feeder(acked))
				for _, c := range []struct {
					at    int64
					lines []Stamp
					right bool
				}{
					{sent - margin, nil, true}, {sent - margin, lines, false},
					{sent + 1, nil, true}, {sent + 1, lines, true},
					{acked - 1, nil, true}, {acked - 1, lines, true},
					{acked + margin, nil, false}, {acked + margin, lines, true},
				} {
					search := Answer{Question: Question{To: 2000e9}, Sent: searcher(c.at), Done: searcher(c.at), Status: Complete, Clock: plantedClock(searcher, begin, 1100e9, silent)}
					count := search
					search.SetLines(c.lines)
					count.Count, count.Lines, count.Buckets = true, search.Lines, []Bucket{{Count: search.Lines}}
					answers := []*Answer{&search, &count}
					tallies, _, err := Pass{}.Run(t.Context(), []Ledger{ledger}, answers)
					if err != nil {
						t.Fatal(err)
					}
					for i, a := range answers {
						if wrong := Judge(a, &tallies[i]); (wrong == "") != c.right {
							t.Errorf("feeder %s, searcher %s, %s: %d lines, %v after the sending: %q", feederName, searcherName, outage, len(c.lines), time.Duration(c.at-sent), wrong)
						}
					}
				}
			}
		}
	}
}
