// Package text stores strings that fit no frequent pattern: once, compressed,
// and with an index from each word to the strings that have it.
//
// Strings are numbered in the order written. They lie in small compressed
// blocks, so that reading one decodes few others. The vocabulary is the sorted
// list of their words, and each word's postings are the numbers of its strings.
// A search for a word so reads only that word's postings. Those also tell the
// word's place in each string and the gaps around it, which settles a phrase.
package text

import (
	"github.com/minio/minlz"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/idfilter"
	"github.com/shardlight/shardlight/internal/storage/segment/lex"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
)

// A block is a MinLZ block of strings, each after its length. Its place is its offset (8) and its size (4).
//
// Reading one string decodes its whole block. Text that compresses badly is slow to decode and gains little from
// a large block, and text that compresses well gains much. So a block closes at bytesPerRatio times the cube of the
// last block's ratio of compression, within minBlockBytes and maxBlockBytes, or else at blockStrings.
const (
	minBlockBytes = 2 << 10
	maxBlockBytes = 24 << 10
	bytesPerRatio = 256
	blockStrings  = 128
	placeBytes    = 12
)

// Store says where the strings and their index are.
type Store struct {
	Len int
	// Firsts has the number of each block's first string, and Places is the offset of the blocks' places.
	Firsts     packed.Array
	Places     int64
	Vocabulary Vocabulary
	// Dense says that the blocks are larger, and are zstd.
	Dense bool
	// WordPairs, which only version 2 has, tells which strings may have two words side by side.
	WordPairs     BloomIndex
	RepeatedLines RepeatedLines
}

// Walk encodes or decodes the Store's description.
func (s *Store) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &s.Len)
	pb.Struct(c, 2, &s.Firsts)
	pb.Uint(c, 3, &s.Places)
	pb.Struct(c, 4, &s.Vocabulary)
	pb.Bool(c, 5, &s.Dense)
	pb.Struct(c, 6, &s.WordPairs)
	pb.Struct(c, 7, &s.RepeatedLines)
}

// Writer writes a Store. Other things may be written to its file between any two calls.
type Writer struct {
	out     *page.Writer
	meter   *query.Meter
	count   int
	colours Colours
	closeAt int

	block, compressed []byte
	key, element      []byte
	firsts            []uint32
	places            []byte
	index             indexWriter
	repeatedLines     repeatedLineWriter
	finder            wordFinder
}

// NewWriter returns a Writer of no strings. It will tell ids of the values that it indexes.
// Without places, it writes an index that version 3 allows, in which a phrase is tested on the strings that have its words.
func NewWriter(out *page.Writer, ids *idfilter.Builder, places bool, meter *query.Meter) *Writer {
	index := indexWriter{words: newWordIndex(meter), filter: ids, places: places, mostSettings: maxSettings}
	index.runs.sightings = new([1 << sightingBits]uint16)
	return &Writer{closeAt: minBlockBytes, out: out, meter: meter, index: index}
}

// SaveTime stops giving words places once the text has proved so varied that they cost much to write. Phrases in the later strings are then slower to find.
func (w *Writer) SaveTime() { w.index.mostSettings = fewSettings }

// Len returns the number that the next string will get.
func (w *Writer) Len() int { return w.count }

// IndexBytes returns about the memory that the index of the words takes until Finish.
func (w *Writer) IndexBytes() int { return w.index.words.bytes() + w.index.ids.bytes }

// Add stores a string. It is found by the words, kinds and names that are indexed next.
func (w *Writer) Add(s string) {
	w.meter.Spend(1 + len(s))
	if len(w.block) == 0 {
		w.firsts = append(w.firsts, uint32(w.count))
	}
	w.block = append(codec.AppendInt(w.block, len(s)), s...)
	w.count++
	if len(w.block) >= w.closeAt || w.count-int(w.firsts[len(w.firsts)-1]) == blockStrings {
		w.EndBlock()
	}
}

// IndexValue makes the last string a candidate for every leaf that matches v.
func (w *Writer) IndexValue(v string) {
	w.meter.Spend(64 + len(v))
	plain := w.finder.scan(v)
	w.indexKind(v, plain)
	w.repeatedLines.add(v, uint32(w.count-1))
	w.indexScanned(0)
	if !plain && lex.MayBeArray(v) {
		query.EscapedElements(v, &w.element, func(element string) {
			w.finder.scan(element)
			w.indexScanned(keyFolded)
		})
	}
}

// IndexWord lists the last string under a folded word, with no place.
func (w *Writer) IndexWord(word []byte) { w.index.addWord(word, uint32(w.count-1)) }

// indexScanned lists the last string under the words and labels of the text that was just scanned.
func (w *Writer) indexScanned(flags keyFlags) {
	f, filter, number := &w.finder, w.index.filter, uint32(w.count-1)
	filter.AddPlain(f.folded(), &f.runs)
	f.addOddKeys(filter)
	if w.index.places {
		w.index.addSymbols(f, number)
	}
	w.index.addLabels(f, number)
	w.index.addWords(f, number, flags)
}

// indexKind lists the last string as an array, as typed, or as having a variation selector or an ESC, if v may be so. plain must be query.Plain(v).
func (w *Writer) indexKind(v string, plain bool) {
	if !plain && query.HasSelector(v) {
		w.index.addShort([]byte(selectorsKey), uint32(w.count-1))
	}
	if !plain && query.HasEscape(v) {
		w.index.addShort([]byte(colouredKey), uint32(w.count-1))
		w.colours = coloursListed
	}
	switch {
	case !plain && lex.MayBeArray(v):
		w.index.addShort([]byte(arraysKey), uint32(w.count-1))
	case query.KindOf(v) != query.Untyped:
		w.index.addShort([]byte(typedKey), uint32(w.count-1))
	}
}

// IndexName lists the last string under the name of a field.
func (w *Writer) IndexName(name string) {
	w.key = appendNameKey(w.key[:0], name)
	w.index.addName(w.key, uint32(w.count-1))
}

// EndBlock keeps the strings that follow out of the block of those before.
func (w *Writer) EndBlock() {
	if len(w.block) == 0 {
		return
	}
	var err error
	w.compressed, err = minlz.Encode(w.compressed[:cap(w.compressed)], w.block, minlz.LevelFastest)
	if err != nil {
		page.Fail(err)
	}
	w.places = appendPlace(w.places, w.out.Write(w.compressed), len(w.compressed))
	ratio := float64(len(w.block)) / float64(len(w.compressed))
	w.closeAt = int(min(max(bytesPerRatio*ratio*ratio*ratio, minBlockBytes), maxBlockBytes))
	w.block = w.block[:0]
}

// Finish writes the index.
func (w *Writer) Finish() Store {
	repeatedLines := w.writeRepeatedLines()
	w.EndBlock()
	s := Store{Len: w.count, Firsts: packed.Write(w.out, w.firsts), RepeatedLines: repeatedLines}
	s.Places = w.out.Write(w.places)
	s.Vocabulary = w.index.write(w.out, w.meter)
	s.Vocabulary.Colours = max(w.colours, coloursAbsent)
	return s
}
