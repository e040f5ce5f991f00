package sim

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// ledger is what the senders sent, and what they were told.
type ledger struct {
	requests []*request
	lines    map[string]*sent // by ID
	acks     []ack            // in order, so that a prefix is what a search is owed
	// beyondLimits is set once two disks have been hurt at the same time.
	beyondLimits bool
	// twoLacked is the same, by lacking in place of hurt.
	twoLacked bool
	// lastCopyHurt are the shards whose only member was hurt while it alone held a saved batch.
	lastCopyHurt []line.ShardID
}

// request is one batch, however often it is sent.
type request struct {
	name     string
	keyed    bool
	records  []line.Record
	lines    []*sent
	batch    line.Batch
	attempts int
	arrivals []int64        // of the copies that gateways have sent
	savedOn  []line.ShardID // more than one if it was diverted
	// writtenOff is set if the operator has acknowledged its loss.
	writtenOff bool
}

type ack struct {
	*request
	shard line.ShardID
	epoch shardmap.Epoch
	floor int64 // no copy that arrived before this may stand for the batch
}

type sent struct {
	line.Line
	request *request
	seenAs  []byte // a rendering that has been checked
}

func (q *request) saved() bool { return len(q.savedOn) > 0 }

func (l *ledger) enter(q *request) {
	l.requests = append(l.requests, q)
	for i, r := range q.records {
		s := &sent{Line: line.Line{ID: line.ID{Batch: q.batch.ID, Index: uint32(i)}, Record: r}, request: q}
		q.lines, l.lines[s.ID.String()] = append(q.lines, s), s
	}
}

// acknowledged records a write for which no copy from before floor may stand.
func (w *world) acknowledged(q *request, shard line.ShardID, epoch shardmap.Epoch, floor int64) {
	a := ack{q, shard, epoch, floor}
	if !slices.Contains(q.savedOn, shard) {
		if q.saved() {
			w.took("a batch is saved on two shards")
		}
		q.savedOn, w.acks = append(q.savedOn, shard), append(w.acks, a)
	} else if w.renews(a) {
		w.noteRenewal(a)
		w.acks = append(w.acks, a)
	}
	w.auditAck(a)
	if w.plan.probes && !w.healing && w.oneIn(2) && w.probed < 200 {
		w.probe(pick(w, w.nodes), shard)
	}
}

// identify returns the line that a record of a reply stands for, or nil unless
// it is exactly a line that was sent.
func (l *ledger) identify(record []byte) *sent {
	id, _, _ := bytes.Cut(bytes.TrimPrefix(record, []byte(`{"id":"`)), []byte(`"`))
	s := l.lines[string(id)]
	if s == nil || bytes.Equal(record, s.seenAs) {
		return s
	}
	var got api.Line
	if json.Unmarshal(record, &got) != nil || got.Time.UnixNano() != s.Time || got.Message != s.Message ||
		!maps.Equal(got.Fields, map[string]string{"request": s.request.name}) {
		return nil
	}
	s.seenAs = record
	return s
}
