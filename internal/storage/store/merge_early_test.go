package store

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// currentSegment is all that choosing a merge needs of a segment.
type currentSegment struct{ segment.Segment }

func (currentSegment) Old() bool   { return false }
func (currentSegment) Dense() bool { return false }

// mergeHistory is the outcome of some hours of seals. Its means are over those.
type mergeHistory struct{ files, meanNewFiles, meanRewrites float64 }

// mergeForHours seals tables of about so many lines, with so many searches before each seal.
func mergeForHours(lines, lineBytes int64, searches func() int64) (h mergeHistory) {
	const seals, newSeals = 2000, 60
	var s Store
	var files []*file
	random, limits := rand.New(rand.NewPCG(1, 1)), mergeLimits{maxSpan: func(*segment.Info) int64 { return math.MaxInt64 }}
	for pos := line.Pos(1); pos <= seals; pos++ {
		n := lines + random.Int64N(lines/10)
		files = append(files, &file{source: currentSegment{}, info: &segment.Info{First: pos, Last: pos, Lines: n, TextBytes: n * (lineBytes + random.Int64N(lineBytes/10))}})
		s.searches.Add(searches())
		for {
			run := pickMerge(files, limits)
			if run == nil {
				run = pickEarlyMerge(files, limits, s.searches.Load())
			}
			if run == nil {
				break
			}
			info := &segment.Info{First: run[0].info.First}
			for _, f := range run {
				info.Last, info.Lines, info.TextBytes = f.info.Last, info.Lines+f.info.Lines, info.TextBytes+f.info.TextBytes
			}
			at := slices.Index(files, run[0])
			files = slices.Replace(files, at, at+len(run), &file{source: currentSegment{}, info: info})
			h.meanRewrites += float64(info.Last+1-info.First) / seals
		}
		s.ageSearches()
		h.meanNewFiles += float64(len(files)-slices.IndexFunc(files, func(f *file) bool { return f.info.Last+newSeals > pos })) / seals
	}
	h.files = float64(len(files))
	return h
}

func TestEarlyMergesSpareSearchesAndLeaveNoSmallSegments(t *testing.T) {
	const pagesBetweenSeals = 4 * 30 // at one a second
	for _, table := range []struct{ lines, lineBytes int64 }{{58_000, 100}, {58_000, 200}, {52_000, 300}, {8000, 2000}} {
		at := func(rate func() int64) mergeHistory {
			return mergeForHours(table.lines, table.lineBytes, func() int64 { return rate() * pagesBetweenSeals })
		}
		random := rand.New(rand.NewPCG(2, 2))
		idle, usual, outage := at(func() int64 { return 0 }), at(func() int64 { return 50 }), at(func() int64 { return 500 })
		bursts := at(func() int64 { return random.Int64N(12) / 11 * 1000 })
		t.Logf("%v: idle %+v, in an outage %+v, with bursts %+v", table, idle, outage, bursts)
		if usual != idle {
			t.Errorf("%v: the usual searches change the merges", table)
		}
		if outage.meanNewFiles > idle.meanNewFiles-1.5 {
			t.Errorf("%v: early merges spare a search too few segments", table)
		}
		for _, h := range []mergeHistory{outage, bursts} {
			if h.files > 1.1*idle.files || h.meanRewrites > 2.05 {
				t.Errorf("%v: too many segments stay, or lines are rewritten too often", table)
			}
		}
	}
}
