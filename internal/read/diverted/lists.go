package diverted

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// While a shard is diverting, its list grows all the time. So each publication shares what it can with the last, and a long
// list is cut into pieces, of which only the newest change. The cuts depend on the batches alone, so gateways share a node's pieces.

const (
	knownBuckets = 1024
	// pieceBatches is the mean length of a piece.
	pieceBatches = 256
	// A node that lacks a shard's lists is first sent the pieces from their last FreshChanges changes, or from as many as fit in freshBatches.
	FreshChanges, freshBatches = 16, 16 * pieceBatches
)

// publication is a copy of a Memory that never changes, for one count or many.
type publication struct {
	// buckets divides the batches by a hash of their ID. It is nil until there are any.
	buckets     []map[line.BatchID]diversion
	batches     int
	shards      map[line.ShardID]*shardLists
	publishedAt Time
}

type shardLists struct {
	msg.Diversions
	// changes counts the publications that have changed the lists, and born has the one that made each piece.
	changes int
	born    map[[16]byte]int
	// changedAt is the time of the last of those, and freshListed the number of batches that freshOf gives.
	changedAt   Time
	freshListed int
}

var noLists shardLists

func hashOfID(id *line.BatchID) uint64 { return xxh3.Hash(id[:]) }

// of returns a shard's lists, which may be empty.
func (k *publication) of(shard line.ShardID) *msg.Diversions {
	return &cmp.Or(k.shards[shard], &noLists).Diversions
}

// freshOf returns a shard's lists, less the pieces that a node which is asked often already has.
func (k *publication) freshOf(shard line.ShardID) msg.Diversions {
	s := cmp.Or(k.shards[shard], &noLists)
	if len(s.Pieces) == 0 {
		return s.Diversions
	}
	fresh, changes := s.Named(), s.freshChanges()
	s.EachPiece(func(p msg.DiversionsPiece, refs []line.BatchRef) {
		switch {
		case s.changes-s.born[p.Digest] >= changes:
			p.Listed = 0
		case p.IsSole:
			fresh.Sole = append(fresh.Sole, refs...)
		default:
			fresh.Away = append(fresh.Away, refs...)
		}
		fresh.Pieces = append(fresh.Pieces, p)
	})
	return fresh
}

// freshChanges returns how many of the last changes have pieces that are fresh. One that brought many must not be sent with each of the next.
func (s *shardLists) freshChanges() (changes int) {
	var batches [FreshChanges]int
	for _, p := range s.Pieces {
		if age := s.changes - s.born[p.Digest]; age < FreshChanges {
			batches[age] += p.Listed
		}
	}
	for total := 0; changes < FreshChanges && total+batches[changes] <= freshBatches; changes++ {
		total += batches[changes]
	}
	return changes
}

func (k *publication) get(id line.BatchID) (_ diversion, known bool) {
	if k.buckets == nil {
		return diversion{}, false
	}
	b, known := k.buckets[hashOfID(&id)%knownBuckets][id]
	return b, known
}

func (k *publication) each(visit func(diversion)) {
	for _, bucket := range k.buckets {
		for _, b := range bucket {
			visit(b)
		}
	}
}

// listEdit is what a publication does to one list.
type listEdit struct{ added, removed []line.BatchRef }

// with returns the next publication. Its lists have pieces only if inPieces is set.
func (k *publication) with(changes map[line.BatchID]diversion, inPieces bool, now Time) *publication {
	next := &publication{buckets: make([]map[line.BatchID]diversion, knownBuckets), batches: k.batches, shards: map[line.ShardID]*shardLists{}, publishedAt: now}
	copy(next.buckets, k.buckets)
	maps.Copy(next.shards, k.shards)
	type shardEdit struct{ away, sole listEdit }
	edits := map[line.ShardID]*shardEdit{}
	editOf := func(shard line.ShardID) *shardEdit {
		if edits[shard] == nil {
			edits[shard] = new(shardEdit)
		}
		return edits[shard]
	}
	var own [knownBuckets]bool
	for id, b := range changes {
		i := hashOfID(&id) % knownBuckets
		if !own[i] {
			bucket := make(map[line.BatchID]diversion, len(next.buckets[i])+1)
			maps.Copy(bucket, next.buckets[i])
			next.buckets[i], own[i] = bucket, true
		}
		if was, known := next.buckets[i][id]; known {
			delete(next.buckets[i], id)
			next.batches--
			editOf(was.home).away.remove(was.ref)
			if !was.copied {
				editOf(was.standIn).sole.remove(was.ref)
			}
		}
		if !b.forgotten {
			next.buckets[i][id] = b
			next.batches++
			editOf(b.home).away.add(b.ref)
			if !b.copied {
				editOf(b.standIn).sole.add(b.ref)
			}
		}
	}
	for shard, edit := range edits {
		was := cmp.Or(k.shards[shard], &noLists)
		next.shards[shard] = was.then(edit.away.applyTo(was.Away), edit.sole.applyTo(was.Sole), inPieces)
		if lists := next.shards[shard]; lists != nil {
			fresh := next.freshOf(shard)
			lists.changedAt, lists.freshListed = now, fresh.Listed()
		}
	}
	return next
}

func (e *listEdit) add(ref line.BatchRef)    { e.added = append(e.added, ref) }
func (e *listEdit) remove(ref line.BatchRef) { e.removed = append(e.removed, ref) }

// compareRefs orders each list, so that gateways which know the same batches give them the same digest.
func compareRefs(a, b line.BatchRef) int {
	if a.MinTime != b.MinTime {
		return cmp.Compare(a.MinTime, b.MinTime)
	}
	return bytes.Compare(a.ID[:], b.ID[:])
}

// applyTo leaves list as it is. That must have every batch that is removed.
func (e *listEdit) applyTo(list []line.BatchRef) []line.BatchRef {
	if len(e.added)+len(e.removed) == 0 {
		return list
	}
	slices.SortFunc(e.added, compareRefs)
	slices.SortFunc(e.removed, compareRefs)
	next, added, removed := make([]line.BatchRef, 0, len(list)+len(e.added)-len(e.removed)), e.added, e.removed
	for _, ref := range list {
		for len(added) > 0 && compareRefs(added[0], ref) < 0 {
			next, added = append(next, added[0]), added[1:]
		}
		if len(removed) > 0 && removed[0] == ref {
			removed = removed[1:]
		} else {
			next = append(next, ref)
		}
	}
	return append(next, added...)
}

// then returns a shard's next lists.
func (s *shardLists) then(away, sole []line.BatchRef, inPieces bool) *shardLists {
	if len(away)+len(sole) == 0 {
		return nil
	}
	next := &shardLists{Diversions: msg.Diversions{Away: away, Sole: sole}, changes: s.changes + 1}
	pieces := append(cutIntoPieces(away, false), cutIntoPieces(sole, true)...)
	var digests []byte
	for _, p := range pieces {
		digests = append(digests, p.Digest[:]...)
	}
	next.Digest = xxh3.Hash128(digests).Bytes()
	if inPieces && next.Listed() > pieceBatches {
		next.Pieces, next.born = pieces, make(map[[16]byte]int, len(pieces))
		for _, p := range pieces {
			next.born[p.Digest] = cmp.Or(s.born[p.Digest], next.changes)
		}
	}
	return next
}

func cutIntoPieces(list []line.BatchRef, isSole bool) (pieces []msg.DiversionsPiece) {
	var seed uint64
	if isSole {
		seed = 1
	}
	var encoded []byte
	for i, first := 0, 0; i < len(list); i++ {
		ref := &list[i]
		encoded = binary.LittleEndian.AppendUint64(append(encoded, ref.ID[:]...), uint64(ref.MinTime))
		if hashOfID(&ref.ID)>>32%pieceBatches == 0 || i == len(list)-1 {
			pieces = append(pieces, msg.DiversionsPiece{Digest: xxh3.Hash128Seed(encoded, seed).Bytes(), IsSole: isSole, Listed: i + 1 - first})
			encoded, first = encoded[:0], i+1
		}
	}
	return pieces
}
