package store

import (
	"fmt"
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment"
)

var testNumberings segment.Numberings

// checkTally requires a count by number to have so many lines in all. It may fail only beside a segment of an earlier format.
func checkTally(n *Snapshot, p *segment.Plan, from, to int64, want int) (err error) {
	tally := testNumberings.NewTally(p, "host")
	defer tally.Release()
	c := n.CountValues(p, from, to, &segment.ValueCount{Tallies: []*segment.ValueTally{tally}})
	defer c.Close()
	for done := false; !done && err == nil; {
		done, err = c.Next()
	}
	if err != nil || tally.Failed && slices.ContainsFunc(n.view.files, func(f *file) bool { return f.source.Old() }) {
		return err
	}
	total := 0
	for _, lines := range tally.Lines {
		total += int(lines)
	}
	if total != want || tally.Failed {
		return fmt.Errorf("a tally has %d lines and Failed %v, want %d lines", total, tally.Failed, want)
	}
	return nil
}
