// Package diverted decides which shard counts each diverted batch. It is a state machine, with no clock and no I/O.
//
// A batch that its home shard did not save in time was diverted to a stand-in. It may lie on the home too, which
// cannot know that. A merge drops the second copy of each line, but a count has no lines to compare. So every
// sum goes through a Ledger, which adds to the shards' requests and keeps their replies. The parts of
// the sum are those replies, and the batches that Apart yields. Once the ledger is settled:
//
//   - The parts never have a batch twice, so a partial sum is never too high.
//   - The parts have every batch of each shard that owes nothing.
//
// It takes these steps:
//
//  1. A stand-in counts each diverted batch apart. Unless the home's reply tells (see dated.go), the home
//     is asked again at once, and says from the snapshot of its new count whether it holds the batch.
//  2. The gateway's Memory keeps the batch. Later counts ask the home about it in their first round.
//  3. While no second copy has been seen, they also have the stand-in fold the batch in with its ordinary ones.
//     If a copy then turns up, that is a conflict, and the stand-in is asked again without folding.
//
// Say that shard 0 is the home of batches a and b, and that shard 1 stood in for both:
//
//	shard 0: 10 lines
//	shard 1: 20 lines, and apart from them a (3 lines) and b (4 lines)
//	shard 0, asked again: 10 lines, among them those of a
//
// The parts are 10, 20 and b's 4. If shard 0 does not answer again, then nobody knows whether its first 10
// include a or b. Its reply is dropped, and the parts are 20, 3 and 4, with shard 0 missing.
package diverted

import (
	"errors"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Time is a reading of the caller's monotonic clock.
type Time = time.Duration

// ShortList is the most batches that are listed in every request. Longer lists are sent only to a node that lacks them.
const ShortList = 16

// Config describes one count.
type Config struct {
	Map *shardmap.Map
	// Remotes are other clusters, numbered after the Shards. Each settles its own batches, so the ledger only keeps its reply.
	Shards, Remotes int
	// Request is read for its range and its aggregate.
	Request *msg.Count
	// Halfway is when half of the count's time will have gone.
	Halfway Time
}

// Ledger is one count's record of the shards' replies. It is for one goroutine at a time.
type Ledger struct {
	memory  *Memory
	halfway Time
	strays  shardmap.Strays
	shards  []shard
	// own is how many of shards are this cluster's.
	own int
	// known has the batches that earlier counts met, and apart those that stand-ins have counted apart for this one.
	known     *publication
	apart     map[line.BatchID]*apartBatch
	conflicts []conflict
	// volunteers is as in msg.Count.
	volunteers bool
	restarts   int
	settled    bool
	// concerned is the result of the Add in progress.
	concerned []line.ShardID
}

// shard is one shard's part in a count.
type shard struct {
	reply *msg.Counts // the latest
	// apart is from its first reply, or the first without folding. A batch that turns up only later was not saved when the count began.
	apart []msg.DivertedCounts
	// holds lists the newly met diverted batches whose home it is. It owes a verdict on them.
	holds []line.BatchRef
	// asked is its latest question, and answered that of reply.
	asked, answered question
	// lacksLists counts the replies in which a replica has said that it does.
	lacksLists int
	// awaited lasts from Ask to the reply, and excluded is set once no reply will come.
	awaited, excluded bool
	// mustUnfold is set by a conflict.
	mustUnfold bool
	// youngLists is set by sendYoungLists.
	youngLists bool
	// late says that some of its diverted batches had to be left out.
	late bool
	// overflowed says that it had too many to count apart, and gave no counts.
	overflowed bool
	// named is the batches that it then gave. omitted are those that it is told to leave out, after an earlier try.
	named   []msg.DivertedCounts
	omitted []line.BatchRef
}

// question is what differs between a shard's requests.
type question struct {
	holds, lackedLists int
	fold               bool
}

// apartBatch is what one count knows of a batch that a stand-in counted apart.
type apartBatch struct {
	home line.ShardID
	// index is the batch's place in its home's holds, or alreadyAsked.
	index int
	// reported is when a stand-in first gave its count.
	reported Time
	// counted is for the Apart in progress.
	counted bool
}

// alreadyAsked marks a batch that the gateway knew of, and that every reply of its home so accounts for.
const alreadyAsked = -1

// conflict is a copy, on the rival, of a batch that a stand-in was told to fold.
type conflict struct {
	standIn, rival line.ShardID
	found          Time
}

// Open begins a count, in which every shard owes a reply.
func (d *Memory) Open(c Config, now Time) *Ledger {
	l := &Ledger{memory: d, halfway: c.Halfway, strays: c.Map.StraysToCount(), shards: make([]shard, c.Shards+c.Remotes), own: c.Shards, apart: map[line.BatchID]*apartBatch{}}
	d.follow(c.Map, &l.strays, c.Request.From-c.Request.Compare)
	l.known = d.known(now)
	// The first round asks about the batches that other counts have just met. So while a shard is diverting,
	// only the first counts to meet a batch take a second round, and not all until it is published.
	for _, b := range d.unpublished() {
		if l.has(b.home) {
			l.shards[b.home].holds = append(l.shards[b.home].holds, b.ref)
		}
	}
	l.volunteers = mayVolunteer(c.Request)
	l.sendYoungLists(now)
	return l
}

// has reports whether the count asks a shard. A newer map may have more.
func (l *Ledger) has(id line.ShardID) bool { return int(id) < l.own }

// Reply returns the reply that stands for a shard, or nil if none does.
func (l *Ledger) Reply(id line.ShardID) *msg.Counts { return l.shards[id].reply }

// HasApart reports whether a shard has counted any batches apart.
func (l *Ledger) HasApart(id line.ShardID) bool { return len(l.shards[id].apart) > 0 }

// Owes reports whether a shard's reply is absent, or will not do. Once the count is settled, such a shard is missing.
func (l *Ledger) Owes(id line.ShardID) bool {
	s := &l.shards[id]
	unresolved := s.answered.holds < len(s.holds) || s.answered.fold && s.mustUnfold
	return s.reply == nil || s.late || unresolved && !l.settled
}

// Ask fixes the question of a shard's next round. It may be called again until that round has begun.
func (l *Ledger) Ask(id line.ShardID) {
	s := &l.shards[id]
	s.asked, s.awaited = question{holds: len(s.holds), fold: !s.mustUnfold, lackedLists: s.lacksLists}, !s.excluded
}

// AsksAgain reports whether a shard's question is not its first.
func (l *Ledger) AsksAgain(id line.ShardID) bool {
	s := &l.shards[id]
	return s.reply != nil || s.lacksLists > 0 || len(s.omitted) > 0
}

// Exclude notes that a shard will answer no more. A reply that it has given may still stand.
func (l *Ledger) Exclude(id line.ShardID) { l.shards[id].awaited, l.shards[id].excluded = false, true }

// Fill writes a shard's question into a request.
func (l *Ledger) Fill(id line.ShardID, r *msg.Count) {
	if !l.has(id) {
		r.Holds, r.Fold, r.Omit, r.Strays, r.Volunteer, r.Known = nil, false, nil, shardmap.Strays{}, false, msg.Diversions{}
		return
	}
	s := &l.shards[id]
	r.Holds, r.Fold, r.Omit = s.holds[:s.asked.holds], s.asked.fold, s.omitted
	r.Strays, r.Volunteer = l.strays, l.volunteers
	r.Strays.Shard = id
	lacked := s.asked.lackedLists
	if s.youngLists {
		lacked++
	}
	switch lists := l.known.of(id); {
	case lists.Listed() <= ShortList || lacked > 1:
		r.Known = *lists
	case lacked == 1:
		r.Known = l.known.freshOf(id)
	default:
		r.Known = lists.Named()
	}
}

// WholeLists returns the Known of a shard's request, with nothing left out.
func (l *Ledger) WholeLists(id line.ShardID) msg.Diversions { return *l.known.of(id) }

// Check refuses a reply that Add could not take.
func (l *Ledger) Check(id line.ShardID, m *msg.Counts) error {
	if !l.has(id) && len(m.Diverted)+len(m.HeldAway) > 0 {
		return errors.New("another cluster must settle its own diverted batches")
	}
	if !allBelow(m.Held, l.shards[id].asked.holds) || !allBelow(m.HeldAway, len(l.known.of(id).Away)) {
		return errors.New("they name a batch that was not asked about")
	}
	return nil
}

func allBelow(indexes []int, length int) bool {
	return !slices.ContainsFunc(indexes, func(i int) bool { return i < 0 || i >= length })
}

// Add takes the checked reply to a shard's question. It returns the shards that may owe a reply because of it,
// with this shard last. Some may be listed twice. The list is valid until the next Add.
func (l *Ledger) Add(id line.ShardID, m *msg.Counts, now Time) (concerned []line.ShardID) {
	s := &l.shards[id]
	s.awaited, l.concerned = false, l.concerned[:0]
	switch m.Outcome {
	case msg.LacksLists:
		s.lacksLists++
	case msg.ManyDiverted:
		s.reply, s.apart, s.overflowed, s.named = nil, nil, true, m.Diverted
		l.memory.noteStoodIn(id, m.Diverted, now)
	default:
		first, unfolded := s.reply == nil, s.answered.fold && !s.asked.fold
		s.reply, s.answered = m, s.asked
		if first || unfolded {
			s.apart = m.Diverted
			l.noteApart(id, m.Diverted, now)
		}
		l.noteHeld(id, m, now)
		l.settleByDated(id)
	}
	l.concerned = append(l.concerned, id)
	return l.concerned
}

// noteApart takes a stand-in's batches. Each home that has yet to be asked about one then owes a verdict.
func (l *Ledger) noteApart(standIn line.ShardID, batches []msg.DivertedCounts, now Time) {
	if len(batches) == 0 {
		return
	}
	l.memory.noteStoodIn(standIn, batches, now)
	for i := range batches {
		d := &batches[i]
		l.noteCopy(d.Ref.ID, standIn, now)
		if l.apart[d.Ref.ID] != nil {
			continue
		}
		b := &apartBatch{home: d.Home, index: alreadyAsked, reported: now}
		l.apart[d.Ref.ID] = b
		if was, known := l.known.get(d.Ref.ID); (!known || was.home != d.Home) && l.has(d.Home) {
			home := &l.shards[d.Home]
			b.index = slices.Index(home.holds[:min(len(home.holds), maxUnpublished)], d.Ref)
			if b.index < 0 {
				b.index = len(home.holds)
				home.holds = append(home.holds, d.Ref)
			}
		}
	}
	for i := range batches {
		if home := batches[i].Home; l.has(home) {
			l.settleByDated(home)
			l.concerned = append(l.concerned, home)
		}
	}
}

// noteHeld takes a home's word on the batches that it holds.
func (l *Ledger) noteHeld(home line.ShardID, reply *msg.Counts, now Time) {
	away := l.known.of(home).Away
	l.memory.noteHeld(l.shards[home].holds, reply.Held)
	l.memory.noteHeld(away, reply.HeldAway)
	for _, i := range reply.HeldAway {
		l.noteCopy(away[i].ID, home, now)
	}
}

// noteCopy takes note that a shard holds a batch. Another that was told to fold the batch then owes a new reply.
func (l *Ledger) noteCopy(id line.BatchID, holder line.ShardID, now Time) {
	b, known := l.known.get(id)
	if !known || b.copied || b.standIn == holder || !l.has(b.standIn) {
		return
	}
	l.conflicts = append(l.conflicts, conflict{b.standIn, holder, now})
	l.shards[b.standIn].mustUnfold = true
	l.concerned = append(l.concerned, b.standIn)
}
