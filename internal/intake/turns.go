package intake

import (
	"context"
	"io"
	"time"

	"github.com/shardlight/shardlight/internal/turn"
)

// About what a gateway's core spends on a request. Turns need only the order of size.
const (
	requestCost = 20 * time.Microsecond
	readCost    = time.Nanosecond     // a byte, to decrypt or to decompress it
	decodeCost  = 4 * time.Nanosecond // a byte, with encoding and sending
	// turnBytes is how much of a body is read in one turn.
	turnBytes = 64 << 10
)

// turnReader reads a body in turns. The first is free, so a small body waits
// only to be decoded.
type turnReader struct {
	io.Reader
	ctx     context.Context
	turns   *turn.Queue
	sender  string
	arrival time.Time
	read    int // in this turn
}

func (t *turnReader) Read(b []byte) (int, error) {
	if t.read >= turnBytes {
		if err := t.turns.Wait(t.ctx, t.sender, t.arrival, time.Duration(t.read)*readCost); err != nil {
			return 0, retry(err)
		}
		t.read = 0
	}
	n, err := t.Reader.Read(b)
	t.read += n
	return n, err
}
