package intake

import (
	"container/list"
	"context"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

const (
	// doubtfulBytes bounds the memory of doubtfulWrites, and doubtfulTime is how long it keeps a write that no request asks for.
	doubtfulBytes = 64 << 20
	doubtfulTime  = 10 * time.Minute
	// What a record and a field take there, beyond their text.
	doubtfulRecordBytes, doubtfulFieldBytes = 160, 32
)

// doubtfulWrites lets a sender retry documents that have IDs in other requests than at first.
//
// It keeps the writes of refused requests, which may be stored all the same. A request
// that has one of their documents again makes that very write once more, which stores
// nothing twice, and leaves the document out of its own. So a document is only ever left
// out once a batch that holds it has just been saved, and forgetting a write loses nothing.
type doubtfulWrites struct {
	mu     sync.Mutex
	byAge  list.List // of *doubtfulWrite, from the longest unused
	places map[uint64][]place
	bytes  int
}

// doubtfulWrite is one chunk of a refused request.
type doubtfulWrite struct {
	request ingest.Request // with a Digest, and records of its own
	token   string
	hashes  []uint64 // of its records, each once
	bytes   int

	// These are guarded by doubtfulWrites.mu.
	element *list.Element
	used    time.Time

	turn  chan struct{} // is full while it is being written
	saves atomic.Uint64
}

// place is where a document is.
type place struct {
	write *doubtfulWrite
	index int
}

var documentSeed = maphash.MakeSeed()

func hashDocument(token string, r *line.Record) uint64 {
	var h maphash.Hash
	h.SetSeed(documentSeed)
	maphash.WriteComparable(&h, r.Time)
	h.WriteString(token)
	h.WriteString(r.Message)
	for _, f := range r.Fields {
		h.WriteString(f.Value)
	}
	return h.Sum64()
}

func (p place) holds(token string, r *line.Record) bool {
	held := &p.write.request.Records[p.index]
	return p.write.token == token && held.Time == r.Time && held.Message == r.Message && slices.Equal(held.Fields, r.Fields)
}

// put keeps a copy of a write, in place of those that have been unused for longest.
func (d *doubtfulWrites) put(token string, request ingest.Request) {
	w := &doubtfulWrite{request: request, token: token, turn: make(chan struct{}, 1)}
	for i := range request.Records {
		w.bytes += request.Records[i].Size() + doubtfulRecordBytes + doubtfulFieldBytes*len(request.Records[i].Fields)
	}
	if w.bytes > doubtfulBytes {
		return
	}
	// Copying under the lock keeps many refusals at once within the bound.
	d.mu.Lock()
	defer d.mu.Unlock()
	d.bytes += w.bytes
	d.trim()
	if d.places == nil {
		d.places = map[uint64][]place{}
	}
	w.request.Records, w.request.Sizes = cloneRecords(request.Records), slices.Clone(request.Sizes)
	for i := range request.Records {
		hash := hashDocument(token, &request.Records[i])
		places := d.places[hash]
		if len(places) == 0 || places[len(places)-1].write != w {
			w.hashes = append(w.hashes, hash)
		}
		d.places[hash] = append(places, place{w, i})
	}
	w.element, w.used = d.byAge.PushBack(w), time.Now()
}

func cloneRecords(records []line.Record) []line.Record {
	clones := make([]line.Record, len(records))
	for i, r := range records {
		clones[i] = line.Record{Time: r.Time, Message: strings.Clone(r.Message), Fields: make([]line.Field, len(r.Fields))}
		for j, f := range r.Fields {
			clones[i].Fields[j] = line.Field{Name: strings.Clone(f.Name), Value: strings.Clone(f.Value)}
		}
	}
	return clones
}

func (d *doubtfulWrites) trim() {
	for d.byAge.Len() > 0 {
		w := d.byAge.Front().Value.(*doubtfulWrite)
		if d.bytes <= doubtfulBytes && time.Since(w.used) <= doubtfulTime {
			return
		}
		d.byAge.Remove(w.element)
		d.bytes -= w.bytes
		for _, hash := range w.hashes {
			d.places[hash] = slices.DeleteFunc(d.places[hash], func(p place) bool { return p.write == w })
			if len(d.places[hash]) == 0 {
				delete(d.places, hash)
			}
		}
	}
}

// find returns the indexes of the records that doubtful writes hold, and those writes. taken counts
// the places that the request has used so far, by hash, so that equal documents each need their own.
func (d *doubtfulWrites) find(token string, records []line.Record, taken map[uint64]int) (indexes []int, writes []*doubtfulWrite) {
	d.mu.Lock()
	d.trim()
	none := d.byAge.Len() == 0
	d.mu.Unlock()
	if none {
		return nil, nil
	}
	hashes := make([]uint64, len(records))
	for i := range records {
		hashes[i] = hashDocument(token, &records[i])
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	found := map[*doubtfulWrite]bool{}
	for i, hash := range hashes {
		places, next := d.places[hash], taken[hash]
		if next >= len(places) || !places[next].holds(token, &records[i]) {
			continue
		}
		taken[hash]++
		indexes = append(indexes, i)
		if w := places[next].write; !found[w] {
			found[w], writes, w.used = true, append(writes, w), time.Now()
			d.byAge.MoveToBack(w.element)
		}
	}
	return indexes, writes
}

// finish returns nil once the write has been saved since the call. Callers take turns, so its batches are in memory once.
func (w *doubtfulWrite) finish(ctx context.Context, writer Writer) error {
	saves := w.saves.Load()
	select {
	case w.turn <- struct{}{}:
	case <-ctx.Done():
		return ingest.ErrBusy
	}
	defer func() { <-w.turn }()
	if w.saves.Load() > saves {
		return nil
	}
	if err := writer.Write(ctx, w.request); err != nil {
		return err
	}
	w.saves.Add(1)
	return nil
}
