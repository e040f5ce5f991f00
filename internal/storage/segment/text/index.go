package text

import (
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/lex"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
)

// Vocabulary says where the index is. Its keys are sorted, in chunks of chunkKeys:
//
//	chunk     offset of its first postings, then its keys
//	key       bytes shared with the key before, size of the rest, the rest, size of its postings
//	postings  for each run of consecutive strings: 2 * gap + (1 if the run is longer than one),
//	          and for a longer run its length - 2
//
// All the numbers are varints. A gap counts from the end of the run before, or from 0.
type Vocabulary struct {
	// Starts has the sortKey of each chunk's first key. Offsets has each chunk's offset, and then the end.
	Starts, Offsets packed.Array
	Grams           Sieve
}

const chunkKeys = 32

// Walk encodes or decodes the Vocabulary's description.
func (v *Vocabulary) Walk(c *pb.Codec) {
	pb.Struct(c, 1, &v.Starts)
	pb.Struct(c, 2, &v.Offsets)
	pb.Struct(c, 3, &v.Grams)
}

// indexWriter gathers each key's postings.
type indexWriter struct {
	words wordIndex
	ids   idIndex
	room  [keptBytes + 4]byte
	keys  []shortKey
}

// isID reports whether a word or a name belongs in the idIndex, and not in the wordIndex.
func isID(size int, hasDigit bool) bool {
	const minIDBytes = 5
	return size > maxShortBytes || hasDigit && size >= minIDBytes
}

// addWord lists a string under a folded word.
func (x *indexWriter) addWord(word []byte, number uint32) {
	if !isID(len(word), hasDigit(intern.String(word))) {
		x.words.add(word, number)
		return
	}
	mark, rest := keyOf(word, &x.room)
	x.ids.add(mark, rest, number)
}

// addName lists a string under the key of a name.
func (x *indexWriter) addName(key []byte, number uint32) {
	if isID(len(key), hasDigit(intern.String(key))) {
		x.ids.add(nameMark, key[len(nameMark):], number)
	} else {
		x.words.add(key, number)
	}
}

// addScanned is addWord for each word of a plain value. It loads the short ones straight from the padded text.
func (x *indexWriter) addScanned(s *lex.Scanner, words []lex.Word, number uint32) {
	keys := x.keys[:0]
	for _, w := range words {
		switch size := w.End - w.Start; {
		case !isID(int(size), w.Class&lex.Digit != 0):
			keys = append(keys, loadShortKey((*[lex.Padding]byte)(s.Folded[w.Start:][:lex.Padding]), size))
		case w.Class&lex.OtherLetter == 0 && size <= maxKeyBytes:
			x.ids.add(hexMark, s.Folded[w.Start:w.End], number)
		default:
			x.addWord(s.Folded[w.Start:w.End], number)
		}
	}
	x.keys = keys
	x.words.addAll(keys, number)
}

// write merges the two kinds of key, and no key is of both.
func (x *indexWriter) write(out *page.Writer, meter *query.Meter) Vocabulary {
	v := vocabularyWriter{out: out}
	wordPostings := x.words.finish(meter)
	order := NewSorter(meter).Order(&x.words.keys)
	addWord := func() {
		number := int(order[0])
		v.add(x.words.keys.At(number), wordPostings.Text[wordPostings.Start(number):wordPostings.Ends[number]], meter)
		order = order[1:]
	}
	x.ids.each(meter, func(key, postings []byte) {
		for len(order) > 0 && x.words.keys.At(int(order[0])) < intern.String(key) {
			addWord()
		}
		v.add(intern.String(key), postings, meter)
	})
	for len(order) > 0 {
		addWord()
	}
	return v.finish()
}

// vocabularyWriter takes keys in order.
type vocabularyWriter struct {
	out             *page.Writer
	keys            int
	previous        []byte
	chunks          []byte
	starts, offsets []uint64
	grams           sieveWriter
}

func (v *vocabularyWriter) add(key string, postings []byte, meter *query.Meter) {
	if v.keys%chunkKeys == 0 {
		v.grams.start(len(v.starts), 0, gramZoneBits)
		v.starts, v.offsets = append(v.starts, sortKey(key)), append(v.offsets, uint64(len(v.chunks)))
		v.chunks, v.previous = codec.AppendInt(intern.Grow(v.chunks, chunkKeys*maxKeyBytes), v.out.Offset()), v.previous[:0]
	}
	shared := sharedBytes(intern.String(v.previous), key)
	addGrams(&v.grams, key, shared)
	v.chunks = codec.AppendInt(codec.AppendInt(v.chunks, shared), len(key)-shared)
	v.chunks = codec.AppendInt(append(v.chunks, key[shared:]...), len(postings))
	v.out.Write(postings)
	v.previous = append(v.previous[:0], key...)
	v.keys++
	meter.Spend(len(key))
}

func (v *vocabularyWriter) finish() Vocabulary {
	v.offsets = append(v.offsets, uint64(len(v.chunks)))
	base := uint64(v.out.Write(v.chunks))
	for i := range v.offsets {
		v.offsets[i] += base
	}
	grams := v.grams.finish(v.out, len(v.starts))
	return Vocabulary{Starts: packed.Write(v.out, v.starts), Offsets: packed.Write(v.out, v.offsets), Grams: grams}
}

func sharedBytes(a, b string) int {
	n := 0
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}
