package text

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/idfilter"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/lex"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
)

// Vocabulary says where the index is. Its keys are sorted, in chunks of chunkKeys:
//
//	chunk     offset of its first postings, then its keys
//	key       bytes shared with the key before, size of the rest, the rest, 2 * size of its postings + (1 if they are divided)
//	postings  for each run of consecutive strings: 2 * gap + (1 if the run is longer than one),
//	          and for a longer run its length - 2
//
// All the numbers are varints. A gap counts from the end of the run before, or from 0. Divided postings are described with a setting.
type Vocabulary struct {
	// Starts has the sortKey of each chunk's first key. Offsets has each chunk's offset, and then the end.
	Starts, Offsets packed.Array
	Grams           BloomIndex
	// Contexts is false in version 2, which has no labels or divided postings. Its keys end with just the size of their postings.
	Contexts bool
	Colours  Colours
	// Places says that divided postings have settings and places. In version 3 they have only contexts.
	Places bool
}

const chunkKeys = 32

// Walk encodes or decodes the Vocabulary's description.
func (v *Vocabulary) Walk(c *pb.Codec) {
	pb.Struct(c, 1, &v.Starts)
	pb.Struct(c, 2, &v.Offsets)
	pb.Struct(c, 3, &v.Grams)
	pb.Bool(c, 4, &v.Contexts)
	pb.Uint(c, 9, &v.Colours)
	pb.Bool(c, 10, &v.Places)
}

// indexWriter gathers each key's postings.
type indexWriter struct {
	words wordIndex
	ids   idIndex
	room  [keptBytes + 4]byte

	// filter is told of the words that start after escapes.
	filter *idfilter.Builder
	// places says that words get settings and places, which runs gathers.
	places bool
	// mostSettings is how many there may be before words get none.
	mostSettings int
	runs         runWriter
	// keys wait to go to words. numbers has the string of each.
	keys    []wordKey
	numbers []uint32
}

// A word of over maxWordBytes is taken for an ID.
const maxWordBytes = 24

// batchKeys keeps the keys that wait within the processor's nearest caches.
const batchKeys = 512

func resized[T any](list []T, n int) []T { return slices.Grow(list, max(0, n-len(list)))[:n] }

// one compiles to no branch.
func one(set bool) uint32 {
	if set {
		return 1
	}
	return 0
}

// A word that has a digit is an ID from minIDBytes on.
const minIDBytes = 5

// oneIfID tells whether a word or a name, when it has no place, belongs in the idIndex and not in the wordIndex.
func oneIfID(size uint32, hasDigit bool) uint32 {
	return one(size > maxWordBytes) | one(hasDigit)&one(size >= minIDBytes)
}

func isID(word []byte) bool { return oneIfID(uint32(len(word)), hasDigit(intern.String(word))) == 1 }

// addWord lists a string under a folded word.
func (x *indexWriter) addWord(word []byte, number uint32) {
	if !isID(word) {
		x.addShort(word, number)
		return
	}
	x.addID(word, number)
}

// addPlain is addWord for a word whose class is known, and that has lex.Padding.
func (x *indexWriter) addPlain(word []byte, class lex.Class, number uint32) {
	switch {
	case oneIfID(uint32(len(word)), class&lex.Digit != 0) == 0:
		x.addKey(number).load(word, 0, uint32(len(word)))
	case class&lex.OtherLetter == 0 && len(word) <= maxKeyBytes:
		x.ids.addHex(word, number)
	default:
		x.addID(word, number)
	}
}

func (x *indexWriter) addID(word []byte, number uint32) {
	mark, rest := keyOf(word, &x.room)
	x.ids.add(mark, rest, number)
}

// addName lists a string under the key of a name.
func (x *indexWriter) addName(key []byte, number uint32) {
	if isID(key) {
		x.ids.add(nameMark, key[len(nameMark):], number)
	} else {
		x.addShort(key, number)
	}
}

// addShort lists a string under a word or a marked key, of up to maxKeyText bytes.
func (x *indexWriter) addShort(key []byte, number uint32) { *x.addKey(number) = keyOfWord(key) }

// addKey lists a string under the key that the caller then sets.
func (x *indexWriter) addKey(number uint32) *wordKey {
	if len(x.keys) == batchKeys {
		x.flush()
	}
	x.keys, x.numbers = append(x.keys, wordKey{}), append(x.numbers, number)
	return &x.keys[len(x.keys)-1]
}

// flush lists all that waits.
func (x *indexWriter) flush() {
	x.words.addAll(x.keys, x.numbers)
	x.words.addRuns(x.runs.keys, x.runs.ended)
	x.keys, x.numbers, x.runs.keys, x.runs.ended = x.keys[:0], x.numbers[:0], x.runs.keys[:0], x.runs.ended[:0]
}

// write merges the two kinds of key, and joins the two parts of a frequent ID.
func (x *indexWriter) write(out *page.Writer, meter *query.Meter) Vocabulary {
	x.runs.moveTo(x.runs.number + 2)
	x.flush()
	v, words := vocabularyWriter{out: out}, x.words.finish()
	addWord := func(asID []byte) {
		key := words.next()
		postings, isDivided := words.take(asID)
		v.add(key, postings, isDivided, meter)
	}
	x.ids.each(meter, func(key, postings []byte) {
		for len(words.order) > 0 && words.next() < intern.String(key) {
			addWord(nil)
		}
		if len(words.order) > 0 && words.next() == intern.String(key) {
			addWord(postings)
			return
		}
		v.add(intern.String(key), postings, false, meter)
	})
	for len(words.order) > 0 {
		addWord(nil)
	}
	vocabulary := v.finish()
	vocabulary.Places = x.places
	return vocabulary
}

// vocabularyWriter takes keys in order.
type vocabularyWriter struct {
	out             *page.Writer
	keys            int
	previous        []byte
	chunks          []byte
	starts, offsets []uint64
	grams           bloomWriter
}

func (v *vocabularyWriter) add(key string, postings []byte, isDivided bool, meter *query.Meter) {
	if v.keys%chunkKeys == 0 {
		v.grams.start(len(v.starts))
		v.starts, v.offsets = append(v.starts, sortKey(key)), append(v.offsets, uint64(len(v.chunks)))
		v.chunks, v.previous = codec.AppendInt(intern.Grow(v.chunks, chunkKeys*maxKeyBytes), v.out.Offset()), v.previous[:0]
	}
	size := 2 * len(postings)
	if isDivided {
		size++
	}
	var shared int
	v.chunks, shared = appendKey(v.chunks, intern.String(v.previous), key, size)
	addGrams(&v.grams, key, shared)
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
	return Vocabulary{Starts: packed.Write(v.out, v.starts), Offsets: packed.Write(v.out, v.offsets), Grams: grams, Contexts: true}
}

// appendKey appends a key of a chunk, and the number that follows it.
func appendKey(dst []byte, previous, key string, number int) (_ []byte, shared int) {
	shared = sharedBytes(previous, key)
	dst = codec.AppendInt(codec.AppendInt(dst, shared), len(key)-shared)
	return codec.AppendInt(append(dst, key[shared:]...), number), shared
}

func sharedBytes(a, b string) int {
	n := 0
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}
