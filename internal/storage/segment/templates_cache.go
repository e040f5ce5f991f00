package segment

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// recentTemplates has the templates of the pieces that counts have read lately. Reading a message takes a hundred
// times as long as counting it, and an answer's second pass, its samples and the next question all need the same ones.
var recentTemplates templateCache

// A cache that has maxCachedBytes takes no more, so that a count of too many templates cannot turn it over again and again.
// It starts afresh if it is found full after keepFull, and is freed when it has not been used for cacheIdleTime.
const maxCachedBytes, keepFull, cacheIdleTime = 48 << 20, time.Minute, 5 * time.Minute

type templateCache struct {
	mu      sync.Mutex
	pieces  map[pieceID][]stretch
	entries map[string]*templateEntry
	bytes   int
	// generation counts the fresh starts, of which the last was at began.
	generation uint32
	began      time.Time
	idle       *time.Timer
}

type pieceID struct {
	table table.ID
	piece
}

// stretch is the rows with from <= row < to, which have one template.
type stretch struct {
	from, to uint32
	*templateEntry
}

// templateEntry is immutable. The templates of one generation are numbered from 0. Those of generation 0 are in no cache, and have no number.
type templateEntry struct {
	text               string
	generation, number uint32
}

const stretchBytes, entryBytes = 16, 80

// stretchesOf returns, in order, stretches that cover at least the live rows of a piece. The caller must not change them.
// If a good part of the piece is live and there is room, it reads all of it and keeps the result. It also returns how many messages it read.
func (k *templateCache) stretchesOf(id table.ID, c table.Cursor, sets *rowset.Arena, p piece, live rowset.Set) (stretches []stretch, read int) {
	stretches, room := k.get(pieceID{id, p})
	if stretches != nil {
		return stretches, 0
	}
	whole := room && live[p.from/64:rowset.Words(p.to)].Count() >= (p.to-p.from)/16
	if whole {
		live = nil
	}
	var texts intern.List
	eachTemplate(c, sets, p, live, func(from, to int, text string) {
		read++
		last := len(stretches) - 1
		if last >= 0 && int(stretches[last].to) == from && texts.At(last) == text {
			stretches[last].to = uint32(to)
			return
		}
		stretches = append(stretches, stretch{from: uint32(from), to: uint32(to)})
		texts.Append(text)
	})
	if whole {
		return k.put(pieceID{id, p}, slices.Clone(stretches), &texts), read
	}
	entries := make([]templateEntry, len(stretches))
	for i := range stretches {
		entries[i].text = texts.At(i)
		stretches[i].templateEntry = &entries[i]
	}
	return stretches, read
}

func (k *templateCache) get(id pieceID) (stretches []stretch, room bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.idle == nil {
		k.idle = time.AfterFunc(cacheIdleTime, k.free)
	}
	k.idle.Reset(cacheIdleTime)
	stretches = k.pieces[id]
	if stretches == nil && k.bytes > maxCachedBytes && time.Since(k.began) > keepFull {
		k.pieces, k.entries, k.bytes = nil, nil, 0
	}
	return stretches, k.bytes <= maxCachedBytes
}

// put gives the stretches the entries of their texts, and keeps them.
func (k *templateCache) put(id pieceID, stretches []stretch, texts *intern.List) []stretch {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.entries == nil {
		k.pieces, k.entries, k.began = map[pieceID][]stretch{}, map[string]*templateEntry{}, time.Now()
		k.generation++
	}
	for i := range stretches {
		e := k.entries[texts.At(i)]
		if e == nil {
			e = &templateEntry{strings.Clone(texts.At(i)), k.generation, uint32(len(k.entries))}
			k.entries[e.text] = e
			k.bytes += entryBytes + len(e.text)
		}
		stretches[i].templateEntry = e
	}
	k.pieces[id] = stretches
	k.bytes += entryBytes + stretchBytes*len(stretches)
	return stretches
}

func (k *templateCache) free() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.pieces, k.entries, k.bytes = nil, nil, 0
}
