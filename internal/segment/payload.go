package segment

import (
	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/segment/block"
)

// EncodeBatch returns the payload of a line.Batch, and keeps nothing of records.
// It does all the work on their text, so that no replica has to repeat it.
// There may be at most 65,536 records.
func EncodeBatch(records []line.Record) []byte { return block.Build(records).Payload() }

// DecodeBatch is the inverse of EncodeBatch, but for the order of fields.
func DecodeBatch(payload []byte) ([]line.Record, error) {
	b, err := block.FromPayload(&line.Batch{Payload: payload})
	if err != nil {
		return nil, err
	}
	return (&block.View{Block: b}).Records(0)
}
