package intake

import (
	"context"
	"io"
	"time"

	"github.com/shardlight/shardlight/internal/base/fair"
	"github.com/shardlight/shardlight/internal/base/gosched"
)

// About what a gateway's core spends on a request. Turns need only the order of size.
const (
	requestCost = 20 * time.Microsecond
	readCost    = time.Nanosecond     // a byte, to decrypt or to decompress it
	decodeCost  = 4 * time.Nanosecond // a byte, with encoding and sending
	// turnBytes is how much of a body is read in one turn.
	turnBytes = 64 << 10
	// smallRequestBytes holds a second of a quiet sender's lines, once decompressed.
	smallRequestBytes = 32 << 10
)

// flowOf names the share that a request of about that size draws on.
func flowOf(sender string, bytes int) fair.Flow {
	return fair.Flow{Caller: sender, Bulk: bytes > smallRequestBytes}
}

// flow is flowOf for a body that has not been read. One of unknown length counts as bulk.
func (u upload) flow() fair.Flow {
	switch {
	case u.length < 0:
		return flowOf(u.sender, typicalChunkedBytes)
	case u.encoding != "":
		return flowOf(u.sender, min(u.length, u.limit)*typicalRatio)
	}
	return flowOf(u.sender, u.length)
}

// turnReader reads a body in turns. The first is free, so a small body waits
// only to be decoded.
type turnReader struct {
	io.Reader
	ctx     context.Context
	pacer   *gosched.Pacer
	sender  fair.Flow
	arrival time.Time
	read    int // in this turn
}

func (t *turnReader) Read(b []byte) (int, error) {
	if t.read >= turnBytes {
		if err := t.pacer.Wait(t.ctx, t.sender, t.arrival, time.Duration(t.read)*readCost); err != nil {
			return 0, retry(err)
		}
		t.read = 0
	}
	n, err := t.Reader.Read(b)
	t.read += n
	return n, err
}
