package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	// A history has a milestone for each second in which the log or its cursors
	// moved, and keeps the last maxMilestones: about 100 KB.
	milestoneInterval = time.Second
	maxMilestones     = 600
	// The record keeps the last denseMilestones, so that they can age through runs that are short. It keeps
	// up to storedMilestones in all, and each of the others is at least twice as old as the one after it.
	denseMilestones, storedMilestones = 10, 14
	// maxHeld is enough cursors for two peers, each in four incarnations.
	maxHeld = 8
	// A listing tells of up to toldRuns earlier incarnations.
	toldRuns = 2
)

// milestones say how much of its peers' logs a log held as it grew. They begin when
// the replica is first proven, and again after a repair. The floor and a few of them outlast a restart.
type milestones struct {
	// floor is where the log ended then. Batches that were lost and fetched
	// again lie before it, at new positions.
	floor line.Pos
	// copied is how much of the log some other member has said that it holds.
	copied line.Pos
	list   []milestone // a LogMapping shares these, so none is ever changed
}

// milestone says that the log up to end has every batch of the prefixes in held.
type milestone struct {
	at   time.Time
	run  msg.Incarnation // the replica's own, then
	end  line.Pos
	held []msg.Cursor
}

// walk has the record's fields.
func (h *milestones) walk(c *pb.Codec) {
	pb.Uint(c, 26, &h.floor)
	list := &h.list
	if !c.Decoding() {
		list = new(h.thinned())
	}
	pb.Structs(c, 27, list)
}

// thinned returns the milestones that are stored.
func (h *milestones) thinned() (kept []milestone) {
	var due time.Duration
	for _, m := range slices.Backward(h.list) {
		if age := h.list[len(h.list)-1].at.Sub(m.at); len(kept) < denseMilestones || age >= due && len(kept) < storedMilestones {
			kept, due = append(kept, m), 2*age
		}
	}
	slices.Reverse(kept)
	return kept
}

// notAfter dates stored milestones no later than now, in case the clock has gone back.
func (h *milestones) notAfter(now time.Time) {
	for i := range h.list {
		h.list[i].at = now.Add(-max(now.Sub(h.list[i].at), 0))
	}
}

func (m *milestone) Walk(c *pb.Codec) {
	at := m.at.UnixMilli()
	pb.Int(c, 1, &at)
	if c.Decoding() {
		m.at = time.UnixMilli(at)
	}
	pb.Uint(c, 2, &m.end)
	pb.Structs(c, 3, &m.held)
	pb.Uint(c, 4, &m.run)
}

// milestone describes the log as it is now.
func (r *Replica) milestone() milestone {
	m := milestone{at: r.now, run: r.chain.last(), end: r.end}
	for _, node := range slices.Sorted(maps.Keys(r.whole)) {
		m.held = append(m.held, r.whole[node])
	}
	for _, p := range r.peers {
		m.held = append(m.held, p.earlier...)
	}
	if n := len(r.history.list); n > 0 {
		for _, old := range r.history.list[n-1].held {
			if len(m.held) < maxHeld && !old.Within(m.held) {
				m.held = append(m.held, old)
			}
		}
	}
	return m
}

// passMilestone adds to the history, if that is due.
func (r *Replica) passMilestone() {
	h := &r.history
	n := len(h.list)
	if !r.proven || r.lost || n > 0 && r.now.Sub(h.list[n-1].at) < milestoneInterval {
		return
	}
	m := r.milestone()
	if n == 0 {
		h.floor = m.end
	} else if last := h.list[n-1]; last.run == m.run && last.end == m.end && slices.Equal(last.held, m.held) {
		return
	}
	h.list = append(h.list[max(0, n+1-maxMilestones):], m)
}

// earlierRuns is as msg.Listing's Earlier. It goes back no further than the last repair, which moved batches.
func (r *Replica) earlierRuns(through line.Pos) (prefixes []msg.Cursor) {
	for _, run := range slices.Backward(r.chain[max(0, len(r.chain)-1-toldRuns) : len(r.chain)-1]) {
		if r.lost || run.incarnation < r.repaired || run.incarnation <= r.damagedIn {
			break
		}
		prefixes = append(prefixes, r.chain.prefix(run.incarnation, through))
	}
	return prefixes
}

// noteEarlierRuns takes a listing that is now in the log.
func (p *peer) noteEarlierRuns(m *msg.Listing) {
	if len(m.Earlier) > 0 {
		p.earlier = nil
	}
	for _, run := range m.Earlier {
		p.earlier = append(p.earlier, msg.Cursor{Incarnation: run.Incarnation, Pos: min(run.Pos, m.Through.Pos)})
	}
}

// prefix returns the part of an incarnation's log that lies in the present one up to a position.
func (c chain) prefix(of msg.Incarnation, through line.Pos) msg.Cursor {
	return msg.Cursor{Incarnation: of, Pos: c.resume(msg.Cursor{Incarnation: of, Pos: through})}
}

// notePeerHolds takes a peer's word that it holds the log up to a position.
func (r *Replica) notePeerHolds(peer shardmap.NodeID, through line.Pos) {
	if r.config.IsMember(peer) {
		r.history.copied = max(r.history.copied, through)
	}
}

// LogMapping relates a replica's log to its peers' logs, and to its own earlier
// self, for a reader that follows positions from one replica to another.
type LogMapping struct {
	chain   chain
	history milestones
	present milestone
	// Peers are prefixes of the peers' logs that this log holds.
	Peers []msg.Cursor
}

// LogMapping describes the replica that passed a barrier, and is empty after a
// refusal. Call it only inside Read's done, where it agrees with the snapshot.
func (v Verdict) LogMapping() LogMapping {
	if v.Refusal != 0 {
		return LogMapping{}
	}
	return v.LogMappingAlone()
}

// LogMappingAlone is LogMapping for a reader that needs no barrier, since it asks only what
// the log held in the past. It is empty unless the replica is a proven member.
func (v Verdict) LogMappingAlone() LogMapping {
	r := v.replica
	if r == nil || v.Refusal != 0 && (r.refusal() != 0 || r.lost) {
		return LogMapping{}
	}
	r.passMilestone()
	return LogMapping{chain: slices.Clone(r.chain), history: r.history, present: r.milestone(), Peers: slices.Collect(maps.Values(r.cursors))}
}

// Incarnation is the one that now writes the log, or 0 for an empty LogMapping.
func (p LogMapping) Incarnation() msg.Incarnation { return p.chain.last() }

// Resume returns the position up to which a cursor still describes this log.
// It is 0 for a cursor into another log.
func (p LogMapping) Resume(cursor msg.Cursor) line.Pos { return p.chain.resume(cursor) }

// Holding returns a position by which this log had every batch in a prefix of
// any replica's log. A log takes no batch twice, so none of them lies past it.
func (p LogMapping) Holding(prefix msg.Cursor) (pos line.Pos, known bool) {
	if p.chain.index(prefix.Incarnation) >= 0 {
		return max(prefix.Pos, p.history.floor), p.chain.resume(prefix) == prefix.Pos
	}
	for _, m := range p.history.list {
		if prefix.Within(m.held) {
			return m.end, true
		}
	}
	return p.present.end, prefix.Within(p.present.held)
}

// Held returns the prefixes that this log held at least age ago, with its own
// first, or nil if its history is too short. Unless age is 0, another member holds them too.
func (p LogMapping) Held(age time.Duration) []msg.Cursor {
	for _, m := range slices.Backward(p.history.list) {
		if p.present.at.Sub(m.at) < age || age > 0 && m.end > p.history.copied {
			continue
		}
		// Peers know best the incarnation of that time, so it comes first.
		var held []msg.Cursor
		if own := p.chain.prefix(m.run, m.end); own.Pos == m.end && m.run != p.chain.last() && p.chain.index(m.run) >= 0 {
			held = append(held, own)
		}
		for _, l := range slices.Backward(p.chain[max(0, len(p.chain)-maxHeld):]) {
			held = append(held, p.chain.prefix(l.incarnation, m.end))
		}
		return append(held, m.held...)
	}
	return nil
}
