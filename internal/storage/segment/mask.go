package segment

import (
	"cmp"
	"iter"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Mask is a set of batches for scans and counts to skip, by their positions in one log. Sealing and merging
// keep positions, so they leave a mask as it is. It is immutable, and nil is empty.
//
// It takes 16 bytes a batch. A change copies only the blocks that it touches, and the list of blocks.
type Mask struct {
	blocks []*maskBlock // ascending
	lines  int64
	// batches is the number of batches.
	batches int
	// rows is shared by all the masks that were derived from one.
	rows *maskRows
}

// MaskedBatch is a member of a Mask.
type MaskedBatch struct {
	Pos   line.Pos
	Lines uint32
}

// maskBlockSize is how many consecutive positions share a block.
const maskBlockSize = 256

// maskBlock is immutable, and never empty.
type maskBlock struct {
	number  line.Pos // a position divided by maskBlockSize
	batches []MaskedBatch
}

func findBlock(blocks []*maskBlock, pos line.Pos) (at int, found bool) {
	return slices.BinarySearchFunc(blocks, pos/maskBlockSize, func(b *maskBlock, number line.Pos) int { return cmp.Compare(b.number, number) })
}

func findBatch(batches []MaskedBatch, pos line.Pos) (at int, found bool) {
	return slices.BinarySearchFunc(batches, pos, func(b MaskedBatch, pos line.Pos) int { return cmp.Compare(b.Pos, pos) })
}

// With returns a mask that has these batches too.
func (m *Mask) With(batches ...MaskedBatch) *Mask {
	if len(batches) == 0 {
		return m
	}
	next := &Mask{rows: new(maskRows)}
	if m != nil {
		next = &Mask{slices.Clone(m.blocks), m.lines, m.batches, m.rows}
	}
	var own *maskBlock // the last block that was copied
	for _, b := range batches {
		if own == nil || own.number != b.Pos/maskBlockSize {
			own = next.copyBlock(b.Pos)
		}
		if at, found := findBatch(own.batches, b.Pos); !found {
			own.batches = slices.Insert(own.batches, at, b)
			next.lines += int64(b.Lines)
			next.batches++
		}
	}
	return next
}

// copyBlock gives a mask that is being built its own copy of a position's block.
func (m *Mask) copyBlock(pos line.Pos) *maskBlock {
	own := &maskBlock{number: pos / maskBlockSize}
	if at, found := findBlock(m.blocks, pos); found {
		own.batches, m.blocks[at] = slices.Clone(m.blocks[at].batches), own
	} else {
		m.blocks = slices.Insert(m.blocks, at, own)
	}
	return own
}

// Without returns a mask that lacks the positions from first to last.
func (m *Mask) Without(first, last line.Pos) *Mask {
	if !m.Any(first, last) {
		return m
	}
	next := &Mask{lines: m.lines, batches: m.batches, rows: m.rows}
	for b := range m.Between(first, last) {
		next.lines -= int64(b.Lines)
		next.batches--
	}
	if next.batches == 0 {
		return nil
	}
	dropped := func(b MaskedBatch) bool { return first <= b.Pos && b.Pos <= last }
	for _, block := range m.blocks {
		if first/maskBlockSize <= block.number && block.number <= last/maskBlockSize {
			block = &maskBlock{block.number, slices.DeleteFunc(slices.Clone(block.batches), dropped)}
		}
		if len(block.batches) > 0 {
			next.blocks = append(next.blocks, block)
		}
	}
	return next
}

// blocksOf returns the blocks that may have positions from first to last.
func (m *Mask) blocksOf(first, last line.Pos) []*maskBlock {
	if m == nil || first > last {
		return nil
	}
	from, _ := findBlock(m.blocks, first)
	to, found := findBlock(m.blocks, last)
	if found {
		to++
	}
	return m.blocks[from:to]
}

// Between yields the batches from first to last, in order.
func (m *Mask) Between(first, last line.Pos) iter.Seq[MaskedBatch] {
	return func(yield func(MaskedBatch) bool) {
		for _, block := range m.blocksOf(first, last) {
			from, _ := findBatch(block.batches, first)
			for _, b := range block.batches[from:] {
				if b.Pos > last || !yield(b) {
					return
				}
			}
		}
	}
}

// Any reports whether the mask has a position from first to last.
func (m *Mask) Any(first, last line.Pos) bool {
	for range m.Between(first, last) {
		return true
	}
	return false
}

// Has reports whether the mask has a position.
func (m *Mask) Has(pos line.Pos) bool { return m != nil && m.Any(pos, pos) }

// Size returns the number of batches, and of their lines.
func (m *Mask) Size() (batches int, lines int64) {
	if m == nil {
		return 0, 0
	}
	return m.batches, m.lines
}
