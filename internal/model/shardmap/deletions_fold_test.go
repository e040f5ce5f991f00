package shardmap

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

// ledger is a map, and the records of its entries.
type ledger struct {
	t       *testing.T
	m       *Map
	records map[deletion.ID]*deletion.Record
	now     int64
}

func newLedger(t *testing.T) *ledger {
	return &ledger{t: t, m: &Map{ClusterVersion: VersionDeleteVolumes}, records: map[deletion.ID]*deletion.Record{}}
}

func (l *ledger) must(err error) {
	if err != nil {
		l.t.Fatal(err)
	}
}

// add lists a delete of one line from each of some batches.
func (l *ledger) add(batches int, noted bool) {
	l.now += 10
	keys := make([]line.Key, batches)
	for i := range keys {
		keys[i].ID.Batch = line.BatchID{byte(i), byte(i >> 8), byte(i >> 16), byte(l.now), byte(l.now >> 8), byte(l.now >> 16)}
	}
	r, err := deletion.Decode(deletion.Encode(keys))
	if noted {
		r, err = deletion.NewPart(l.now, deletion.Note{}, keys)
	}
	l.must(err)
	l.must(l.m.RoomForDeletion(r))
	l.m, l.records[r.ID()] = l.m.Clone(), r
	l.m.AddDeletion(r, l.now)
}

func (l *ledger) fold() {
	for run := l.m.NextFold(); run != nil; run = l.m.NextFold() {
		var members []deletion.Member
		for _, d := range run {
			members = append(members, deletion.Member{At: d.At, Record: l.records[d.ID]})
			delete(l.records, d.ID)
		}
		volume, err := deletion.NewVolume(members)
		l.must(err)
		l.m, l.records[volume.ID()] = l.m.Clone(), volume
		l.must(l.m.Fold(volume))
	}
}

func TestTheListOfDeletesStaysShortAndMergesWithAnyEarlierOne(t *testing.T) {
	l, earlier, lines := newLedger(t), []*Map{}, 0
	const deletes = 40_000
	for i := range deletes {
		batches := 1 + rand.IntN(3)
		if rand.IntN(4000) == 0 {
			batches = deletion.MaxBatches
		}
		l.add(batches, i >= MaxDeletions) // The cluster has used up an earlier release's.
		lines += batches
		if rand.IntN(8) == 0 {
			l.m.Deletions = slices.Clone(l.m.Deletions)
			for j := range l.m.Deletions {
				l.m.Deletions[j].Erased = true
			}
		}
		if rand.IntN(400) == 0 {
			earlier = append(earlier, l.m)
		}
		l.fold()
	}
	for _, d := range l.m.Deletions {
		lines -= d.Lines
	}
	l.m.Shards = []Shard{{}}
	if l.m.FenceDeletions(); l.m.Shards[0].Deletions != deletes {
		t.Errorf("an epoch demands %d deletes", l.m.Shards[0].Deletions)
	}
	bytes := len(pb.Append(nil, l.m))
	t.Logf("%d entries take %d bytes", len(l.m.Deletions), bytes)
	if l.m.DeleteCount() != deletes || lines != 0 || len(l.m.Deletions) > 200 {
		t.Fatalf("%d entries stand for %d deletes, and lack %d lines", len(l.m.Deletions), l.m.DeleteCount(), lines)
	}
	sameID := func(a, b Deletion) bool { return a.ID == b.ID }
	for _, old := range earlier {
		for _, pair := range [][2]*Map{{old, l.m}, {l.m, old}} {
			merged := pair[0].Clone()
			if merged.keepDeletions(pair[1]); !slices.EqualFunc(merged.Deletions, l.m.Deletions, sameID) {
				t.Fatalf("a merge with the list of %d deletes has %d", old.DeleteCount(), merged.DeleteCount())
			}
		}
	}
}

func TestADeleteThatControlForgotIsNotTakenForFolded(t *testing.T) {
	l := newLedger(t)
	for range 10 {
		l.add(1, true)
	}
	recovered := l.m.Clone()
	l.add(1, true)
	away := l.m
	recovered.BeginRecovery()
	l.m = recovered
	for range 1200 {
		l.add(1, true)
		l.fold()
	}
	if l.m.keepDeletions(away); l.m.DeleteCount() != 1211 || !l.m.HasDeletion(away.Deletions[10].ID) {
		t.Errorf("the map has %d deletes", l.m.DeleteCount())
	}
}

func TestNothingIsFoldedThatARequestsNameDependsOn(t *testing.T) {
	l := newLedger(t)
	for i := range 200 {
		l.add(1, i >= 100)
		if i >= 100 && i < 100+CrossedDeletes && l.m.NextFold() != nil {
			t.Fatalf("a fold is due after %d deletes", i+1)
		}
		l.fold()
		last := l.m.Deletions[max(len(l.m.Deletions)-1-CrossedDeletes, 0):]
		if slices.ContainsFunc(last, func(d Deletion) bool { return d.Folded > 0 }) {
			t.Fatalf("the list ends with %+v", last)
		}
	}
	l.m.ClusterVersion = VersionReceipts
	if part, _ := deletion.NewPart(1, deletion.Note{}, nil); l.m.RoomForDeletion(part) == nil || l.m.foldable() != nil {
		t.Error("a cluster that has not been upgraded takes the new records")
	}
}
