package segment

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/payload"
	v1 "github.com/shardlight/shardlight/internal/storage/segment/v1"
)

// EncodeBatch returns the payload of a line.Batch, and keeps nothing of records.
func EncodeBatch(records []line.Record) []byte { return payload.Encode(records) }

// DecodeBatch is the inverse of EncodeBatch. It also reads the payloads of earlier releases.
func DecodeBatch(encoded []byte) ([]line.Record, error) {
	if isOld(encoded) {
		return v1.DecodePayload(encoded)
	}
	batch, err := new(payload.Decoder).Decode(encoded)
	if err != nil {
		return nil, err
	}
	return batch.Records(), nil
}

func isOld(encoded []byte) bool { return len(encoded) > 0 && encoded[0] == v1.Version }
