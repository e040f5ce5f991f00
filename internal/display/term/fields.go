package term

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
)

// Names writes the names of fields in text or CSV, one to a row.
func (p *Printer) Names(names []string) error {
	if p.Format == CSV {
		p.csvHeader([]string{"field"})
	}
	for _, name := range names {
		var err error
		if p.Format == CSV {
			err = p.csvRow([]string{name})
		} else {
			err = p.write(Safe(name) + "\n")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// FoldCase sums the buckets of one time whose values differ only in letter case,
// under the value in lower case. The result is in order of time, then of falling count.
func FoldCase(buckets []api.Bucket) []api.Bucket {
	type key struct {
		time  time.Time
		value string
	}
	var folded []api.Bucket
	places := map[key]int{}
	for _, bucket := range buckets {
		if bucket.Value != nil {
			bucket.Value = new(strings.ToLower(*bucket.Value))
			k := key{bucket.Time, *bucket.Value}
			if place, seen := places[k]; seen {
				folded[place].Count += bucket.Count
				continue
			}
			places[k] = len(folded)
		}
		folded = append(folded, bucket)
	}
	slices.SortStableFunc(folded, func(a, b api.Bucket) int { return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(b.Count, a.Count)) })
	return folded
}
