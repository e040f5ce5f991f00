package intake

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// documents writes the chunks of one request whose lines all have their sender's IDs.
type documents struct {
	writer   Writer
	doubtful *doubtfulWrites
	token    string
	taken    map[uint64]int
	// sent has each chunk that may be stored, by number.
	sent []sentChunk
}

// sentChunk is enough to make a write again from its chunk.
type sentChunk struct {
	request ingest.Request // of the whole chunk, with no records
	without []int
}

// write saves a chunk. Its documents that an earlier request may have stored are saved as that request's.
func (d *documents) write(ctx context.Context, request ingest.Request) error {
	if d.taken == nil {
		d.taken = map[uint64]int{}
	}
	held, earlier := d.doubtful.find(d.token, request.Records, d.taken)
	for _, w := range earlier {
		if err := w.finish(ctx, d.writer); err != nil {
			return err
		}
	}
	var err error
	if len(held) < len(request.Records) {
		err = d.writer.Write(ctx, without(request, held))
	}
	if _, unsent := errors.AsType[ingest.Unsent](err); !unsent {
		request.Records, request.Sizes = nil, nil
		d.sent = append(d.sent, sentChunk{request, held})
	}
	return err
}

var errEnough = errors.New("no further chunk was sent")

// refused keeps the writes that may be stored. Their records are gone, so it has the request decoded again.
func (d *documents) refused(decode func(sink func(normal.Chunk) error)) {
	if len(d.sent) == 0 {
		return
	}
	decode(func(chunk normal.Chunk) error {
		sent := d.sent[chunk.Number]
		sent.request.Records, sent.request.Sizes = chunk.Records, chunk.Sizes
		if len(sent.without) < len(chunk.Records) {
			d.doubtful.put(d.token, without(sent.request, sent.without))
		}
		if chunk.Number == len(d.sent)-1 {
			return errEnough
		}
		return nil
	})
}

// without returns a keyed request less the records at some rising indexes. Other records need other batch IDs.
func without(request ingest.Request, indexes []int) ingest.Request {
	if len(indexes) == 0 {
		return request
	}
	name := append([]byte("without "), request.Digest[:]...)
	var records []line.Record
	var sizes []int
	for i := range request.Records {
		if len(indexes) > 0 && indexes[0] == i {
			name, indexes = binary.BigEndian.AppendUint32(name, uint32(i)), indexes[1:]
		} else {
			records, sizes = append(records, request.Records[i]), append(sizes, request.Sizes[i])
		}
	}
	request.Records, request.Sizes, request.Digest = records, sizes, new(sha256.Sum256(name))
	return request
}
