package text

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/lex"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// This file is the Sieve that tells which strings may have two words side by side.
// The postings of "not" and "the" meet in nearly every block, but "not the" is in few.
//
// A joint is the gap between two runs of ASCII letters and digits in folded text,
// with a little of each. It leaves out whatever would differ from one ID to the next.
//
//	text                left    gap    right
//	could not connect   uld     " "    not          up to three bytes of each
//	                    not     " "    con
//	took=512ms          ook     "="    5, 3 digits  the first digit, and how many lead
//	8f3a07 x9b          an ID   " "    an ID        three bytes with a digit among them

const (
	jointBytes = 3
	// Each joint sets jointProbes bits, and a zone takes no more strings once it has
	// set jointZoneBits. That is nine bits a joint, and lets one zone in 65 pass by chance.
	jointProbes   = 4
	jointZoneBits = sieveRows * 35 / 100
	// someID stands for either side of a joint. No letters or digits have this value.
	someID = 1
)

// letterBits has the bit that is set in each of three folded letters, and clear in a digit.
const letterBits = 0x404040

// leftOf returns the left side of a joint, from the last few bytes before text[end].
func leftOf(text []byte, end, size uint32) uint64 {
	size = min(size, jointBytes)
	side := loadPadded(text, end-size) & (1<<(8*size&63) - 1)
	if size == jointBytes && side&letterBits != letterBits {
		return someID
	}
	return side
}

// rightOf returns the right side of a joint.
func rightOf(text []byte, w lex.Word) uint64 {
	const eighthLetterBits = 0x4040404040404040
	head, size := loadPadded(text, w.Start), w.End-w.Start
	if head&0x40 == 0 {
		digits := min(uint32(bits.TrailingZeros64(head&eighthLetterBits)/8), size)
		return head&0xff | uint64(digits)<<8
	}
	mask := uint64(1)<<(8*min(size, jointBytes)&63) - 1
	if ^head&mask&letterBits != 0 {
		return someID
	}
	return head & mask
}

// maxLeadingDigits is the most digits that rightOf counts.
const maxLeadingDigits = 8

// loadPadded returns eight bytes of a lex.Scanner's text, which may run into its padding.
func loadPadded(text []byte, at uint32) uint64 { return binary.LittleEndian.Uint64(text[at:][:8]) }

// jointOf returns the hash of a joint. It has a row of the Sieve in each twelve of its high bits.
func jointOf(text []byte, left uint64, gapStart uint32, right lex.Word) uint64 {
	return hashJoint(text, left|rightOf(text, right)<<24, gapStart, right.Start)
}

func hashJoint(text []byte, sides uint64, gapStart, gapEnd uint32) uint64 {
	gap := uint64(text[gapStart]) | uint64(gapEnd-gapStart)<<8
	hash := (sides | gap<<48) * 0x9e3779b97f4a7c15
	return (hash ^ hash>>32) * 0x9e3779b97f4a7c15
}

func jointRow(joint uint64, probe int) uint32 { return uint32(joint>>(52-12*probe)) % sieveRows }

// addJoints sets the rows of some joints. Strings of one pattern come together, so most have them set already.
func (w *sieveWriter) addJoints(joints []uint64) {
	tile, bit := w.tile, byte(1)<<(w.place&7)
	for _, joint := range joints {
		if tile[jointRow(joint, 0)]&tile[jointRow(joint, 1)]&tile[jointRow(joint, 2)]&tile[jointRow(joint, 3)]&bit != 0 {
			continue
		}
		for probe := range jointProbes {
			w.set(jointRow(joint, probe))
		}
	}
}

// addJoints takes the words of a lex.Scanner's text.
func addJoints(w *sieveWriter, text []byte, words []lex.Word) {
	const atOnce = 64
	var joints [atOnce]uint64
	for len(words) > 1 {
		n := min(atOnce, len(words)-1)
		for i, right := range words[1 : n+1] {
			left := words[i]
			joints[i%atOnce] = hashJoint(text, leftOf(text, left.End, left.End-left.Start)|rightOf(text, right)<<24, left.End, right.Start)
		}
		w.addJoints(joints[:n])
		words = words[n:]
	}
}

// addJointsAfterEscapes adds the joints of short words that may start after a written-out escape, as "to" does in "%20to".
func addJointsAfterEscapes(w *sieveWriter, text []byte, words []lex.Word) {
	const maxEscapeBytes = len("012")
	for i := 1; i < len(words); i++ {
		left := words[i-1]
		size := left.End - left.Start
		if left.Start == 0 || int(size) >= maxEscapeBytes+jointBytes || !lex.StartsEscape(text[left.Start-1]) {
			continue
		}
		for kept := uint32(1); kept < min(size, jointBytes); kept++ {
			w.addJoints([]uint64{jointOf(text, leftOf(text, left.End, kept), left.End, words[i])})
		}
	}
}

// Joints is what the phrases of one leaf ask of the filter.
type Joints struct {
	rows []uint32
	// countsDigits says that a joint relies on a phrase's NoMoreDigits.
	countsDigits bool
}

// NewJoints returns the joints that every string with all of the phrases has.
func NewJoints(phrases []query.Term) Joints {
	// More would leave hardly fewer zones.
	const maxJoints = 4
	var j Joints
	var joints []uint64
	var s lex.Scanner
	for _, p := range phrases {
		s.Scan(p.Word + strings.Repeat("0", p.Digits))
		text, words := s.Folded, s.Words()
		for i := 1; i < len(words); i++ {
			left, right := words[i-1], words[i]
			size := left.End - left.Start
			knowsLeft := left.Start > 0 || size >= jointBytes || p.Starts
			knowsRight := int(right.End) < len(text) || p.Ends || settlesRight(text[right.Start:])
			if knowsLeft && (knowsRight || p.NoMoreDigits) {
				joints = append(joints, jointOf(text, leftOf(text, left.End, size), left.End, right))
				j.countsDigits = j.countsDigits || !knowsRight
			}
		}
	}
	slices.Sort(joints)
	joints = slices.Compact(joints)
	for _, joint := range joints[:min(len(joints), maxJoints)] {
		for probe := range jointProbes {
			j.rows = append(j.rows, jointRow(joint, probe))
		}
	}
	return j
}

// settlesRight reports whether all the words that start so make the same right side.
func settlesRight(start []byte) bool {
	if start[0] > '9' {
		return len(start) >= jointBytes
	}
	return len(start) >= maxLeadingDigits || slices.Max(start) > '9'
}

// stringsWith returns the strings that may have the joints.
func (c *Cursor) stringsWith(j *Joints, sets *rowset.Arena) rowset.Set {
	sieve, set := &c.store.Joints, sets.New(c.store.Len)
	for _, r := range sieve.thingsOf(c.file, sieve.zonesIn(c.file, j.rows...)) {
		if int(r.to) > c.store.Len {
			page.Fail(codec.Unreadable("the filter of joints"))
		}
		set.AddRange(int(r.from), int(r.to))
	}
	if j.countsDigits {
		c.AddTo(set, c.lookup(selectorsKey))
	}
	return set
}
