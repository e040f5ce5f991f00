package intake

import (
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/write/ingest"
)

// A generation of refusals closes at either limit. Two are kept, in about 3 MB.
// The Collector gives up on a request after five minutes.
const (
	refusedGeneration     = 8192
	refusedGenerationTime = 5 * time.Minute
)

// refusedWrites spares senders that have no key most of their repeated lines.
//
// A write that timed out is often stored all the same, and its sender then
// sends the same bytes again. So each refusal leaves one retryRecord, with which the
// next equal request is written as the same batches. That request may not be
// the retry, but then the retry finds no retryRecord: either way every request that
// is acknowledged has batches of its own.
type refusedWrites struct {
	mu          sync.Mutex
	generations [2]map[refusalKey][]retryRecord // the newer first
	count       int                             // of records put into the newer
	opened      time.Time
}

// refusalKey is what a request and its retry have in common.
type refusalKey struct {
	digest [32]byte
	token  string
}

// retryRecord holds an attempt for each chunk of a request.
type retryRecord = []*ingest.Attempt

func (r *refusedWrites) put(key refusalKey, t retryRecord) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.age()
	if r.generations[0] == nil {
		r.generations[0] = map[refusalKey][]retryRecord{}
	}
	r.generations[0][key] = append(r.generations[0][key], t)
	r.count++
}

// take returns nil if there is no retryRecord. Usually there is none for any
// request, and then it spares computing the digest.
func (r *refusedWrites) take(keyOf func() refusalKey) retryRecord {
	r.mu.Lock()
	r.age()
	none := len(r.generations[0])+len(r.generations[1]) == 0
	r.mu.Unlock()
	if none {
		return nil
	}
	key := keyOf()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, generation := range r.generations {
		if records := generation[key]; len(records) > 0 {
			generation[key] = records[1:]
			if len(records) == 1 {
				delete(generation, key)
			}
			return records[0]
		}
	}
	return nil
}

func (r *refusedWrites) age() {
	if age := time.Since(r.opened); r.count >= refusedGeneration || age > refusedGenerationTime {
		if age > 2*refusedGenerationTime {
			r.generations[0] = nil
		}
		r.generations[0], r.generations[1] = nil, r.generations[0]
		r.count, r.opened = 0, time.Now()
	}
}
