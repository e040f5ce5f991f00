package backup

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/store"
)

const (
	barrierBudget = 5 * time.Second
	// sessionIdle is how long a snapshot waits for its next page to be asked for.
	// It keeps files on disk that merges and retention have done with.
	sessionIdle = 2 * time.Minute
	maxSessions = 64
	refsPerPage = 1024
)

// Replicas runs read barriers, as node.Node does.
type Replicas interface {
	Read(shard line.ShardID, searches []*msg.Ask, budget time.Duration, done func(*store.Store, replica.Verdict))
}

// Source is a node's side of a backup. It is a wire.Handler, which passes on
// every message but msg.Export.
type Source struct {
	wire.Handler
	replicas Replicas
	contacts *Contacts
	tasks    sync.WaitGroup
	// reading lets one page be read at a time, so a backup takes at most one
	// core from searches.
	reading sync.Mutex

	mu       sync.Mutex
	sessions map[uint64]*session // those not in use
}

type session struct {
	snapshot *store.Snapshot
	expiry   *time.Timer
}

// NewSource returns a source, which the caller must Close after its last Handle.
func NewSource(replicas Replicas, contacts *Contacts, next wire.Handler) *Source {
	return &Source{Handler: next, replicas: replicas, contacts: contacts, sessions: map[uint64]*session{}}
}

// Handle implements wire.Handler.
func (s *Source) Handle(c *wire.Conn, id uint64, m msg.Message) {
	request, ok := m.(*msg.Export)
	if !ok {
		s.Handler.Handle(c, id, m)
		return
	}
	s.tasks.Go(func() {
		reply, err := s.export(request)
		if err != nil {
			_ = c.Send(id, &msg.Error{Text: err.Error()}) // the gateway gives up in any case
			return
		}
		_ = c.Send(id, reply)
	})
}

// Close releases every snapshot.
func (s *Source) Close() {
	s.tasks.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, each := range s.sessions {
		each.expiry.Stop()
		each.snapshot.Release()
	}
	clear(s.sessions)
}

func (s *Source) export(request *msg.Export) (*msg.Exported, error) {
	if request.SinceAgo != 0 {
		return &msg.Exported{Further: s.contacts.further(request.Shard, request.SinceAgo, time.Now().UnixNano())}, nil
	}
	snapshot, err := s.snapshot(request)
	if err != nil {
		return nil, err
	}
	if request.CountBefore != 0 {
		defer snapshot.Release()
		lines, all, err := snapshot.LinesBefore(request.Dataset, request.CountBefore)
		cold, estimated := snapshot.ColdLinesBefore(request.Dataset, request.CountBefore)
		return &msg.Exported{Lines: lines, Done: all, Estimated: estimated, ColdLines: cold}, err
	}
	s.reading.Lock()
	reply, err := ReadPage(snapshot, request.After, request.Since)
	s.reading.Unlock()
	if err != nil || reply.Done {
		snapshot.Release()
		return reply, err
	}
	reply.Session = s.park(snapshot)
	return reply, nil
}

func (s *Source) snapshot(request *msg.Export) (snapshot *store.Snapshot, err error) {
	if request.Session != 0 {
		snapshot = s.take(request.Session)
		if snapshot == nil {
			return nil, errors.New("the snapshot has gone")
		}
		return snapshot, nil
	}
	s.mu.Lock()
	full := len(s.sessions) >= maxSessions
	s.mu.Unlock()
	if full && request.CountBefore == 0 {
		return nil, errBusy
	}
	done := make(chan struct{})
	s.replicas.Read(request.Shard, nil, barrierBudget, func(st *store.Store, verdict replica.Verdict) {
		defer close(done)
		if verdict.Refusal != 0 {
			err = errors.New(verdict.Refusal.String())
			return
		}
		if request.GrowthStep != 0 && verdict.Fence.Step > request.GrowthStep {
			err = errors.New("the cluster has been adding shards since the backup began")
			return
		}
		if st.Deleted().Count() < verdict.Deletions {
			err = errors.New("the node has yet to learn which lines were deleted")
			return
		}
		snapshot, err = st.Snapshot()
	})
	<-done
	return snapshot, err
}

// park keeps a snapshot until the next page is asked for.
func (s *Source) park(snapshot *store.Snapshot) uint64 {
	id := rand.Uint64() | 1
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sessions[id] = &session{snapshot, time.AfterFunc(sessionIdle, func() {
		if idle := s.take(id); idle != nil {
			idle.Release()
		}
	})}
	return id
}

func (s *Source) take(id uint64) *store.Snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	parked := s.sessions[id]
	if parked == nil {
		return nil
	}
	delete(s.sessions, id)
	parked.expiry.Stop()
	return parked.snapshot
}

// ReadPage returns the next batches past after that arrived from since on.
func ReadPage(snapshot *store.Snapshot, after line.Pos, since int64) (*msg.Exported, error) {
	// A delete has removed the default dataset's expired batches. Another dataset may itself have been removed.
	horizons := snapshot.Store().Horizons()
	gone := func(b *line.Batch) bool {
		horizon := horizons.Of(b.Dataset)
		return snapshot.Deleted().Removes(b) || horizon > 0 && b.Arrival < horizon
	}
	hasCold := snapshot.HasCold(math.MinInt64)
	if hasCold && after >= snapshot.End() {
		batches, upTo, err := snapshot.ColdBatches(after, since, pageBytes)
		if err != nil {
			return nil, err
		}
		reply := &msg.Exported{UpTo: upTo, Done: upTo == 0, Batches: slices.DeleteFunc(batches, gone)}
		return reply, blankDeleted(reply, snapshot.Deleted())
	}
	entries, upTo, err := snapshot.Refs(snapshot.SkipOlder(after, since), refsPerPage)
	if err != nil {
		return nil, err
	}
	var refs []line.BatchRef
	var positions []line.Pos
	for _, e := range entries {
		if e.Arrival >= since && !gone(&e.Batch) && !e.Masked {
			refs, positions = append(refs, e.BatchRef), append(positions, e.Pos)
		}
	}
	batches, err := snapshot.Read(refs, pageBytes)
	if err != nil {
		return nil, err
	}
	for _, b := range batches {
		if b == nil {
			return nil, errors.New("a listed batch could not be read")
		}
	}
	if len(batches) < len(refs) {
		upTo = positions[len(batches)-1]
	}
	reply := &msg.Exported{UpTo: upTo, Done: upTo == snapshot.End() && !hasCold, Batches: batches}
	return reply, blankDeleted(reply, snapshot.Unerased(upTo))
}
