package deletion

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
)

// An erased line keeps its place and its time, so the other lines keep their IDs, and the batch its header.
// One that a record lists is left blank, and the list hides it. One that only a rule has taken would then
// match nothing, so it becomes a tombstone, which is hidden for what it is.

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
	return slices.ContainsFunc(s, func(r *Record) bool { return r.rule != nil && r.rule.Reaches(b) }) || len(s.Of(b)) > 0
}

// MayHaveErased reports whether a batch can have a deleted line, erased or not. It may have arrived anew since then.
func (s Set) MayHaveErased(b *line.Batch) bool {
	return slices.ContainsFunc(s, func(r *Record) bool { return r.scope.Overlaps(b.MinTime, b.MaxTime) }) || len(s.Of(b)) > 0
}

// sievedAtOnce is few enough lines for most rules to have no word in them. A cluster can have a thousand rules.
const sievedAtOnce = 16

// Blank erases the deleted lines among a batch's records. It returns how many are deleted, and how many of those it has changed.
func (s Set) Blank(b *line.Batch, records []line.Record) (deleted, changed int) {
	var rules []*Rule
	for _, r := range s {
		if r.rule != nil && r.rule.Reaches(b) {
			rules = append(rules, r.rule)
		}
	}
	listed := s.Of(b)
	var sieve query.Sieve
	var likely []*Rule
	for index := range records {
		if index%sievedAtOnce == 0 && len(rules) > 0 {
			sieve.Reset(records[index:min(index+sievedAtOnce, len(records))])
			likely = slices.DeleteFunc(append(likely[:0], rules...), func(rule *Rule) bool { return !sieve.MayMatch(rule.Search.Filter) })
		}
		record := &records[index]
		_, isListed := slices.BinarySearch(listed, uint32(index))
		switch {
		case IsTombstone(record) || isListed && IsBlank(record):
			deleted++
		case isListed:
			*record = line.Record{Time: record.Time}
			deleted, changed = deleted+1, changed+1
		case slices.ContainsFunc(likely, func(rule *Rule) bool { return rule.Takes(record) }):
			*record = tombstoneOf(record)
			deleted, changed = deleted+1, changed+1
		}
	}
	return deleted, changed
}

// BlankForCopy is Blank, for records that will get another batch's ID. No list can hide those, so every deleted one becomes a tombstone.
func (s Set) BlankForCopy(b *line.Batch, records []line.Record) (deleted, changed int) {
	deleted, changed = s.Blank(b, records)
	for _, index := range s.Of(b) {
		if int(index) < len(records) {
			records[index] = tombstoneOf(&records[index])
		}
	}
	return deleted, changed
}

func tombstoneOf(r *line.Record) line.Record {
	return line.Record{Time: r.Time, Fields: []line.Field{{Name: TombstoneField}}}
}
