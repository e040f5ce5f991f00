package critpath

import (
	"time"

	"github.com/shardlight/shardlight/api"
)

// spread follows the shards' first answers, in the order in which the search takes them.
type spread struct {
	// heard counts the answers, of which the first nine tenths are early.
	heard, early int
	// half, most and last are the latest arrivals among a half of the shards, nine tenths, and all that answered.
	half, most, last Time
	// parts and cpu are sums over the early answers.
	parts Parts
	cpu   time.Duration
	// straggler is the answer that arrived last.
	straggler Round
}

// First notes the first answer of one of so many shards.
func (r *Recorder) First(a *Answer, shards int) {
	if r == nil {
		return
	}
	s, parts := &r.spread, a.divide(a.Arrived)
	if a.Arrived >= s.last {
		s.last, s.straggler = a.Arrived, Round{Shard: a.Shard, Node: a.Node, Relay: a.Relay, Parts: parts, CPU: a.NodeTimes.CPU}
	}
	if 2*s.heard < shards {
		s.half = s.last
	}
	if 10*s.heard < 9*shards {
		s.most = s.last
		s.early++
		s.cpu += a.NodeTimes.CPU
		for part, d := range parts {
			s.parts[part] += d
		}
	}
	s.heard++
}

// report is nil if no shard has answered.
func (s *spread) report(arrival Time) *api.Spread {
	if s.heard == 0 {
		return nil
	}
	mean, early := s.parts, time.Duration(s.early)
	for part := range mean {
		mean[part] /= early
	}
	return &api.Spread{
		HalfMS: Milliseconds(s.half - arrival), MostMS: Milliseconds(s.most - arrival), LastMS: Milliseconds(s.last - arrival),
		Parts: mean.list(), CPUMS: Milliseconds(s.cpu / early), Last: s.straggler.report(),
	}
}
