package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A process that is put back with its memory may go far past a mark, or restart, before it is shown that mark.
// Only the log then has the tag to compare it with. So the replica reads that tag, and examines the marks
// again. Until it has, it confirms nothing, lists nothing, passes no read and ends no proof.
//
// A tag expires with its batch. So a mark also says when that batch arrived, and a position that has gone too soon held another.

const (
	// maxOldTags bounds the tags that are kept once they have been read. An idle gateway shows one mark again and again.
	maxOldTags = 4096
	// Past maxUnchecked lists, only those wait that need another tag.
	maxUnchecked = 256
)

// oldMarks are the replica's own marks of positions that are no longer recent.
type oldMarks struct {
	// oldTags are those that have been read. While a log is open, no position is used twice.
	oldTags   map[line.Pos]oldTag
	unchecked []uncheckedMarks
	// madeGood is a position since whose append every peer's log has been copied. That restored all that was lost before it.
	madeGood line.Pos
	// postponed are the peers' requests that wait for those.
	postponed []postponedRequest

	readingTags, tagsUnreadable bool
	readTagsAt                  time.Time
}

// oldTag is what the log has at a position.
type oldTag struct {
	tag  uint32
	gone bool
}

// uncheckedMarks is a list that is to be examined again, once the tag at pos is known.
type uncheckedMarks struct {
	marks shardmap.Marks
	role  markRole
	pos   line.Pos
}

// markRole says how a list of marks is examined.
type markRole uint8

const (
	looseMarks markRole = iota
	simultaneousMarks
	chargingMarks
)

type postponedRequest struct {
	peerRequest
	resume func()
}

// tagAt returns the tag of the batch at a position, if that is in memory.
func (r *Replica) tagAt(pos line.Pos) (at oldTag, known bool) {
	if tag := r.recent.stamp(pos).tag; tag != 0 {
		return oldTag{tag: tag}, true
	}
	at, known = r.oldTags[pos]
	return at, known
}

// heldFrom returns the arrival from which none of a dataset's batches has expired or is cold, or 0.
func (r *Replica) heldFrom(d shardmap.RoughDataset) int64 {
	from := max(d.Latest(line.Horizon{Arrival: r.log.Horizon()}), d.Latest(r.log.Horizons()...))
	if boundary := r.log.Boundary(); boundary != nil {
		return max(from, d.Latest(boundary.Before...))
	}
	return from
}

// diverged reports whether the log is known to have another batch in a mark's position, or the same one appended anew.
func (r *Replica) diverged(m shardmap.Mark) bool {
	at, _ := r.tagAt(m.Pos)
	if at.gone { // Only damage takes a batch before its time.
		return m.Arrived != 0 && r.heldFrom(m.Dataset) <= m.Arrived.Nanos() && msg.Incarnation(m.Incarnation) > r.damagedIn
	}
	return at.tag != 0 && m.Tag != 0 && at.tag != m.Tag
}

// mayHideLoss reports whether a peer's mark of this run has expired with its position, and has not been made good. The
// batch there may have been a late copy, behind others that last longer. A gateway's mark outlives all that it saved.
func (r *Replica) mayHideLoss(m shardmap.Mark) bool {
	own := m.Node == r.self && msg.Incarnation(m.Incarnation) == r.chain.last()
	return own && m.Tag != 0 && m.Saved == (shardmap.SavedBatch{}) && m.Pos > r.madeGood && r.oldTags[m.Pos].gone
}

// noteMadeGood is for a pull or a barrier that has reached the end of a peer's log.
func (r *Replica) noteMadeGood(t *transfer) {
	t.peer.copiedSince = max(t.peer.copiedSince, t.ownEnd)
	least := t.peer.copiedSince
	for _, p := range r.peers {
		least = min(least, p.copiedSince)
	}
	r.madeGood = max(r.madeGood, least)
}

// checkLater keeps a list if one of its marks can only be compared with the log.
func (r *Replica) checkLater(marks shardmap.Marks, role markRole) {
	for _, m := range marks {
		if m.Node != r.self || m.Tag == 0 || !r.config.Concerns(m) {
			continue
		}
		if _, known := r.tagAt(m.Pos); known || m.Pos > r.end {
			continue
		}
		waits := slices.ContainsFunc(r.unchecked, func(u uncheckedMarks) bool {
			return u.pos == m.Pos && (len(r.unchecked) >= maxUnchecked || u.role == role && slices.Equal(u.marks, marks))
		})
		if !waits {
			r.unchecked = append(r.unchecked, uncheckedMarks{slices.Clone(marks), role, m.Pos})
		}
	}
}

// checking reports whether the replica has been shown a mark that it may lack.
func (r *Replica) checking() bool { return len(r.unchecked) > 0 }

// cannotCheck reports whether that is going to last.
func (r *Replica) cannotCheck() bool {
	return r.checking() && (r.stopped || r.tagsUnreadable || r.damaged && r.syncFailed)
}

// postpone has a request served anew once the marks are checked.
func (q peerRequest) postpone(resume func()) {
	q.r.serving++
	q.r.postponed = append(q.r.postponed, postponedRequest{q, resume})
}

func (r *Replica) advanceOldMarks() {
	if !r.checking() || r.cannotCheck() {
		r.resumePostponed()
	}
	if r.checking() && !r.readingTags && !r.stopped && !r.damaged && r.due(r.readTagsAt) {
		r.readTags()
	}
}

func (r *Replica) resumePostponed() {
	postponed := r.postponed
	r.postponed, r.serving = nil, r.serving-len(postponed)
	for _, q := range postponed {
		if r.stopped || r.cannotCheck() {
			q.refuse(msg.ReasonDisk)
		} else {
			q.resume()
		}
	}
}

func (r *Replica) readTags() {
	tags := map[line.Pos]oldTag{}
	for _, u := range r.unchecked {
		tags[u.pos] = oldTag{gone: true}
	}
	var err error
	r.readingTags = true
	r.run(Urgent, func() { err = fillTags(r.log, tags) }, func() {
		r.readingTags, r.tagsUnreadable = false, err != nil && !r.damaged
		if err == nil {
			r.checkAgain(tags)
		} else if r.tagsUnreadable {
			r.readTagsAt = r.now.Add(diskRetry)
		}
		r.confirmDurable()
	})
}

// fillTags reads the tag at each of the map's positions. Jobs call it.
func fillTags(log Log, tags map[line.Pos]oldTag) error {
	for _, pos := range slices.Sorted(maps.Keys(tags)) {
		entries, _, err := log.Refs(pos-1, 1)
		if err != nil {
			return err
		}
		if len(entries) > 0 && entries[0].Pos == pos {
			tags[pos] = oldTag{tag: entries[0].Tag}
		}
	}
	return nil
}

// checkAgain examines the lists that waited. Those that need further tags go on waiting.
func (r *Replica) checkAgain(tags map[line.Pos]oldTag) {
	if r.oldTags == nil || len(r.oldTags) > maxOldTags {
		r.oldTags = map[line.Pos]oldTag{}
	}
	maps.Copy(r.oldTags, tags)
	unchecked := r.unchecked
	r.unchecked = nil
	for _, u := range unchecked {
		switch u.role {
		case looseMarks:
			r.takeMarks(u.marks)
		case simultaneousMarks:
			r.takeSavedMarks(u.marks)
		case chargingMarks:
			r.answerCharges(u.marks)
		}
	}
}
