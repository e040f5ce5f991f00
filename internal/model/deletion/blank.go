package deletion

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
)

// An erased line keeps its place and its time, so the other lines keep their IDs, and the batch its header.
// It becomes a tombstone, which is hidden for what it is, whatever becomes of the delete's record or the batch's ID.
// Releases up to 0.3.0 left a listed line blank, and only the list hides such a one.

// TombstoneField is the one field of a tombstone. No other line has a field of this name.
const TombstoneField = "time"

// IsTombstone reports whether a rule has erased a line.
func IsTombstone(r *line.Record) bool {
	return len(r.Fields) == 1 && r.Fields[0].Name == TombstoneField
}

// IsBlank reports whether a line has nothing to erase.
func IsBlank(r *line.Record) bool { return r.Message == "" && len(r.Fields) == 0 || IsTombstone(r) }

// MayErase reports whether Blank could change a batch.
func (s Set) MayErase(b *line.Batch) bool {
	return slices.ContainsFunc(s, func(r *Record) bool { return r.MayErase(b) })
}

// MayHaveErased reports whether a batch can have a deleted line, erased or not. It may have arrived anew since then.
func (s Set) MayHaveErased(b *line.Batch) bool {
	return slices.ContainsFunc(s, func(r *Record) bool { return r.scope.Overlaps(b.MinTime, b.MaxTime) || r.mayList(b) })
}

// sievedAtOnce is few enough lines for most rules to have no word in them.
const sievedAtOnce = 16

// Blank makes tombstones of the deleted lines among a batch's records. It returns how
// many are deleted, how many of those it has changed, and how many of those had text.
func (s Set) Blank(b *line.Batch, records []line.Record) (deleted, changed, hadText int, err error) {
	rules, ofValues, err := s.rulesFor(b, records)
	if err != nil {
		return 0, 0, 0, err
	}
	lists, err := s.Open(func(r *Record) bool { return r.mayList(b) && (r.volume == nil || !r.applied) })
	if err != nil {
		return 0, 0, 0, err
	}
	listed := lists.Indexes(b.ID)
	var sieve query.Sieve
	likely := slices.Clone(rules)
	sieves := slices.ContainsFunc(rules, func(rule *Rule) bool { return rule.Values() == 0 }) // Hashes have no words to look for.
	for index := range records {
		if index%sievedAtOnce == 0 && sieves {
			sieve.Reset(records[index:min(index+sievedAtOnce, len(records))])
			likely = slices.DeleteFunc(append(likely[:0], rules...), func(rule *Rule) bool { return !sieve.MayMatch(rule.Search.Filter) })
		}
		record := &records[index]
		_, isListed := slices.BinarySearch(listed, uint32(index))
		if IsTombstone(record) {
			deleted++
		} else if isListed || slices.ContainsFunc(likely, func(rule *Rule) bool { return rule.Takes(record) }) ||
			slices.ContainsFunc(ofValues, func(l fieldLists) bool { return l.takes(b, record) }) {
			if !isListed || !IsBlank(record) {
				hadText++
			}
			*record = line.Record{Time: record.Time, Fields: []line.Field{{Name: TombstoneField}}}
			deleted, changed = deleted+1, changed+1
		}
	}
	return deleted, changed, hadText, nil
}
