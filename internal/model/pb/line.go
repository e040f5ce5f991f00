package pb

import "github.com/shardlight/shardlight/internal/model/line"

// Key is a line's key.
func Key(c *Codec, num Number, k *line.Key) {
	var b [line.KeySize]byte
	k.AppendBytes(b[:0])
	Array(c, num, b[:])
	if c.decoding {
		*k = line.KeyFromBytes(b[:])
	}
}

// Ref is a reference to a batch.
func Ref(c *Codec, num Number, r *line.BatchRef) {
	Nested(c, num, func() { walkRef(c, r) })
}

// Refs is a list of references to batches.
func Refs(c *Codec, num Number, refs *[]line.BatchRef) { List(c, num, refs, walkRef) }

// Horizons is a list of datasets' horizons.
func Horizons(c *Codec, num Number, horizons *line.Horizons) {
	List(c, num, (*[]line.Horizon)(horizons), func(c *Codec, h *line.Horizon) {
		Uint(c, 1, &h.Dataset)
		Int(c, 2, &h.Arrival)
	})
}

// Batch is a whole batch. Decoded, its payload aliases the input.
func Batch(c *Codec, num Number, b *line.Batch) {
	Nested(c, num, func() { WalkBatch(c, b) })
}

// Batches is a list of whole batches.
func Batches(c *Codec, num Number, batches *[]*line.Batch) {
	List(c, num, batches, func(c *Codec, b **line.Batch) {
		if c.decoding {
			*b = new(line.Batch)
		}
		WalkBatch(c, *b)
	})
}

func walkRef(c *Codec, r *line.BatchRef) {
	Array(c, 1, r.ID[:])
	Int(c, 2, &r.MinTime)
}

// WalkBatch lists a batch's fields.
func WalkBatch(c *Codec, b *line.Batch) {
	walkRef(c, &b.BatchRef)
	Int(c, 3, &b.MaxTime)
	Uint(c, 4, &b.Lines)
	Int(c, 5, &b.Arrival)
	Bool(c, 6, &b.Diverted)
	Uint(c, 7, &b.Home)
	Bytes(c, 8, &b.Payload)
	Uint(c, 9, &b.Tag)
	Uint(c, 10, &b.Dataset)
}

// Boundary is a line.Boundary, or nil.
func Boundary(c *Codec, num Number, boundary **line.Boundary) {
	if !c.decoding && *boundary == nil {
		return
	}
	Nested(c, num, func() {
		if c.decoding {
			*boundary = new(line.Boundary)
		}
		b := *boundary
		Horizons(c, 1, &b.Before)
		String(c, 2, &b.Archive)
		Uint(c, 3, &b.Version)
		Horizons(c, 4, &b.Orphaned)
		List(c, 5, &b.Commits, func(c *Codec, commit *line.Commit) {
			Uint(c, 1, &commit.Node)
			Uint(c, 2, &commit.Version)
			Uint(c, 3, &commit.Nonce)
		})
		Uint(c, 6, &b.Era)
		Horizons(c, 7, &b.Waived)
	})
}
