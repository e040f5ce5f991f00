package text

import (
	"encoding/binary"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
)

// idIndex gathers the postings of keys that seldom repeat, such as IDs. There are
// millions, so a hash table of them would miss the processor's cache each time.
// They are only listed as they come, and are sorted at the end, a small list at a time.
type idIndex struct {
	// lists is by the keys' mark, with the unmarked ones last, and then by the first byte of the rest.
	lists [(lastMark + 2) * 256]*idList
	// recent finds a key that the string before had too, so that its run can go on. It is by the key's hash.
	recent [1 << 11]recentID
	// bytes is about the memory of the lists, with their spare room.
	bytes int
}

// idList has a key for each run of strings. A key may have several.
type idList struct {
	keys intern.List
	runs []run
}

// recentID is a run of some idList, with its key's hash and its end.
type recentID struct{ hash, index, to uint32 }

// add lists a string under the key that is a mark, which may be empty, and then the rest, which may not.
func (x *idIndex) add(mark string, rest []byte, number uint32) {
	at := (lastMark+1)*256 + int(rest[0])
	if mark != "" {
		at = int(mark[0])*256 + int(rest[0])
	}
	if x.lists[at] == nil {
		x.lists[at] = new(idList)
	}
	l, key := x.lists[at], intern.String(rest)
	hash := intern.Hash(key)
	recent := &x.recent[hash%uint32(len(x.recent))]
	if recent.hash == hash && recent.to >= number && int(recent.index) < len(l.runs) && l.runs[recent.index].to >= number && l.keys.At(int(recent.index)) == key {
		recent.to, l.runs[recent.index].to = number+1, number+1
		return
	}
	*recent = recentID{hash, uint32(l.keys.Append(key)), number + 1}
	l.runs = append(intern.Grow(l.runs, 1), run{number, number + 1})
	const runBytes = 12
	x.bytes += (len(key) + runBytes) * 3 / 2
}

// each calls visit with each key and its postings, in order.
func (x *idIndex) each(meter *query.Meter, visit func(key, postings []byte)) {
	sorter := NewSorter(meter)
	var key, postings []byte
	var runs []run
	for at, l := range &x.lists {
		if l == nil {
			continue
		}
		x.lists[at], key = nil, key[:0]
		if at/256 <= lastMark {
			key = append(key, byte(at/256))
		}
		markBytes, order := len(key), sorter.Order(&l.keys)
		for i := 0; i < len(order); {
			rest := l.keys.At(int(order[i]))
			for runs = runs[:0]; i < len(order) && l.keys.At(int(order[i])) == rest; i++ {
				runs = append(runs, l.runs[order[i]])
			}
			meter.Spend(16 * len(runs))
			key, postings = append(key[:markBytes], rest...), appendRuns(postings[:0], runs)
			visit(key, postings)
		}
	}
}

// appendRuns encodes runs that are sorted by their starts, and may overlap.
func appendRuns(dst []byte, runs []run) []byte {
	var end uint32
	for i := 0; i < len(runs); {
		r := runs[i]
		for i++; i < len(runs) && runs[i].from <= r.to; i++ {
			r.to = max(r.to, runs[i].to)
		}
		step, length, long := r.values(end)
		dst, end = binary.AppendUvarint(dst, uint64(step)), r.to
		if long {
			dst = binary.AppendUvarint(dst, uint64(length))
		}
	}
	return dst
}
