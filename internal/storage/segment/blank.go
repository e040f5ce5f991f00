package segment

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
)

// Blanked returns a batch with its deleted lines erased. That is b itself if it has none with text.
func Blanked(b *line.Batch, set deletion.Set) (*line.Batch, error) {
	if !set.MayErase(b) {
		return b, nil
	}
	erased, err := Erase(b, set)
	return erased.Batch, err
}

// Erased is a batch whose deleted lines have no text.
type Erased struct {
	Batch *line.Batch
	// Deleted is how many such lines it has, and Changed how many of them had text until now.
	Deleted, Changed int
}

// Erase is Blanked for a caller that needs the counts, and so has to decode more batches.
func Erase(b *line.Batch, set deletion.Set) (Erased, error) {
	erased := Erased{Batch: b}
	if !set.MayHaveErased(b) {
		return erased, nil
	}
	records, err := DecodeBatch(b.Payload)
	if err != nil {
		return erased, err
	}
	var changed int
	erased.Deleted, changed, erased.Changed, err = set.Blank(b, records)
	if changed > 0 {
		erased.Batch = new(*b)
		erased.Batch.Payload = EncodeBatch(records)
	}
	return erased, err
}

// IsIntact reports whether a batch that Blanked has given has all its lines.
func IsIntact(b *line.Batch, set deletion.Set) bool {
	records, err := DecodeBatch(b.Payload)
	return err == nil && !set.Removes(b) && !slices.ContainsFunc(records, func(r line.Record) bool { return deletion.IsBlank(&r) })
}
