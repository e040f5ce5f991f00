package text

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"sync"

	"github.com/shardlight/shardlight/internal/base/find"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// This file finds the strings with a piece of a word, as in *ailbo* or *box. It
// reads the words, each of which stands once, in place of the strings.

// needleOf returns the text that finds a term among keys that are each followed by a space.
func needleOf(t query.Term) string {
	if t.Ends {
		return t.Word + " "
	}
	return t.Word
}

// chunksFor returns the runs of chunks in which a word may have the piece.
func (c *Cursor) chunksFor(t query.Term) []run {
	from := hexMark
	if !isHex(t.Word) {
		from = string(rune(lastMark + 1))
	}
	return c.chunksWith(needleOf(t), max(0, c.starts.Search(sortKey(from))-1))
}

// pieceSource is sourceOf for a term that need not start its word.
func (c *Cursor) pieceSource(t *wantedTerm) source {
	s := source{term: t}
	if words, ok := c.cachedWordsWith(s, page.Never); ok {
		s.words, s.cost = words, cost(len(words))*costOfRead
		return s
	}
	perChunk := costOfPieceChunk
	if len(t.Word) < tellingPieceBytes {
		perChunk = costOfShortPieceChunk
	}
	s.chunks = c.chunksFor(t.Term)
	for _, r := range s.chunks {
		s.cost += costOfRead + cost(r.to-r.from)*perChunk
	}
	return s
}

// eachWordOf calls visit with each word of a pieceSource.
func (c *Cursor) eachWordOf(s source, visit func(foundWord)) {
	if s.chunks != nil && s.cost >= minCachedCost {
		if words, ok := c.cachedWordsWith(s, page.AtOnce); ok {
			s.words, s.chunks = words, nil
		}
	}
	for _, w := range s.words {
		visit(w)
	}
	c.eachWordWith(s.term.Term, s.chunks, func(w foundWord) bool {
		visit(w)
		return true
	})
}

// eachWordWith calls visit with each word of some chunks that may have a piece, until it returns false.
func (c *Cursor) eachWordWith(t query.Term, chunks []run, visit func(foundWord) bool) {
	test := func(key string, p Postings) bool {
		mayHave := isShortenedKey(key) || strings.HasSuffix(key, t.Word) || !t.Ends && strings.Contains(key, t.Word)
		return !mayHave || visit(wordOf(key, p, t))
	}
	speller, needle := spellers.Get().(*chunkSpeller), needleOf(t)
	defer spellers.Put(speller)
	c.eachChunk(chunks, func(chunk []byte) bool {
		keys, ok := speller.spell(chunk)
		mayHave := !ok || find.Index(keys, needle) >= 0 || bytes.IndexByte(keys, hashMark[0]) >= 0
		return !mayHave || c.walkChunk(chunk, hexMark, test)
	})
}

func isShortenedKey(key string) bool { return len(key) == keptBytes+4 && key[keptBytes] == hashMark[0] }

// eachChunk calls visit with each chunk of some runs, until it returns false.
func (c *Cursor) eachChunk(runs []run, visit func(chunk []byte) bool) {
	// Some chunks are read at once, which takes fewer system calls than the window's own guesses.
	const bytesAtOnce, prefetchedBytes = 48 << 10, 2 * page.Payload
	var offsets packed.Values
	lane := -1
	offsetOf := func(chunk uint32) int64 {
		if int(chunk/packed.LaneValues) != lane {
			lane = int(chunk / packed.LaneValues)
			c.offsets.Values(lane, ^uint64(0), &offsets)
		}
		return int64(offsets[chunk%packed.LaneValues])
	}
	for i, r := range runs {
		if i+1 < len(runs) {
			next := int64(c.offsets.Get(int(runs[i+1].from)))
			c.chunks.Prefetch(next, int(min(c.offsets.Get(int(runs[i+1].to))-uint64(next), prefetchedBytes)))
		}
		start := offsetOf(r.from)
		c.chunks.At(start, min(int(int64(c.offsets.Get(int(r.to)))-start), bytesAtOnce))
		for chunk := r.from; chunk < r.to; chunk++ {
			end := offsetOf(chunk + 1)
			c.file.Meter.Spend(int(end - start))
			if !visit(c.chunks.At(start, int(end-start))) {
				return
			}
			start = end
		}
	}
}

var spellers = sync.Pool{New: func() any { return new(chunkSpeller) }}

// chunkSpeller writes out the keys of a chunk, several times faster than walkChunk.
// Its buffers have room on each side, so that sixteen bytes are moved at a time.
type chunkSpeller struct {
	chunk, keys [spellerBytes + maxSpelledBytes + 1]byte
}

// spellerBytes is more than a chunk of words takes, written either way. Masking offsets with it spares bounds checks.
const spellerBytes = 8192

// maxSpelledBytes is the longest key whose sizes surely take one byte each.
const maxSpelledBytes = 127

// spell returns the chunk's keys, each followed by a space. It fails if one is over maxSpelledBytes.
func (s *chunkSpeller) spell(chunk []byte) (keys []byte, ok bool) {
	const head, inRange = 16, spellerBytes - 1
	_, skipped := binary.Uvarint(chunk)
	if skipped <= 0 || len(chunk) > spellerBytes-head {
		return nil, false
	}
	end := head + copy(s.chunk[head:], chunk[skipped:])
	// low and high are the head of the latest key, which starts at previous.
	var low, high uint64
	previous, next := 0, 0
	for at := head; at < end; {
		shared, size := int(s.chunk[at&inRange]), int(s.chunk[(at+1)&inRange])
		rest := at + 2
		if shared+size > maxSpelledBytes {
			return nil, false
		}
		keep := &headMasks[min(shared, head)]
		from := (rest - min(shared, head)) & inRange
		low = low&keep[0] | binary.LittleEndian.Uint64(s.chunk[from:from+8])&^keep[0]
		high = high&keep[1] | binary.LittleEndian.Uint64(s.chunk[from+8:from+16])&^keep[1]
		next &= inRange
		binary.LittleEndian.PutUint64(s.keys[next:next+8], low)
		binary.LittleEndian.PutUint64(s.keys[next+8:next+16], high)
		if shared+size > head {
			copy(s.keys[next:], s.keys[previous:][:shared])
			copy(s.keys[next+shared:], s.chunk[rest:][:size])
		}
		previous, next = next, next+shared+size+1
		s.keys[(next-1)&inRange] = ' '
		for at = rest + size + 1; s.chunk[(at-1)&inRange] >= 0x80 && at < end; {
			at++
		}
	}
	return s.keys[:next], true
}

// headMasks[n] has the first n of sixteen bytes.
var headMasks = func() (masks [17][2]uint64) {
	for n := range masks {
		masks[n] = [2]uint64{1<<(8*n) - 1, 1<<(8*max(0, n-8)) - 1}
	}
	return masks
}()

// Fitting returns the strings, from <= number < to, that fit a term, with the numbers counted from from.
// Each must be one ASCII word, which IndexWord listed. It asks the index or reads them all, whichever is less work.
func (c *Cursor) Fitting(from, to int, t query.Term, sets *rowset.Arena) rowset.Set {
	// A cached list of fewWords is searched before the index has been weighed. A longer one is dear to make and to keep,
	// so the index may take costOfListedWord for each, which is several times what a search of the list does.
	const fewWords, costOfListedWord = 16 << 10, 12
	fitting := sets.New(to - from)
	if to-from <= fewWords && c.fitByList(from, to, t, fitting) {
		return fitting
	}
	add := func(number int) { fitting.Add(number - from) }
	switch s := c.sourceOf(&wantedTerm{Term: t}); {
	case to-from > fewWords && s.cost > cost(to-from)*costOfListedWord && c.fitByList(from, to, t, fitting):
	case s.cost > cost(to-from)*costOfBlock/blockStrings:
		c.readFitting(from, to, t, add)
	case t.Starts:
		c.fitStart(from, to, s, sets, add)
	default:
		c.fitPiece(from, to, s, add)
	}
	return fitting
}

// fitByList is Fitting, if the strings are cached. It reports whether they are.
func (c *Cursor) fitByList(from, to int, t query.Term, fitting rowset.Set) bool {
	words := c.CachedList(from, to, page.Soon)
	if words != nil {
		c.file.Meter.Spend(len(words.Text) / 32)
		findFitting(words, t, fitting.Add)
	}
	return words != nil
}

func (c *Cursor) fitStart(from, to int, s source, sets *rowset.Arena, visit func(number int)) {
	defer sets.Release(sets.Mark())
	found, r := Candidates{Set: sets.New(c.store.Len), Sure: sets.New(c.store.Len)}, termReader{Cursor: c, search: &Search{oneTerm: true}}
	r.read(s, found)
	for number := found.Set.Next(from, to); number < to; number = found.Set.Next(number+1, to) {
		if found.Sure.Has(number) || fits(s.term.Term, []byte(c.Get(number))) {
			visit(number)
		}
	}
}

func (c *Cursor) fitPiece(from, to int, s source, visit func(number int)) {
	c.eachWordOf(s, func(w foundWord) {
		c.Runs(w.postings, func(first, end int) {
			for number := max(first, from); number < min(end, to); number++ {
				if w.exact || fits(s.term.Term, []byte(c.Get(number))) {
					visit(number)
				}
			}
		})
	})
}

// CachedList returns the strings with from <= number < to, which are the first or all of the words that slots refer to, or nil if the cache lacks them.
func (c *Cursor) CachedList(from, to int, when page.When) *intern.List {
	const usualWordBytes = 20
	words, _ := page.DerivedWhen(c.file, page.SlotWords, to, (to-from)*usualWordBytes, when, func() (*intern.List, int) { return c.list(from, to) })
	return words
}

// list returns the strings with from <= number < to, and their memory.
func (c *Cursor) list(from, to int) (_ *intern.List, bytes int) {
	// A list that grew step by step would leave four times its size in garbage.
	const sampleEvery = 1024
	for number := from + sampleEvery/2; number < to; number += sampleEvery {
		bytes += min(len(c.Get(number)), maxSpelledBytes) * sampleEvery
	}
	list := &intern.List{Text: make([]byte, 0, bytes+bytes/8), Ends: make([]uint32, 0, to-from)}
	for number := from; number < to; number++ {
		list.Append(c.Get(number))
	}
	return list, cap(list.Text) + 4*len(list.Ends)
}

// findFitting calls visit with the number of each word that fits a term.
func findFitting(words *intern.List, t query.Term, visit func(number int)) {
	for number := 0; number < words.Len(); number++ {
		start := words.Start(number)
		at := find.Index(words.Text[start:], t.Word)
		if at < 0 {
			return
		}
		passed, _ := slices.BinarySearch(words.Ends[number:], uint32(start+at+1))
		number += passed
		if fits(t, words.Text[words.Start(number):words.Ends[number]]) {
			visit(number)
		}
	}
}

func (c *Cursor) readFitting(from, to int, t query.Term, visit func(number int)) {
	for number := from; number < to; {
		b := c.blockOf(number)
		end := min(to, b.first+len(b.bounds))
		if find.Index(b.text, t.Word) < 0 {
			number = end
		}
		for ; number < end; number++ {
			bounds := b.bounds[number-b.first]
			if fits(t, b.text[bounds.from:bounds.to]) {
				visit(number)
			}
		}
	}
}

func fits(t query.Term, word []byte) bool {
	extra := len(word) - len(t.Word)
	switch {
	case extra < 0 || extra > 0 && t.Whole():
		return false
	case t.Starts:
		return find.HasPrefix(word, t.Word)
	case t.Ends:
		return find.HasPrefix(word[extra:], t.Word)
	}
	return find.Index(word, t.Word) >= 0
}
