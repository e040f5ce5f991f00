package explore

import (
	"fmt"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// placesAtOnce bounds the requests of one pass of an inquiry together, to about 500 KB.
const placesAtOnce = 16 << 10

// place is a prefix of a shard's log. It is zero if a batch cannot be sought on that shard.
type place struct {
	shard line.ShardID
	in    msg.Cursor
}

// shardReply is a reply that the tail has yet to take.
type shardReply struct {
	shard line.ShardID
	*msg.Tailed
}

// needsInquiry reports whether a reply has a batch that the tail may have shown and forgotten.
func (p *progress) needsInquiry(reply shardReply) bool {
	undecided := func(b msg.TailedBatch) bool { return len(p.placesOf(reply, &b)) > 0 }
	return !reply.Jumped && slices.ContainsFunc(reply.Batches, undecided)
}

// placesOf returns where the tail may have read one of a reply's batches before, if it no longer lists it.
// The replica has already ruled out its own shard, unless one of the two copies was diverted or had another home, or the first has no place.
func (p *progress) placesOf(reply shardReply, b *msg.TailedBatch) (places []place) {
	onStandIns := false
	for home, f := range p.spansOf(reply.shard, b, false) {
		switch {
		case f.Diverted:
			onStandIns = true
		case b.Diverted || home != reply.shard || f.In.Incarnation == 0:
			places = append(places, place{home, f.In})
		}
	}
	for i := 0; onStandIns && i < len(p.shards); i++ {
		for _, f := range p.shards[i].forgotten {
			liesPast := line.ShardID(i) == reply.shard && f.In.Incarnation == reply.Bookmarks[0].Incarnation && f.In.Pos < b.Pos
			if f.Kind == msg.ReadDiverted && f.Covers(b) && !liesPast {
				places = append(places, place{line.ShardID(i), f.In})
			}
		}
	}
	return places
}

// inquiry finds out which batches of some replies are new, though they have the timestamps of forgotten ones.
// A batch is new if each of its places is held by a replica that did not have the batch by then.
// The tail must take no reply meanwhile. It is a fanout.Asker, and has no I/O of its own.
type inquiry struct {
	progress *progress
	// waiting are the lookups that no pass has taken up.
	waiting   []*lookup
	lookups   map[*msg.TailedBatch]*lookup
	questions map[line.ShardID]*question
	// silent has the shards that did not answer a pass. They are not asked again.
	silent map[line.ShardID]bool
}

type lookup struct {
	reply shardReply
	batch *msg.TailedBatch
	// open counts the places that are not ruled out, once a pass has taken it up.
	open  int
	asked bool
}

// question is what one shard is asked in a pass. lookups[i] is that of request.Batches[i].
type question struct {
	request msg.FindPassed
	lookups []*lookup
}

// newInquiry takes up every batch of the replies that is not listed, as the tail may forget more while it waits.
func newInquiry(p *progress, replies []shardReply) *inquiry {
	q := &inquiry{progress: p, lookups: map[*msg.TailedBatch]*lookup{}, silent: map[line.ShardID]bool{}}
	listed := listedTags{}
	for _, reply := range replies {
		for i := range reply.Batches {
			b := &reply.Batches[i]
			if !p.lists(listed, reply.shard, b) {
				q.lookups[b] = &lookup{reply: reply, batch: b}
				q.waiting = append(q.waiting, q.lookups[b])
			}
		}
	}
	return q
}

// nextPass returns the shards to ask, or none if the inquiry has ended.
func (q *inquiry) nextPass() (shards []line.ShardID) {
	for shard := range q.questions {
		q.silent[shard] = true
	}
	q.questions = map[line.ShardID]*question{}
	hopeless := func(p place) bool { return p.in.Incarnation == 0 || q.silent[p.shard] }
	for sought := 0; len(q.waiting) > 0 && sought < placesAtOnce; q.waiting = q.waiting[1:] {
		d := q.waiting[0]
		places := q.progress.placesOf(d.reply, d.batch)
		if slices.ContainsFunc(places, hopeless) {
			continue
		}
		d.asked, d.open, sought = true, len(places), sought+len(places)
		for _, p := range places {
			if q.questions[p.shard] == nil {
				q.questions[p.shard], shards = new(question), append(shards, p.shard)
			}
			own := q.questions[p.shard]
			own.request.Batches, own.request.In = append(own.request.Batches, d.batch.BatchRef), append(own.request.In, p.in)
			own.lookups = append(own.lookups, d)
		}
	}
	return shards
}

func (q *inquiry) Request(shard line.ShardID) msg.Request { return &q.questions[shard].request }

func (q *inquiry) Excluded(line.ShardID) {}

func (q *inquiry) Reply(shard line.ShardID, reply msg.Reply) error {
	p, lookups := q.progress, q.questions[shard].lookups
	m, ok := reply.(*msg.FoundPassed)
	if !ok {
		return fmt.Errorf("an inquiry was answered with a %T", reply)
	}
	delete(q.questions, shard)
	if m.Loss.Epoch > p.shards[shard].lossEpoch { // The prefixes may have had more.
		return nil
	}
	for i, d := range lookups {
		_, absent := slices.BinarySearch(m.Absent, i)
		if absent && !p.mayHaveExpired(d.reply.shard, d.batch, m.Horizon) {
			d.open--
		}
	}
	return nil
}

// isNew reports whether the inquiry has shown that a batch is new. It may be nil.
func (q *inquiry) isNew(b *msg.TailedBatch) bool {
	if q == nil {
		return false
	}
	d := q.lookups[b]
	return d != nil && d.asked && d.open == 0
}
