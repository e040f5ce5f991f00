package sum

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/admit"
	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A source answers a request, or returns nil to be missing from that pass.
type source func(*msg.Count) *msg.Counts

// fakeHost has all the memory that is asked for, and sources that are plain functions.
type fakeHost struct {
	sources []source
	// late makes work overdue as soon as a Host would look at the clock.
	late         bool
	work, memory int
	// passes counts the times that rounds were begun.
	passes int
}

func (h *fakeHost) newCall(t *testing.T) *Call {
	m := &shardmap.Map{ClusterVersion: shardmap.SupportedClusterVersion}
	gateway := NewGateway(Config{Map: func() *shardmap.Map { return m }, MemoryBytes: 320 << 20})
	return &Call{Host: h, Gateway: gateway, Context: t.Context(), Sources: len(h.sources), Budget: scatter.Budget{Arrival: fanout.Now(), Timeout: time.Hour}}
}

func (h *fakeHost) Admit(query.Encoded, int) error                         { return nil }
func (h *fakeHost) AdmittedBytes() int                                     { return 0 }
func (h *fakeHost) Take(bytes int) bool                                    { return h.Overdraw(bytes) }
func (h *fakeHost) Force(bytes int)                                        { h.memory += bytes }
func (h *fakeHost) IsCrowded() bool                                        { return false }
func (h *fakeHost) StopAt(scatter.Time)                                    {}
func (h *fakeHost) AskAside(fanout.Asker, critpath.Reason, []line.ShardID) {}

func (h *fakeHost) Overdraw(bytes int) bool {
	h.Force(bytes)
	return true
}

func (h *fakeHost) Overdue(work int) bool {
	h.work += work
	return h.late && h.work >= LookAfterWork
}

func (h *fakeHost) NewRounds() Rounds {
	h.passes++
	return &fakeRounds{sources: h.sources, excluded: map[line.ShardID]string{}}
}

// fakeRounds has one question answered in each Wait, in any order.
type fakeRounds struct {
	sources  []source
	parts    []fanout.Asker
	wanted   []fakeRound
	excluded map[line.ShardID]string
}

type fakeRound struct {
	part   int
	source line.ShardID
}

func (r *fakeRounds) Add(part fanout.Asker) int {
	r.parts = append(r.parts, part)
	return len(r.parts) - 1
}

func (r *fakeRounds) Want(part int, source line.ShardID) {
	if !r.Owes(part, source) && r.excluded[source] == "" {
		r.wanted = append(r.wanted, fakeRound{part, source})
	}
}

func (r *fakeRounds) Owes(part int, source line.ShardID) bool {
	return slices.Contains(r.wanted, fakeRound{part, source})
}

func (r *fakeRounds) Owed(part int) (owed int) {
	for _, round := range r.wanted {
		if round.part == part {
			owed++
		}
	}
	return owed
}

func (r *fakeRounds) Wait(scatter.Time) error {
	if len(r.wanted) == 0 {
		return nil
	}
	i := rand.IntN(len(r.wanted))
	part, id := r.parts[r.wanted[i].part], r.wanted[i].source
	r.wanted = slices.Delete(r.wanted, i, i+1)
	if reply := r.sources[id](part.Request(id).(*msg.Count)); reply == nil {
		r.Exclude("it is silent", id)
	} else if err := part.Reply(id, reply); err != nil {
		r.Exclude(err.Error(), id)
	}
	return nil
}

func (r *fakeRounds) Exclude(reason string, sources ...line.ShardID) {
	for _, id := range sources {
		r.excluded[id] = reason
		r.wanted = slices.DeleteFunc(r.wanted, func(round fakeRound) bool { return round.source == id })
		for _, part := range r.parts {
			part.Excluded(id)
		}
	}
}

func (r *fakeRounds) Unfinished(source line.ShardID) string     { return r.excluded[source] }
func (r *fakeRounds) IsOpen(int, line.ShardID) bool             { return false }
func (r *fakeRounds) Queue(chan<- struct{}, scatter.Time) error { return admit.ErrBusy }
func (r *fakeRounds) Received(line.ShardID, int, int)           {}
func (r *fakeRounds) ExcludeUnreachable()                       {}
func (r *fakeRounds) Refuse(error)                              {}
func (r *fakeRounds) Close()                                    {}
