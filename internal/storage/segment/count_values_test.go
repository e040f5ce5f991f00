package segment

import (
	"maps"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/query"
)

var testNumberings Numberings

// checkValues counts some fields by number three times, so that the Plan remembers and then reuses them. Each range starts later.
func checkValues(t *testing.T, about string, s Source, p *Plan, matches []modelLine, from, to int64) {
	u := Union{Sources: []Source{s}}
	if several, ok := s.(unionSource); ok {
		u = several.union
	}
	_, isOld := s.(*oldSegment)
	for range 3 {
		matches = slices.DeleteFunc(slices.Clone(matches), func(l modelLine) bool { return l.Time < from || l.Time >= to })
		var count ValueCount
		for _, field := range []string{"host", "zone", "a", "a.b", "é", "none", "id7"} {
			if tally := testNumberings.NewTally(p, field); tally != nil {
				count.Tallies = append(count.Tallies, tally)
			}
		}
		if err := finish(u.CountValues(p, from, to, &count)); err != nil {
			t.Fatalf("%s: %v", about, err)
		}
		own := slices.DeleteFunc(slices.Clone(matches), func(l modelLine) bool { return l.batch.Diverted })
		apart := len(own) < len(matches)
		for _, tally := range count.Tallies {
			switch {
			case tally.Failed && (isOld || tally.Numbering.Full()):
			case tally.Failed || tally.LeftOut != apart:
				t.Fatalf("%s: the tally of %s has Failed %v and LeftOut %v, with diverted matches %v", about, tally.Field, tally.Failed, tally.LeftOut, apart)
			default:
				checkTally(t, about, tally, own)
			}
			tally.Release()
		}
		if len(matches) > 0 {
			from = matches[len(matches)/8].Time
		}
	}
}

func checkTally(t *testing.T, about string, tally *ValueTally, matches []modelLine) {
	got, want, values := map[Bucket]uint64{}, map[Bucket]uint64{}, tally.Numbering.Values()
	for _, l := range matches {
		value, present := query.ValueOf(&l.Record, tally.Field)
		want[Bucket{Value: value, Absent: !present}]++
	}
	for number, lines := range tally.Lines {
		if lines > 0 && number == 0 {
			got[Bucket{Absent: true}] = lines
		} else if lines > 0 {
			got[Bucket{Value: values.At(number - 1)}] = lines
		}
	}
	if !maps.Equal(got, want) {
		t.Fatalf("%s: the tally of %s:\n got %v\nwant %v", about, tally.Field, got, want)
	}
}
