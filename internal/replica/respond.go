package replica

import (
	"slices"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/msg"
)

// Serve answers a peer's request, by calling reply once. Urgent
// is as the peer sent it.
func (r *Replica) Serve(request msg.Peer, urgent bool, reply func(msg.Message)) {
	r.begin()
	defer r.advance()
	q := inquiry{r: r, route: *request.Header(), queue: Bulk, reply: reply}
	if urgent {
		q.queue = Urgent
	}
	switch {
	case r.stopped:
		q.rebuff(msg.ReasonStopping)
	case r.serving >= maxServing:
		q.rebuff(msg.ReasonBusy)
	default:
		switch m := request.(type) {
		case *msg.Barrier:
			r.serveBarrier(q, m)
		case *msg.Pull:
			r.servePull(q, m)
		case *msg.Fetch:
			r.serveFetch(q, m)
		case *msg.FetchPart:
			r.servePart(q, m)
		}
	}
}

// inquiry is a peer's request that has yet to be answered.
type inquiry struct {
	r     *Replica
	route msg.Route
	queue Queue
	reply func(msg.Message)
}

func (q inquiry) rebuff(why msg.Reason) {
	m := &msg.Rebuff{Route: q.route, Reason: why}
	if why == msg.ReasonEpoch {
		m.Config = q.r.config
	}
	q.reply(m)
}

// read answers with what work makes, unless the log was damaged meanwhile.
func (q inquiry) read(work func() (msg.Message, error)) {
	r, incarnation := q.r, q.r.chain.last()
	var m msg.Message
	var err error
	r.serving++
	r.run(q.queue, func() { m, err = work() }, func() {
		r.serving--
		if err != nil || incarnation != r.chain.last() {
			q.rebuff(msg.ReasonDisk)
		} else {
			q.reply(m)
		}
	})
}

func (r *Replica) serveBarrier(q inquiry, m *msg.Barrier) {
	if !r.inEpoch(m.Epoch, m.Members) {
		q.rebuff(msg.ReasonEpoch)
		return
	}
	r.learn(m.Known)
	if refusal := r.refusal(); refusal != 0 {
		q.rebuff(refusal)
	} else if r.superseded(m.Asker, m.Known) {
		q.rebuff(msg.ReasonSuperseded)
	} else if r.vouched() > r.chain.resume(m.Cursor)+maxListed {
		q.rebuff(msg.ReasonBehind)
	} else {
		r.list(q, m.Cursor, 0, false)
	}
}

// servePull stores the asker's epoch and incarnation, and only then lists. From
// that moment this replica confirms nothing in an earlier epoch, and nothing
// that would pair with a confirmation from the asker's earlier runs.
func (r *Replica) servePull(q inquiry, m *msg.Pull) {
	if m.Config.Epoch > r.config.Epoch {
		r.adopt(m.Config)
	}
	if !r.inEpoch(m.Config.Epoch, m.Config.Members) {
		q.rebuff(msg.ReasonEpoch)
		return
	}
	knew := r.known[m.Asker]
	r.learn(m.Known)
	if p := r.peer(m.Asker); p != nil && p.failures > 0 {
		p.pullAt = r.now // it is back
	}
	r.serving++
	var finish func(stored bool)
	finish = func(stored bool) {
		if stored && !r.stored() {
			r.whenStored(finish) // something else changed meanwhile
			return
		}
		r.serving--
		switch {
		case !stored:
			q.rebuff(msg.ReasonDisk)
		case m.Config.Epoch != r.config.Epoch:
			q.rebuff(msg.ReasonEpoch)
		default:
			r.list(q, m.Cursor, knew, m.Rebuilding)
		}
	}
	r.whenStored(finish)
}

// list answers with the batches from cursor to the vouched end.
func (r *Replica) list(q inquiry, cursor msg.Cursor, knew msg.Incarnation, rebuilding bool) {
	end := r.vouched()
	after := min(r.chain.resume(cursor), end)
	m := &msg.Listing{
		Route: q.route, Known: r.incarnations(), Knew: knew, Proven: r.proven, Lost: r.lost,
		Through: msg.Cursor{Incarnation: r.chain.last(), Pos: end},
	}
	if rebuilding {
		for _, n := range r.config.Sources() {
			m.Cursors = append(m.Cursors, r.storedWhole[n])
		}
	} else if refs, ok := r.recent.between(after, end); ok {
		m.Refs = refs
		q.reply(m)
		return
	}
	q.read(func() (msg.Message, error) {
		limit := maxListed
		if rebuilding {
			if info, ok := r.log.SegmentAfter(after); ok && info.Last <= end {
				m.Segment, limit = msg.Segment(info), sampled
			}
		}
		entries, upTo, err := r.log.Refs(after, limit)
		for _, e := range entries {
			if e.Pos > end {
				break
			}
			m.Refs = append(m.Refs, e.BatchRef)
			if rebuilding && r.segmentFollows(e.Pos) {
				upTo = e.Pos // so that the next listing can offer it
				break
			}
		}
		m.Through.Pos = min(upTo, end)
		m.Left = uint64(end - m.Through.Pos)
		return m, err
	})
}

func (r *Replica) serveFetch(q inquiry, m *msg.Fetch) {
	if m.Incarnation != r.chain.last() || len(m.Refs) == 0 {
		q.rebuff(msg.ReasonUnproven)
		return
	}
	q.read(func() (msg.Message, error) {
		batches, err := r.log.Read(m.Refs, fetchBytes)
		bodies := &msg.Bodies{Route: q.route, Taken: len(batches)}
		bodies.Batches = slices.DeleteFunc(batches, func(b *line.Batch) bool { return b == nil })
		return bodies, err
	})
}
