package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// One replica with bad memory must not spoil the only copy that will be left. So a second one downloads each segment, and compares
// every line with its own. If they differ the third decides, and if it differs too it builds the segment again from its own copies.

// recheckAfter is how long a segment is left alone, once this replica has failed to read it or lacked one of its batches.
const recheckAfter = 5 * time.Minute

func (a *archiver) check(ctx context.Context) (worked bool, err error) {
	members := a.members()
	for _, s := range slices.Backward(a.log.Segments) {
		if s.Checked() {
			delete(a.checkAt, s.Name)
			continue
		}
		place := a.placeAmong(slices.DeleteFunc(slices.Clone(members), func(name string) bool { _, voted := s.Votes[name]; return voted }))
		if a.checkAt[s.Name].IsZero() {
			a.checkAt[s.Name] = time.Now()
		}
		if place >= 0 && time.Since(a.checkAt[s.Name]) >= time.Duration(place)*recheckAfter {
			a.checkAt[s.Name] = time.Now().Add(recheckAfter)
			return true, a.vote(ctx, s)
		}
	}
	return false, nil
}

func (a *archiver) vote(ctx context.Context, s *catalog.Segment) error {
	settled := time.Now().Add(-recheckAfter).UnixNano()
	_, err := a.barrier(a.shard)
	hasAllSaved := err == nil
	snap, err := a.store.Snapshot()
	if err != nil {
		return err
	}
	defer snap.Release()
	if s.Deletes > snap.DeleteCount() { // Its blanks would pass for differences.
		return nil
	}
	mayRebuild := !s.Rebuilt && !s.Cold
	mayLack := func(b *line.Batch) bool { // No copy is going to come of a batch that is cold, or was never saved.
		mayRebuild = false
		return a.store.Boundary().Covers(b) || hasAllSaved && b.Arrival < settled
	}
	theirs, ours, err := a.bothCopies(ctx, s, snap, mayLack)
	if errors.Is(err, errNoOwnCopy) {
		return nil
	} else if err != nil {
		return err
	}
	source, err := a.log.Load(ctx, s)
	if err != nil {
		return a.suspect(s, err)
	}
	var equal bool
	err = a.host.InBackground(ctx, func(pause query.Pause) (err error) {
		equal, err = sameBatches(source, theirs, snap, ours, pause)
		return err
	})
	if err != nil {
		return err
	}
	if _, different := s.CountVotes(); equal || different == 0 || !mayRebuild {
		return a.annotate(ctx, catalog.Change{Vote: &catalog.Vote{Segment: s.Name, Node: a.self(), Equal: equal}})
	}
	takeArrivals(ours, theirs)
	segments, _, err := a.build(ctx, snap.PartAt, snap.Applied(), ours, math.MaxInt)
	if err != nil {
		return err
	}
	for _, rebuilt := range segments {
		rebuilt.Rebuilt = true
	}
	return a.commit(ctx, catalog.Change{Remove: []string{s.Name}}, segments...)
}

var errNoOwnCopy = errors.New("this node lacks some of the segment's lines")

// bothCopies lists the batches that a segment must keep, there and in a snapshot, each in its own order.
// It leaves out any that the snapshot lacks, if mayLack agrees.
func (a *archiver) bothCopies(ctx context.Context, s *catalog.Segment, snap *store.Snapshot, mayLack func(*line.Batch) bool) (theirs, ours []segment.Entry, err error) {
	all, err := a.indexOf(ctx, s)
	if err != nil {
		return nil, nil, err
	}
	for _, e := range all {
		if s.Masks(e) || !a.keeps(&e.Batch) {
			continue
		}
		own, err := snap.Lookup(e.BatchRef)
		if own.Pos != 0 {
			theirs, ours = append(theirs, e), append(ours, own)
		} else if err != nil || !mayLack(&e.Batch) {
			return nil, nil, cmp.Or(err, errNoOwnCopy)
		}
	}
	slices.SortFunc(ours, func(a, b segment.Entry) int { return cmp.Compare(a.Pos, b.Pos) })
	return theirs, ours, nil
}

// takeArrivals gives our batches the arrivals of theirs. Replicas have passed over the batches on the strength of those.
func takeArrivals(ours, theirs []segment.Entry) {
	arrivals := map[line.BatchRef]int64{}
	for _, e := range theirs {
		arrivals[e.BatchRef] = e.Arrival
	}
	for i := range ours {
		ours[i].Arrival = arrivals[ours[i].BatchRef]
	}
}

// sameBatches compares hashes, so that each copy is read once, in the order in which it is stored.
func sameBatches(source segment.Source, theirs []segment.Entry, snap *store.Snapshot, ours []segment.Entry, pause query.Pause) (bool, error) {
	archived, positions, visit := summing(theirs, snap.Deleted())
	if err := segment.EachHash(source, positions, pause, visit); err != nil {
		return false, err
	}
	own, positions, visit := summing(ours, snap.Deleted())
	err := snap.EachHash(positions, pause, visit)
	return maps.EqualFunc(archived, own, func(a, b []lineSum) bool { return slices.EqualFunc(a, b, lineSum.agrees) }), err
}

// lineSum stands for a line in a comparison.
type lineSum struct {
	time int64
	hash uint64 // 0 for a line that has been erased
}

// agrees allows for a deleted line that only one of two copies has had erased.
func (a lineSum) agrees(b lineSum) bool {
	return a.time == b.time && (a.hash == b.hash || a.hash == 0 || b.hash == 0)
}

// blankHashes are those of the two forms of an erased line.
var blankHashes = [...]uint64{segment.HashLine(new(line.Record)), segment.HashLine(&line.Record{Fields: []line.Field{{Name: deletion.TombstoneField}}})}

// summing returns the sums of some batches' lines, which its visitor fills in.
func summing(entries []segment.Entry, deleted deletion.Set) (map[line.BatchRef][]lineSum, []line.Pos, segment.HashVisitor) {
	byRef, inOrder := map[line.BatchRef][]lineSum{}, make([][]lineSum, len(entries))
	for i, e := range entries {
		inOrder[i] = make([]lineSum, e.Lines)
		byRef[e.BatchRef] = inOrder[i]
	}
	positions := positionsOf(entries, math.MaxInt)
	return byRef, positions, func(pos line.Pos, index int, time int64, hash uint64) {
		i, _ := slices.BinarySearch(positions, pos)
		if slices.Contains(blankHashes[:], hash) && deleted.MayHaveErased(&entries[i].Batch) {
			hash = 0
		}
		inOrder[i][index] = lineSum{time, hash}
	}
}
