package serve

import (
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// party is the requests that came in one packet, with leeway. Their replies leave in one too, unless some take much longer than the rest.
type party struct{ unanswered atomic.Int32 }

func formParty(arrived []*request) {
	var p *party
	for _, r := range arrived {
		if r.halfLeeway() > 0 {
			if p == nil {
				p = new(party)
			}
			r.party = p
			p.unanswered.Add(1)
		}
	}
}

// leave follows the holding of a final reply.
func (p *party) leave() {
	if p != nil {
		p.unanswered.Add(-1)
	}
}

// halfLeeway is how long the request may wait for a barrier to share, and then how long a reply may wait for a packet.
func (r *request) halfLeeway() time.Duration {
	if r.mayBeCostly() {
		return 0
	}
	return min(r.message.Asking().Leeway, msg.MaxLeeway) / 2
}

// flush sends what the request's connection holds, now or with the rest of its party.
func (r *request) flush() {
	if r.party != nil && r.party.unanswered.Load() > 0 {
		r.id.conn.FlushWithin(r.halfLeeway())
	} else {
		r.id.conn.FlushNow()
	}
}
