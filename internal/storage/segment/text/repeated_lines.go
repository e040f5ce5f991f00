package text

import (
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/lex"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// RepeatedLines says where the lines are that many strings of several lines repeat, such as the frames of stack traces.
//
// Each is a string of the text itself, and has postings of strings that have it. A phrase that is found
// in a repeated line is in all of those, so they need not be read. The postings may leave any string out.
type RepeatedLines struct {
	// First is the number of the first repeated line in the text.
	First int
	// Offsets has the offset of each repeated line's postings, and then the end of the last.
	Offsets packed.Array
}

// Walk encodes or decodes the description of the repeated lines.
func (r *RepeatedLines) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &r.First)
	pb.Struct(c, 2, &r.Offsets)
}

const (
	// A line is listed from its minRepeats-th string on, and is stored if it is then listed as often again.
	minRepeats                                 = 12
	minRepeatedLineBytes, maxRepeatedLineBytes = 8, 512
	maxRepeatedLines                           = 1 << 15
)

// repeatedLineWriter finds the repeated lines.
type repeatedLineWriter struct {
	// seen counts lines by their hashes. A line wears down another's count before it takes that one's place.
	seen  []lineCount
	lines intern.Table
	// strings is by the line's number.
	strings [][]uint32
}

type lineCount struct{ hash, count uint16 }

// add takes a value of the numbered string.
func (w *repeatedLineWriter) add(v string, number uint32) {
	// Text matches such a value if it matches one of its plain lines. An array is taken apart, and an escape may hide a line.
	if strings.IndexByte(v, '\n') < 0 || strings.IndexByte(v, '\x1b') >= 0 || lex.MayBeArray(v) {
		return
	}
	if w.seen == nil {
		w.seen = make([]lineCount, 1<<16)
	}
	for line := range strings.SplitSeq(v, "\n") {
		if len(line) < minRepeatedLineBytes || len(line) > maxRepeatedLineBytes {
			continue
		}
		hash := xxh3.HashString(line)
		s := &w.seen[uint16(hash>>16)]
		switch {
		case s.hash != uint16(hash) && s.count > 1:
			s.count--
		case s.hash != uint16(hash):
			*s = lineCount{uint16(hash), 1}
		case s.count < minRepeats:
			s.count++
		case w.lines.Len() < maxRepeatedLines:
			at, fresh := w.lines.Add(line)
			if fresh {
				w.strings = append(w.strings, nil)
			}
			w.strings[at] = append(w.strings[at], number)
		}
	}
}

// writeRepeatedLines adds the repeated lines to the text, and writes their postings.
func (w *Writer) writeRepeatedLines() RepeatedLines {
	w.EndBlock()
	found := w.repeatedLines
	w.repeatedLines = repeatedLineWriter{}
	r := RepeatedLines{First: w.count}
	var postings []byte
	var runs []run
	offsets := []uint64{0}
	for at, numbers := range found.strings {
		line := found.lines.At(at)
		if len(numbers) < minRepeats || !query.Plain(line) {
			continue
		}
		w.Add(line)
		w.finder.scan(line)
		w.indexScanned(0)
		w.meter.Spend(len(numbers))
		runs = runs[:0]
		for _, number := range numbers {
			runs = append(runs, run{number, number + 1})
		}
		postings = appendRuns(postings, runs)
		offsets = append(offsets, uint64(len(postings)))
	}
	if len(postings) == 0 {
		return RepeatedLines{}
	}
	base := uint64(w.out.Write(postings))
	for i := range offsets {
		offsets[i] += base
	}
	r.Offsets = packed.Write(w.out, offsets)
	return r
}

func (c *Cursor) endOfRepeatedLines() int {
	return min(c.store.RepeatedLines.First+c.store.RepeatedLines.Offsets.Len-1, c.store.Len)
}

// sureByRepeatedLines returns the strings that are known to have a line with a phrase, or nil. A stack trace has
// its common words in every frame, each time at a new place. So their lists are long, and this spares most of them.
func (c *Cursor) sureByRepeatedLines(search *Search, sources []phraseSource, sets *rowset.Arena) rowset.Set {
	const worthTrying = 64 * costOfRead
	var following cost
	for _, s := range sources {
		following += s.cost
	}
	first, end := c.store.RepeatedLines.First, c.endOfRepeatedLines()
	if end <= first || len(sources) < 2 || following < worthTrying || !search.leaf.MatchesByLine() {
		return nil
	}
	lines := sets.New(c.store.Len)
	lines.AddRange(first, end)
	m := newPhraseMatch(c.store.Len, lines, true)
	c.readPlaces(m, &sources[0])
	m.endWord()
	found := m.finish(c.store.Len, false, sets)
	if found.Set == nil || !c.addByRepeatedLines(found, search.leaf, following) {
		return nil
	}
	return found.Sure
}

// addByRepeatedLines makes sure of some candidates that have a line which the leaf matches, and reports whether it has.
// It tests the repeated lines that are among the candidates, unless that is a good part of what testing all of those costs.
func (c *Cursor) addByRepeatedLines(found Candidates, leaf *query.Node, testing cost) (added bool) {
	r := &c.store.RepeatedLines
	end := c.endOfRepeatedLines()
	if end <= r.First || cost(found.Set[r.First/64:].Count())*costOfBlock >= testing {
		return false
	}
	offsets := r.Offsets.Open(c.file)
	defer offsets.Close()
	for number := found.Set.Next(r.First, end); number < end; number = found.Set.Next(number+1, end) {
		if leaf.MatchMetered(c.Get(number), c.file.Meter) {
			start := offsets.Get(number - r.First)
			c.AddTo(found.Sure, Postings{offset: int64(start), size: int(offsets.Get(number-r.First+1) - start)})
			added = true
		}
	}
	return added
}
