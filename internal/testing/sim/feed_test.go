package sim

import (
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// feed sends maps as real deltas. Like a controller's, it knows no version from before its election.
type feed struct {
	history shardmap.History
	first   uint64
	current *shardmap.Map
	streams map[*end]*mapStream
}

// mapStream is one connection's.
type mapStream struct {
	sent    uint64
	arrived *shardmap.Map
}

func newFeed(m *shardmap.Map) feed {
	f := feed{first: m.Version, streams: map[*end]*mapStream{}}
	f.advance(m)
	return f
}

func (f *feed) advance(m *shardmap.Map) {
	if f.current != nil && len(f.current.Unheard()) == 0 && len(m.Unheard()) > 0 {
		*f = newFeed(m) // A recovered map descends from none, so every member is sent all of it.
		return
	}
	f.current = m
	f.history.Advance(m)
}

// send returns what the member does when the current map's delta arrives.
func (f *feed) send(w *world, e *end, a *agent) (arrive func() *shardmap.Map) {
	s := f.streams[e]
	if s == nil {
		s = new(mapStream)
		f.streams[e] = s
		if a.has != nil && a.has.Version >= f.first {
			s.sent, s.arrived = a.has.Version, a.has
		}
	}
	want, data := f.current, pb.Append(nil, new(f.history.Since(s.sent)))
	s.sent = want.Version
	return func() *shardmap.Map {
		var delta shardmap.Delta
		var got *shardmap.Map
		err := pb.Decode(data, &delta)
		if err == nil {
			got, err = delta.Apply(s.arrived)
		}
		if err != nil || got.Sum() != want.Sum() {
			w.failf("the delta from map %d to %d gave another map: %v", delta.Base, want.Version, err)
			return want
		}
		s.arrived, a.has = got, got
		return want // It is equal, and the judges compare maps by their addresses.
	}
}
