package explore

import (
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
)

const (
	// A node keeps up to maxParkedMatches, each with a snapshot and one batch's lines.
	// Those that are under way are never pushed out, so that they finish and make room.
	maxParkedMatches = 32
	// parkFor is long enough for a reader to reconnect.
	parkFor = 30 * time.Second
)

var errMatchDropped = errors.New("no tail wants the match any more")

// slowMatch is the search of one batch by a query so costly that it may take many
// rounds. It runs only while a round advances it, and is parked in between.
type slowMatch struct {
	key slowKey
	// resume works until the next pause, and reports whether there is more to do.
	resume func() (struct{}, bool)
	stop   func()
	pauses int
	expiry *time.Timer

	// The result is parked too, since the reply that carries it may be lost.
	finished bool
	found    msg.TailedBatch
	err      error
}

// slowKey is all that the result of a slowMatch depends on. Only a tail that may read the batch asks for it.
type slowKey struct {
	store     *store.Store
	plan      query.Encoded
	batch     line.BatchRef
	from      uint32 // the index of the first line that is wanted
	deletions int
}

func newSlowMatch(key slowKey, plan *segment.Plan, shard line.ShardID, dataset string) *slowMatch {
	m := &slowMatch{key: key}
	m.resume, m.stop = iter.Pull(func(yield func(struct{}) bool) {
		m.err = m.run(shard, dataset, plan.Pausing(func() error {
			m.pauses++
			if !yield(struct{}{}) {
				return errMatchDropped
			}
			return nil
		}))
		m.finished = true
	})
	return m
}

// run takes a snapshot of its own, since it outlives the request's.
func (m *slowMatch) run(shard line.ShardID, dataset string, plan *segment.Plan) error {
	log, err := m.key.store.Snapshot()
	if err != nil {
		return err
	}
	defer log.Release()
	copies, err := log.Copies(m.key.batch)
	if err != nil {
		return err
	}
	if len(copies) == 0 {
		return errors.New("a batch was removed while it was being read")
	}
	var renderer serve.Renderer
	m.found.ID = m.key.batch.ID
	return log.MatchBatches(plan, copies[len(copies)-1:], func(_ line.Pos, index uint32, r *line.Record) bool {
		return index < m.key.from || appendMatch(&m.found, &renderer, shard, dataset, index, r)
	})
}

// parkedMatches holds a node's slow matches between rounds. The zero value is empty.
type parkedMatches struct {
	mu      sync.Mutex
	matches []*slowMatch
}

// take removes and returns the match with that key that has come furthest, or nil.
func (p *parkedMatches) take(key slowKey) (best *slowMatch) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, m := range p.matches {
		if m.key == key && (best == nil || m.pauses > best.pauses) {
			best = m
		}
	}
	if best != nil {
		p.remove(best)
	}
	return best
}

// put takes over a match.
func (p *parkedMatches) put(m *slowMatch) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.matches) == maxParkedMatches {
		oldest := slices.IndexFunc(p.matches, func(m *slowMatch) bool { return m.finished })
		if oldest < 0 {
			m.stop()
			return
		}
		p.remove(p.matches[oldest])
	}
	p.matches = append(p.matches, m)
	m.expiry = time.AfterFunc(parkFor, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if slices.Contains(p.matches, m) {
			p.remove(m)
			m.stop()
		}
	})
}

func (p *parkedMatches) remove(m *slowMatch) {
	m.expiry.Stop()
	p.matches = slices.DeleteFunc(p.matches, func(other *slowMatch) bool { return other == m })
}
