package ship

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// outbox holds the requests that have been made and not yet acknowledged, one
// file each. The cluster knows a retry by its bytes, and the lines' own file
// may have been rotated away or truncated by then, so the bytes are kept.
//
//	0          8       12       16      32
//	| SLSHIPQ2 | lines | crc32c | nonce | body, as one Snappy block
//
// The nonce is random, and part of the request's key. So two machines with copies
// of one state share the keys of the requests that were copied, and no others.
type outbox struct {
	dir      string
	bytes    atomic.Int64 // of the requests not yet acknowledged
	changed  chan struct{}
	withheld withheld

	mu     sync.Mutex
	queue  []waiting     // requests that no sender has taken, oldest first
	queued chan struct{} // signalled while the queue is not empty
}

const (
	requestMagic       = "SLSHIPQ2"
	requestMagicV1     = "SLSHIPQ1" // it has no nonce
	nonceBytes         = 16
	requestHeaderBytes = 16
	requestName        = "%016d.request"
)

// waiting is a request in the queue.
type waiting struct {
	number uint64
	bytes  int64
	to     destination
}

func newOutbox(dir string) *outbox {
	return &outbox{dir: dir, changed: make(chan struct{}, 1), queued: make(chan struct{}, 1)}
}

// openOutboxes sorts a directory's requests by destination, so that none waits for another's quota. One
// numbered s.Next or higher was never committed, so never sent, and its lines will be read again.
func openOutboxes(dir string, s *state, run destination, committed bool) (own *outbox, others []*outbox, _ error) {
	own = newOutbox(dir)
	outboxes := map[destination]*outbox{run: own}
	var numbers []uint64
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, nil, err
	}
	for _, entry := range entries {
		var number uint64
		if _, err := fmt.Sscanf(entry.Name(), requestName, &number); err != nil {
			continue
		}
		if entry.Name() != fmt.Sprintf(requestName, number) { // the request's splits
			if missing(filename(own.path(number))) {
				_ = os.Remove(filepath.Join(dir, entry.Name())) // a leftover does no harm
			}
			continue
		}
		if !committed {
			return nil, nil, fmt.Errorf("%s has unsent requests but no state file. To start afresh, which sends every file again, delete the directory", dir)
		}
		info, err := entry.Info()
		if err == nil && number >= s.Next {
			err = os.Remove(own.path(number))
		} else if err == nil {
			to := s.destinationOf(number, run)
			if outboxes[to] == nil {
				outboxes[to] = newOutbox(dir)
				others = append(others, outboxes[to])
			}
			outboxes[to].release(waiting{number, info.Size(), to})
			numbers = append(numbers, number)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	s.Destinations = slices.DeleteFunc(s.Destinations, func(r requestRange) bool { return !slices.ContainsFunc(numbers, r.contains) })
	// No request may come back once its destination is forgotten, and the state that counts the last may never have been synced.
	return own, others, vfs.OS.SyncDir(dir)
}

func (o *outbox) path(number uint64) string {
	return filepath.Join(o.dir, fmt.Sprintf(requestName, number))
}

// write stores a request durably, and returns its size.
func (o *outbox) write(number uint64, lines int, body []byte) (int64, error) {
	header := binary.BigEndian.AppendUint32([]byte(requestMagic), uint32(lines))
	nonce := make([]byte, nonceBytes)
	_, _ = rand.Read(nonce) // it never fails
	header = append(binary.BigEndian.AppendUint32(header, requestChecksum(header, nonce, body)), nonce...)
	if err := writeSynced(o.path(number), header, body); err != nil {
		return 0, err
	}
	return int64(len(header) + len(body)), vfs.OS.SyncDir(o.dir)
}

func requestChecksum(parts ...[]byte) (sum uint32) {
	for _, part := range parts {
		sum = crc32.Update(sum, castagnoli, part)
	}
	return sum
}

// release lets a request be sent, once the state that counts it is durable.
func (o *outbox) release(r waiting) {
	o.bytes.Add(r.bytes)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.queue = append(o.queue, r)
	signal(o.queued)
}

// take waits for a request to send.
func (o *outbox) take(ctx context.Context) (r waiting, ok bool) {
	for !ok {
		select {
		case <-ctx.Done():
			return r, false
		case <-o.queued:
		}
		o.mu.Lock()
		ok = len(o.queue) > 0
		if ok {
			r, o.queue = o.queue[0], o.queue[1:]
		}
		if len(o.queue) > 0 {
			signal(o.queued)
		}
		o.mu.Unlock()
	}
	return r, true
}

// request is what a file of the outbox holds.
type request struct {
	lines       int
	nonce, body []byte
}

func (o *outbox) read(number uint64) (request, error) {
	data, err := os.ReadFile(o.path(number))
	if err != nil {
		return request{}, err
	}
	start := requestHeaderBytes
	if hasMagic(data, requestMagic) {
		start += nonceBytes
	}
	if len(data) < start || !hasMagic(data, requestMagic, requestMagicV1) ||
		binary.BigEndian.Uint32(data[12:]) != requestChecksum(data[:12], data[requestHeaderBytes:]) {
		return request{}, fmt.Errorf("%s is damaged, or was written by a later release. Deleting it loses its lines and lets the rest go on", o.path(number))
	}
	return request{int(binary.BigEndian.Uint32(data[8:])), data[requestHeaderBytes:start], data[start:]}, nil
}

// remove needs no sync: a request that comes back is sent again, and stored once.
func (o *outbox) remove(number uint64, split bool) error {
	if err := os.Remove(o.path(number)); err != nil || !split {
		return err
	}
	return o.removeSplits(number)
}

// done makes room, when this run has nothing more to do for a request.
func (o *outbox) done(r request) {
	o.bytes.Add(-int64(requestHeaderBytes + len(r.nonce) + len(r.body)))
	signal(o.changed)
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
