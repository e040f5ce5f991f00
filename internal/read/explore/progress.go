package explore

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	// rememberFor is how long the log being read must have held a batch, before
	// a tail may forget it. Replicas pull from each other at least twice as often.
	rememberFor = 8 * time.Second
	// uncertainFor is how long settled batches stay in doubt if no replica remembers their log.
	uncertainFor = 30 * time.Second
	// keepsUpWithin allows for the time between two polls, and for the whole seconds of caughtUp.
	keepsUpWithin = 2 * time.Second

	gapUnsure    = "the tail left out lines that it may have shown already, from another replica or shard"
	gapLoss      = "the shard accepted a loss, so lines that the tail had not reached may be gone"
	gapLateStart = "the shard could not be reached when the tail began"
	gapAway      = "the tail was behind by more than the retention, so lines may have expired before it reached them"
	gapResent    = "the tail left out lines that it may have shown already, before they expired"
)

// tagOf shortens a batch's ID to 49 bits, which take 7 bytes in a cursor. A new
// batch has under one chance in 10^10 of being taken for one that was shown.
func tagOf(id line.BatchID) uint64 { return xxh3.Hash(id[:]) >> 15 }

// jumpedTag is the tag under which a shard lists a batch that the tail jumped over there.
// It keeps that shard's other replicas from sending the batch, but a copy on another shard is still shown.
func jumpedTag(tag uint64) uint64 { return tag ^ 1 }

// progress is how far a tail has come. It has no I/O and no clock.
// Its times are the cluster's, in Unix milliseconds.
type progress struct {
	shards []shardProgress
	// began is when a shard first answered.
	began int64
	// early is how long before began any batch that was shown had arrived, by a slow clock or a slow write.
	early int64
	// begun lists the batches of which only the first parts have been passed. They are in no shard's shown.
	begun []msg.BegunBatch
	// datasets has the CRC-32 of the name of each dataset that the tail follows, after that of a slash and its reader's name.
	datasets []uint32
	// connection, unless 0, names the one whose seen knows of every batch that was shown.
	connection uint64
	// The rest is not part of the cursor.
	seen   seen
	strays shardmap.Strays
	// removals are the horizons at which datasets were removed.
	removals []int64
}

type shardProgress struct {
	bookmarks []msg.Cursor // none until the shard has first answered
	// shown lists the latest batches that were shown and have their home here,
	// wherever they were read, and those that were jumped over here, oldest first.
	shown []shownBatch
	// forgotten covers the batches dropped from shown, by log and kind.
	forgotten []msg.Forgotten
	// lossEpoch is that of the shard's latest loss when it last answered, or 0.
	lossEpoch shardmap.Epoch
	// caughtUp is a time, in whole seconds, such that the tail has passed what had arrived by then. It is 0 if unknown.
	caughtUp int64
	// held is the latest reply's Held. It is not part of the cursor.
	held []msg.Cursor
}

type shownBatch struct {
	tag  uint64
	time int64
	lead uint8 // as in msg.Forgotten
	// from is a prefix of a log that has it. It is zero for a diverted batch, which a retry
	// may bring to its home at any time. A batch that is settled and has no prefix cannot be sought anywhere.
	from    msg.Cursor
	settled bool
}

// extend makes room for shards that were added. A tail that has begun reads them from their first batch.
func (p *progress) extend(shards int, begun bool) {
	for len(p.shards) < shards {
		var added shardProgress
		if begun {
			added.bookmarks, added.caughtUp = []msg.Cursor{{}}, p.lastCaughtUp()
		}
		p.shards = append(p.shards, added)
	}
}

// lastCaughtUp returns the latest time up to which any shard has been followed.
func (p *progress) lastCaughtUp() (seconds int64) {
	for i := range p.shards {
		seconds = max(seconds, p.shards[i].caughtUp)
	}
	return seconds
}

// request fills in the shard's part of m.
func (p *progress) request(shard line.ShardID, m *msg.Tail) {
	s := &p.shards[shard]
	m.Bookmarks, m.Forgotten, m.Begun, m.Shown = s.bookmarks, m.Forgotten[:0], p.begun, m.Shown[:0]
	m.Began, m.Early = p.began, p.early
	for _, f := range s.forgotten {
		unplaced := wasShown(f) && f.In.Incarnation == 0
		if !f.Diverted && f.Kind != msg.ReadDiverted && !unplaced { // The others are for the gateway to judge.
			m.Forgotten = append(m.Forgotten, f)
		}
	}
	for _, b := range s.shown {
		m.Shown = append(m.Shown, b.tag)
	}
}

// advance takes a shard's reply to a round that began at now, and any inquiry into it. It returns the batches to
// show, the reason for a gap if there is one, and whether the shard has more.
func (p *progress) advance(shard line.ShardID, m *msg.Tailed, now int64, q *inquiry) (show []msg.TailedBatch, gap string, more bool) {
	s := &p.shards[shard]
	p.began = cmp.Or(p.began, now)
	lost := len(s.bookmarks) > 0 && m.Loss.Epoch > s.lossEpoch
	s.lossEpoch = max(s.lossEpoch, m.Loss.Epoch)
	if lost { // The replica went by positions that no longer hold, so it is asked again.
		s.unplace()
		return nil, gapLoss, true
	}
	gap = cmp.Or(m.Gap, s.catchUp(m, now, p.removals))
	s.bookmarks, s.held = m.Bookmarks, m.Held
	for _, passed := range m.Passed {
		passed.At = now
		s.forget(passed)
	}
	listed := listedTags{}
	for i, b := range m.Batches {
		home := &p.shards[p.homeOf(shard, &b)]
		shown := shownBatch{tag: tagOf(b.ID), time: b.Time, lead: uint8(bits.Len64(uint64(max(b.Time-b.Arrival, 0))))}
		switch {
		case m.Jumped: // Diverted or not, it is listed and placed as one of this shard's own.
			home, shown.tag, b.Diverted = s, jumpedTag(shown.tag), false
			if listed.of(s)[shown.tag] {
				continue
			}
		case !p.takePart(&b), p.lists(listed, shard, &b):
			continue
		case p.mayHaveExpired(shard, &b, b.HorizonIn(m.Horizon)):
			gap = gapResent // a log takes a batch again once it has expired
			continue
		case !q.isNew(&m.Batches[i]) && len(p.placesOf(shardReply{shard, m}, &b)) > 0:
			gap = gapUnsure
			continue
		case b.Rest != 0:
			if !p.seen.has(shown.tag) {
				show = append(show, b)
			}
			continue
		default:
			isNew := p.seen.add(shown.tag)
			if isNew {
				show = append(show, b)
			}
			if b.Arrival != 0 {
				p.early = max(p.early, p.began-b.Arrival)
			}
		}
		in := msg.Cursor{Incarnation: m.Bookmarks[0].Incarnation, Pos: b.Pos}
		if b.Diverted {
			s.forget(msg.Forgotten{In: in, Kind: msg.ReadDiverted, First: b.Time, Last: b.Time, At: now})
		} else {
			shown.from = in
		}
		home.shown = append(home.shown, shown)
		listed.of(home)[shown.tag] = true
	}
	if !m.More {
		s.settle(m.Settled)
		s.adopt(m.Held, now)
	}
	return show, gap, m.More
}

// catchUp notes how far a reply has brought the tail. It returns the reason for a gap if lines may have
// expired first, which leaves no hole in the log of a replica that never had them.
func (s *shardProgress) catchUp(m *msg.Tailed, now int64, removals []int64) (gap string) {
	horizon := m.Horizon.Arrival
	if passed := 1000 * s.caughtUp; passed != 0 && passed < horizon {
		// A removed dataset's lines are deleted, and a tail that keeps up has missed no others. Only its horizon can lie ahead.
		ofRemoval := horizon > now || slices.Contains(removals, horizon)
		if !ofRemoval || now-passed > keepsUpWithin.Milliseconds() {
			gap, s.caughtUp = gapAway, max(s.caughtUp, min(horizon, now)/1000)
		}
	}
	if m.More {
		now = min(now, m.Reached)
	}
	s.caughtUp = max(s.caughtUp, now/1000)
	return gap
}

// listedTags has the tags in shards' lists of shown batches, which small batches make too long to search for each.
type listedTags map[*shardProgress]map[uint64]bool

func (l listedTags) of(s *shardProgress) map[uint64]bool {
	if l[s] == nil {
		l[s] = make(map[uint64]bool, len(s.shown))
		for _, b := range s.shown {
			l[s][b.tag] = true
		}
	}
	return l[s]
}
