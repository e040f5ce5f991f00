package line

import (
	"encoding/binary"
	"iter"

	"github.com/shardlight/shardlight/internal/base/scan"
)

// The fields that mark a record as less than its whole line.
const (
	PartField  = "line_part"  // "2/5" on the second of five parts of a long line
	PieceField = "line_piece" // numbers the pieces of a line that was too long to be read whole
	CutField   = "line_cut"   // the line's start or end never came
)

// Unlisted says that a line may have fields which its record lacks, and holds those of them that are known.
// The zero value knows none, which suits a line whose labels have yet to be found. It shares no memory with the line.
type Unlisted struct {
	// packed has each name and each value after its length. A slice of Fields could take eight times the line's size.
	packed []byte
}

// A value past maxUnlistedValue stays unknown, as do the fields past maxUnlistedBytes.
const maxUnlistedValue, maxUnlistedBytes = 64 << 10, 4 << 20

// Add makes a field known.
func (u *Unlisted) Add(f Field) {
	if len(f.Value) > maxUnlistedValue || len(u.packed)+len(f.Name)+len(f.Value) > maxUnlistedBytes {
		return
	}
	for _, text := range [...]string{f.Name, f.Value} {
		u.packed = append(binary.AppendUvarint(u.packed, uint64(len(text))), text...)
	}
}

// Fields yields the known fields. A name may repeat, or be one that the record has too. u may be nil.
func (u *Unlisted) Fields() iter.Seq[Field] {
	return func(yield func(Field) bool) {
		for at := 0; at < u.Size(); {
			var texts [2]string
			for i := range texts {
				length, width := binary.Uvarint(u.packed[at:])
				at += width + int(length)
				texts[i] = scan.String(u.packed[at-int(length) : at])
			}
			if !yield(Field{Name: texts[0], Value: texts[1]}) {
				return
			}
		}
	}
}

// Size is the memory that the fields take. u may be nil.
func (u *Unlisted) Size() int {
	if u == nil {
		return 0
	}
	return len(u.packed)
}
