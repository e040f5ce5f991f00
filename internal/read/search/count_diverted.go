package search

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A diverted batch may lie on its home shard too, which cannot know that. A count has each once, in these steps:
//
//  1. A stand-in counts each diverted batch apart. Unless the home's reply tells (see diversions_dated.go), the gateway
//     at once asks the home again, which says from the snapshot of its new count whether it holds the batch.
//  2. The gateway remembers the batch. Later counts ask the home about it in their first round.
//  3. While no second copy has been seen, they also have the stand-in fold the batch in with its ordinary ones.
//     If a copy then turns up, that is a conflict, and the stand-in is asked again without folding.
//
// A stand-in with too much to count apart only names its batches, and the count starts over with those known.
// It is then told to omit those that their homes hold, and is missing if a home turns out not to count one.

// shortDiversions is the most batches that are listed in every request. Longer lists are sent only to a node that lacks them.
const shortDiversions = 16

// maxCountTries allows for learning the batches, then their copies, and a few that come meanwhile.
const maxCountTries = 4

const reasonManyDiverted = "the shard has too many values in diverted batches to count them in time: ask again, or narrow the time range"

// divertedBatch is what one count knows of a batch that a stand-in counted apart.
type divertedBatch struct {
	home line.ShardID
	// index is the batch's place in its home's holds, or alreadyAsked.
	index int
	// reported is when a stand-in first gave its count.
	reported scatter.Time
	// counted is for the tally in progress.
	counted bool
}

// alreadyAsked marks a batch that the gateway knew of, and that every reply of its home so accounts for.
const alreadyAsked = -1

// conflict is a copy, on the rival, of a batch that a stand-in was told to fold.
type conflict struct {
	standIn, rival line.ShardID
	found          scatter.Time
}

// diversionsFor returns what a shard's request says of the known batches.
func (n *counter) diversionsFor(shard line.ShardID) msg.Diversions {
	lacked := n.shards[shard].asked.lackedLists
	if n.shards[shard].youngLists {
		lacked++
	}
	switch lists := n.known.of(shard); {
	case lists.Listed() <= shortDiversions || lacked > 1:
		return *lists
	case lacked == 1:
		return n.known.freshOf(shard)
	default:
		return lists.Named()
	}
}

// listOnce leaves the lists of diverted batches in only the first of a request's counts.
func listOnce(parts []msg.Request) {
	var sent [16]byte
	for _, part := range parts {
		count, isCount := part.(*msg.Count)
		switch {
		case !isCount || count.Known.Listed() == 0:
		case count.Known.Digest == sent:
			count.Known = count.Known.Named()
		default:
			sent = count.Known.Digest
		}
	}
}

// askAboutUnpublished has the first round ask the homes about the batches that other counts have just met. So
// while a shard is diverting, only the first counts to meet a batch take a second round, and not all until it is published.
func (n *counter) askAboutUnpublished() {
	for _, b := range n.call.service.diversions.unpublished() {
		if int(b.home) < len(n.shards) {
			n.shards[b.home].holds = append(n.shards[b.home].holds, b.ref)
		}
	}
}

// noteDiverted takes a stand-in's batches, and at once asks each home that has yet to be asked about one.
func (n *counter) noteDiverted(standIn line.ShardID, batches []msg.DivertedCounts) {
	if len(batches) == 0 {
		return
	}
	now := fanout.Now()
	n.call.service.diversions.noteStoodIn(standIn, batches, now)
	for i := range batches {
		d := &batches[i]
		n.noteCopy(d.Ref.ID, standIn)
		if n.diverted[d.Ref.ID] != nil {
			continue
		}
		b := &divertedBatch{home: d.Home, index: alreadyAsked, reported: now}
		n.diverted[d.Ref.ID] = b
		if was, known := n.known.get(d.Ref.ID); (!known || was.home != d.Home) && int(d.Home) < len(n.shards) {
			home := &n.shards[d.Home]
			b.index = slices.Index(home.holds[:min(len(home.holds), maxUnpublished)], d.Ref)
			if b.index < 0 {
				b.index = len(home.holds)
				home.holds = append(home.holds, d.Ref)
			}
		}
	}
	for i := range batches {
		if int(batches[i].Home) < len(n.shards) {
			n.settleByDated(batches[i].Home)
			n.askIfOwed(batches[i].Home)
		}
	}
}

// noteOverflow takes the names of a stand-in's batches in place of its counts.
func (n *counter) noteOverflow(standIn line.ShardID, batches []msg.DivertedCounts) {
	s := &n.shards[standIn]
	s.reply, s.diverted, s.overflowed, s.named = nil, nil, true, batches
	n.call.service.diversions.noteStoodIn(standIn, batches, fanout.Now())
}

// startOver asks every shard afresh, if one has overflowed, more is known now, and half of the time is left. No round may be open.
func (n *counter) startOver() bool {
	if !slices.ContainsFunc(n.shards, func(s countShard) bool { return s.overflowed }) {
		return false
	}
	now := fanout.Now()
	known := n.call.service.diversions.latest(now)
	if now > n.call.Budget.Arrival+n.call.Budget.Timeout/2 {
		return false
	}
	atHome, omitsMore := n.countedAtHome(), false
	omitted := make([][]line.BatchRef, len(n.shards))
	for i := range n.shards {
		s := &n.shards[i]
		omitted[i] = s.omitted
		if s.overflowed {
			omitted[i] = namedAmong(s.named, atHome, line.ShardID(i))
			omitsMore = omitsMore || len(omitted[i]) > len(s.omitted)
		}
	}
	if known == n.known && !omitsMore {
		return false
	}
	for i := range n.shards {
		n.shards[i] = countShard{omitted: omitted[i]}
	}
	*n = counter{
		call: n.call, group: n.group, part: n.part, request: n.request, limits: n.limits, held: n.held, forced: n.forced, restarts: n.restarts + 1,
		shards: n.shards, dictionary: n.dictionary, diverted: map[line.BatchID]*divertedBatch{}, known: known,
	}
	for i := range n.shards {
		n.askIfOwed(line.ShardID(i))
	}
	return true
}

// countedAtHome returns the known batches that the latest replies of their homes include.
func (n *counter) countedAtHome() map[line.BatchID]bool {
	counted := map[line.BatchID]bool{}
	for i := range n.shards {
		if reply := n.shards[i].reply; reply != nil {
			away := n.known.of(line.ShardID(i)).Away
			for _, index := range reply.HeldAway {
				counted[away[index].ID] = true
			}
		}
	}
	return counted
}

// namedAmong returns those of a stand-in's batches that are in a set.
func namedAmong(named []msg.DivertedCounts, set map[line.BatchID]bool, standIn line.ShardID) (refs []line.BatchRef) {
	for _, d := range named {
		if set[d.Ref.ID] && d.Home != standIn {
			refs = append(refs, d.Ref)
		}
	}
	return refs
}

// settleOmitted makes a stand-in missing if it has left out a batch that no reply includes.
func (n *counter) settleOmitted() {
	if !slices.ContainsFunc(n.shards, func(s countShard) bool { return len(s.omitted) > 0 }) {
		return
	}
	atHome := n.countedAtHome()
	for i := range n.shards {
		s := &n.shards[i]
		s.late = s.late || slices.ContainsFunc(s.omitted, func(ref line.BatchRef) bool { return !atHome[ref.ID] })
	}
}

// noteHeld takes a home's word on the batches that it holds.
func (n *counter) noteHeld(home line.ShardID, reply *msg.Counts) {
	away := n.known.of(home).Away
	n.call.service.diversions.noteHeld(n.shards[home].holds, reply.Held)
	n.call.service.diversions.noteHeld(away, reply.HeldAway)
	for _, i := range reply.HeldAway {
		n.noteCopy(away[i].ID, home)
	}
}

// noteCopy takes note that a shard holds a batch, and asks again another that was told to fold it.
func (n *counter) noteCopy(id line.BatchID, holder line.ShardID) {
	b, known := n.known.get(id)
	if !known || b.copied || b.standIn == holder || int(b.standIn) >= len(n.shards) {
		return
	}
	n.conflicts = append(n.conflicts, conflict{b.standIn, holder, fanout.Now()})
	n.shards[b.standIn].mustUnfold = true
	n.askIfOwed(b.standIn)
}

// unchecked reports whether a batch's home has given a count that may or may not include it.
func (n *counter) unchecked(b *divertedBatch) bool {
	return b.index != alreadyAsked && n.shards[b.home].reply != nil && b.index >= n.shards[b.home].answered.holds
}

// settleDiverted decides who is missing where a shard was asked again in vain. If it had half
// of the time to answer, its count is dropped. Otherwise the shard that gave cause was late.
func (n *counter) settleDiverted() {
	halfway := n.call.Budget.Arrival + n.call.Budget.Timeout/2
	for _, c := range n.conflicts {
		if standIn := &n.shards[c.standIn]; standIn.answered.fold && c.found < halfway {
			standIn.reply = nil
		}
	}
	for _, c := range n.conflicts {
		if standIn := &n.shards[c.standIn]; standIn.answered.fold && standIn.reply != nil {
			n.shards[c.rival].reply, n.shards[c.rival].diverted = nil, nil
		}
	}
	for _, b := range n.diverted {
		if b.reported < halfway && n.unchecked(b) {
			n.shards[b.home].reply = nil
		}
	}
	for i := range n.shards {
		s := &n.shards[i]
		s.late = slices.ContainsFunc(s.diverted, func(d msg.DivertedCounts) bool { return n.unchecked(n.diverted[d.Ref.ID]) })
	}
	n.settleOmitted()
	n.settleShort(func(shard line.ShardID) bool { return n.isCutShort(&n.shards[shard]) })
}

// settleShort makes a stand-in missing if one of its batches is left to a shard that has given only some of its values or cells.
// That shard's part may lack any of the batch's lines, and adding the batch again would count the others twice.
func (n *counter) settleShort(isShort func(line.ShardID) bool) {
	left := map[line.BatchID]bool{}
	for i := range n.shards {
		s, shard := &n.shards[i], line.ShardID(i)
		if s.reply == nil || !isShort(shard) {
			continue
		}
		for _, index := range s.reply.Held {
			left[s.holds[index].ID] = true
		}
		for _, index := range s.reply.HeldAway {
			left[n.known.of(shard).Away[index].ID] = true
		}
	}
	for i := 0; i < len(n.shards) && len(left) > 0; i++ {
		s := &n.shards[i]
		for _, d := range s.diverted {
			s.late = s.late || left[d.Ref.ID]
		}
		for _, ref := range s.omitted {
			s.late = s.late || left[ref.ID]
		}
	}
}

// eachDiverted visits each batch that was counted apart, and that no home has counted, once.
func (n *counter) eachDiverted(visit func(holder line.ShardID, d *msg.DivertedCounts) error) error {
	if len(n.diverted) == 0 {
		return nil
	}
	for _, b := range n.diverted {
		b.counted = n.settled && n.unchecked(b)
	}
	for i := range n.shards {
		if s := &n.shards[i]; s.reply != nil {
			n.markCounted(s, s.holds, s.reply.Held)
			n.markCounted(s, n.known.of(line.ShardID(i)).Away, s.reply.HeldAway)
		}
	}
	for i := range n.shards {
		for _, d := range n.shards[i].diverted {
			b := n.diverted[d.Ref.ID]
			if b.counted {
				continue
			}
			b.counted = true
			if err := visit(line.ShardID(i), &d); err != nil {
				return err
			}
		}
	}
	return nil
}

// markCounted marks the batches that a shard holds, but for those that it counted apart: it may be a former home.
func (n *counter) markCounted(s *countShard, refs []line.BatchRef, indexes []int) {
	if len(indexes) == 0 {
		return
	}
	apart := make(map[line.BatchID]bool, len(s.diverted))
	for _, d := range s.diverted {
		apart[d.Ref.ID] = true
	}
	for _, i := range indexes {
		if b := n.diverted[refs[i].ID]; b != nil && !apart[refs[i].ID] {
			b.counted = true
		}
	}
}
