package block

import (
	"fmt"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/segment/codec"
)

const payloadVersion = 1

// Payload encodes a block that Build or Extract made.
//
//	| version | head | size of rows | rows | planes, as in memory | checksum |
func (b *Block) Payload() []byte {
	planes := (*b.pages[0].data.Load())[:b.pages[0].size]
	out := make([]byte, 0, 128+len(planes)+6*b.Lines+len(b.Patterns.text)/2+3*len(b.columns)+6*len(b.Parts))
	out = b.appendHead(append(out, payloadVersion), &b.Patterns, make([]uint16, len(b.Parts)), 1, codec.Quick)
	rows := b.appendRows(make([]byte, 0, 16+7*b.Lines), codec.Quick)
	out = append(codec.AppendInt(out, len(rows)), rows...)
	return codec.Seal(append(out, planes...), 0)
}

// FromPayload decodes and checks a batch's payload. It keeps nothing of batch.
func FromPayload(batch *line.Batch) (*Block, error) {
	section, err := codec.Unseal(batch.Payload)
	if err != nil {
		return nil, fmt.Errorf("batch payload: %w", err)
	}
	r := codec.NewReader(section)
	if version := r.Byte(); version != payloadVersion {
		return nil, fmt.Errorf("batch payload has version %d, and this release reads only %d", version, payloadVersion)
	}
	b, stubs, err := readHead(&r)
	if err != nil {
		return nil, err
	}
	if stubs || len(b.Spans) != 2 || len(b.pages) != 1 {
		return nil, codec.Corrupt("batch payload")
	}
	rows, planes := r.Bytes(r.Count()), r.Bytes(b.pages[0].size)
	if err := r.Close("batch payload"); err != nil {
		return nil, err
	}
	b.setData(planes)
	for i := range b.Parts {
		if cells := b.cellsIn(&b.Parts[i], planes); !b.validChoices(&b.Parts[i], &cells) {
			return nil, codec.Corrupt("batch payload")
		}
	}
	header := *batch
	header.Payload = nil
	b.setHeaders([]line.Batch{header})
	return b, b.decodeRows(rows)
}

func (b *Block) setHeaders(headers []line.Batch) {
	b.Headers, b.MaxArrival = headers, headers[0].Arrival
	for i := range headers {
		if b.MaxArrival = max(b.MaxArrival, headers[i].Arrival); headers[i].Diverted {
			b.Diverted++
		}
	}
	b.finish()
}
