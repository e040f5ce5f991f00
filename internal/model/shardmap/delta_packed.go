package shardmap

import (
	"bytes"
	"io"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/base/edits"
	"github.com/shardlight/shardlight/internal/model/pb"
)

// A zone's loss changes every shard several times, and every member must hear of it. The shards all change alike, so a packed
// delta has edits of the entries that the member holds. It unpacks to exactly the entries that the sender has, or not at all.

// maxUnpackedBytes is far more than the largest map.
const maxUnpackedBytes = 64 << 20

var deflaters = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, 7) // The level is valid. Lower ones miss most of the steps that repeat.
	return w
}}

// gatewayList is packed as one entry, since gateways have no fixed places.
type gatewayList []Gateway

func (l *gatewayList) Walk(c *pb.Codec) { pb.Structs(c, 1, (*[]Gateway)(l)) }

// packing is Delta.Packed, inflated.
type packing struct {
	// For each changed node and shard, these say how many unchanged ones come between it and the last.
	nodeGaps, shardGaps []uint32
	// script makes those nodes, those shards, and then the list of gateways.
	script edits.Script
}

func (p *packing) Walk(c *pb.Codec) {
	pb.Uints(c, 1, &p.nodeGaps)
	pb.Uints(c, 2, &p.shardGaps)
	pb.Bytes(c, 3, &p.script.Steps)
	pb.Bytes(c, 4, &p.script.Words)
}

// addToSum returns the sum of some entries and one more.
func addToSum(sum uint64, entry []byte) uint64 { return xxh3.HashSeed(entry, sum) }

func (h *History) pack(base uint64) (packed []byte, sum uint64) {
	var p packing
	add := func(e *entry) {
		p.script.Add(e.scriptFrom(base))
		sum = addToSum(sum, e.latest().data)
	}
	addChanged := func(entries []entry) (gaps []uint32) {
		next := 0
		for i := range entries {
			if entries[i].latest().since > base {
				add(&entries[i])
				gaps, next = append(gaps, uint32(i-next)), i+1
			}
		}
		return gaps
	}
	p.nodeGaps = addChanged(h.nodes)
	p.shardGaps = addChanged(h.shards)
	add(&h.gateways)

	var out bytes.Buffer
	w := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	w.Reset(&out)
	_, _ = w.Write(pb.Append(nil, &p)) // A buffer takes everything.
	_ = w.Close()
	return out.Bytes(), sum
}

// unpacker makes a packed delta's entries in turn.
type unpacker struct {
	packing
	sum    uint64
	made   int
	failed bool
	old    []byte
}

// unpack puts the changed nodes and shards, and the gateways, into m.
func (d *Delta) unpack(m, old *Map) (ok bool) {
	var u unpacker
	data, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(d.Packed)), maxUnpackedBytes))
	if err != nil || pb.Decode(data, &u.packing) != nil {
		return false
	}
	m.Nodes = unpackChanged(&u, u.nodeGaps, old.Nodes)
	m.Shards = unpackChanged(&u, u.shardGaps, old.Shards)
	u.next((*gatewayList)(&m.Gateways), (*gatewayList)(&old.Gateways))
	return !u.failed && u.sum == d.PackedSum
}

func unpackChanged[T any, P interface {
	*T
	pb.Walker
}](u *unpacker, gaps []uint32, old []T) []T {
	changed, i := make([]T, 0, min(len(gaps), MaxShards)), -1
	for _, gap := range gaps {
		if u.failed {
			break
		}
		var before pb.Walker
		i += 1 + int(gap)
		if i < len(old) {
			before = P(&old[i])
		}
		changed = append(changed, *new(T))
		u.next(P(&changed[len(changed)-1]), before)
	}
	return changed
}

// next makes one entry. old is nil if the member has no earlier form of it.
func (u *unpacker) next(into, old pb.Walker) {
	u.old = u.old[:0]
	if old != nil {
		u.old = pb.Append(u.old, old)
	}
	data, ok := u.script.Next(u.old, maxUnpackedBytes-u.made)
	u.failed = u.failed || !ok || pb.Decode(data, into) != nil
	u.sum, u.made = addToSum(u.sum, data), u.made+len(data)
}
