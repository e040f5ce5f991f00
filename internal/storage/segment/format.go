package segment

import (
	"io"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/columnar"
)

// Format says which version of segment to write. Segments are copied between nodes, so a node writes only what every member reads.
type Format uint8

const (
	// Newest is the best that this release has.
	Newest Format = iota
	// Version3 is read by releases before 0.5.0 too. Its phrases are slower to find.
	Version3
)

// Write writes sources, which are in log order, as one segment. w should be buffered.
// pause, which may be nil, is called about every millisecond, and stops the work by returning an error.
func (f Format) Write(w io.Writer, pause query.Pause, sources ...Source) error {
	return f.write(w, pause, columnar.Options{}, sources)
}

// WriteHastily is Write for a segment that will be merged before it is searched much. With free text it is quicker to write, and slower to search for phrases.
func (f Format) WriteHastily(w io.Writer, pause query.Pause, sources ...Source) error {
	return f.write(w, pause, columnar.Options{Hasty: true}, sources)
}

// WriteWithGrams is Write, and adds an index of pieces of hexadecimal IDs, of about a quarter of their size. WriteDense drops that.
func (f Format) WriteWithGrams(w io.Writer, pause query.Pause, sources ...Source) error {
	return f.write(w, pause, columnar.Options{Grams: true}, sources)
}

// WriteWithIDs is Write, and returns the keys of the segment's IDs, in no order and with repeats.
func (f Format) WriteWithIDs(w io.Writer, pause query.Pause, sources ...Source) (keys []uint64, err error) {
	err = f.write(w, pause, columnar.Options{IDKeys: &keys}, sources)
	return keys, err
}

func (f Format) write(w io.Writer, pause query.Pause, options columnar.Options, sources []Source) error {
	tables, err := tablesOf(sources)
	if err != nil {
		return err
	}
	options.Version3 = f == Version3
	return columnar.Write(w, pause, options, tables...)
}

// Write is Newest.Write, for a segment that stays in this process.
func Write(w io.Writer, pause query.Pause, sources ...Source) error {
	return Newest.Write(w, pause, sources...)
}
