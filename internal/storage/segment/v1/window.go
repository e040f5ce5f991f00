package v1

import "github.com/shardlight/shardlight/internal/storage/segment/codec"

// A block's planes have a byte for each line of a group, even where only one line differs
// from the rest. So a block of wide lines that takes a megabyte on disk can take gigabytes
// once decoded. It is therefore decoded a window at a time: some consecutive batches, whose
// lines are consecutive in each group. Nearly every block is one window.
const (
	windowBytes = 16 << 20
	// maxWindowBytes bounds a window of one batch. That has at most 2 MiB of text, and a cell of 8 bytes for each byte of it.
	maxWindowBytes = 64 << 20
)

// indexes is a range of a block's batches, or of a group's lines.
type indexes struct{ first, count int }

func (x indexes) has(index int) bool { return x.first <= index && index < x.first+x.count }

func (c *contents) placesOf(number int) []place {
	return c.places[c.batches[number].firstRow:][:c.batches[number].lines]
}

// windows divides the batches, so that the planes of each part take at most limit, or are of one batch.
func (c *contents) windows(limit int) (windows []indexes) {
	filled := 0
	for number := range c.batches {
		bytes := 0
		for _, at := range c.placesOf(number) {
			bytes += c.groups[at.group].lineBytes
		}
		if number == 0 || filled+bytes > limit {
			windows, filled = append(windows, indexes{first: number}), 0
		}
		windows[len(windows)-1].count++
		filled += bytes
	}
	return windows
}

// hold tells each group which of its lines are in a window.
func (c *contents) hold(w indexes) error {
	bytes := 0
	for number := w.first; w.has(number); number++ {
		for _, at := range c.placesOf(number) {
			g := &c.groups[at.group]
			if g.held.count == 0 {
				g.held.first = int(at.index)
			}
			g.held.count++
			bytes += g.lineBytes
		}
	}
	if bytes > maxWindowBytes {
		return codec.Unreadable("too many cells in a batch")
	}
	return nil
}
