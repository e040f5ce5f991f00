package explore

import (
	"errors"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
)

const (
	// A poll that finds more than these goes to the end of the log, and each tail catches up by itself.
	maxPolledBatches, maxPolledLines = 16 << 10, 512 << 10
	// A plan that needs over pollPauses is costly.
	pollPauses = stepPauses / 2
	// One plan may use one part in pollCreditPart of the credit, or its equal share if that is more.
	pollCreditPart = 4
)

// polledPlans spares each poll the preparing of the plans that the last one had. It serves all of the process's stores.
var polledPlans serve.PolledPlans

// pollJob matches many plans against the last batches of one replica's log.
type pollJob struct {
	request *msg.Poll
	log     *store.Snapshot
	logs    logMapping
	peers   []msg.Cursor
	pause   query.Pause
	now     func() time.Time

	// entries are the batches to be matched, which lie at positions.
	entries   []segment.Entry
	positions []line.Pos
	// next is the index of the next plan to be matched, and bytes is the credit that is spent.
	next, bytes int
	// worked leaves out the waits between steps, or a busy node would send every tail to ask for itself.
	worked   time.Duration
	reply    msg.Polled
	renderer serve.Renderer
}

func (*pollJob) Close() {}

func (j *pollJob) Step() (msg.Reply, error) {
	start := j.now()
	if j.reply.Bookmarks == nil {
		if err := j.begin(); err != nil {
			return nil, err
		}
	}
	for now := start; len(j.entries) > 0 && j.next < len(j.request.Plans); now = j.now() {
		if now.Sub(start) >= time.Millisecond {
			j.worked += now.Sub(start)
			return nil, nil
		}
		found := msg.PolledMatches{Outcome: msg.PollSkipped}
		if j.worked < min(replyAfter, j.request.Budget/4) {
			var err error
			found, err = j.match(query.Encoded(j.request.Plans[j.next]))
			if err != nil {
				return nil, err
			}
		}
		if found.Outcome != msg.PollMatched || len(found.Batches) > 0 {
			found.Plan = j.next
			j.reply.Matches = append(j.reply.Matches, found)
		}
		j.next++
	}
	return &j.reply, nil
}

// begin fills in all of the reply but its matches, and lists the batches.
func (j *pollJob) begin() error {
	if j.logs.Incarnation() == 0 {
		return errUnproven
	}
	r, end := &j.reply, j.log.End()
	r.After, r.Bookmarks, r.Horizon = end, bookmarksAtEnd(j.logs, end, j.peers), horizonOf(j.log)
	r.Held, r.Settled = append(j.logs.Held(0), r.Bookmarks[0]), j.logs.Held(rememberFor)
	after := resumeAt(j.logs, j.request.Bookmarks, end)
	if len(j.request.Bookmarks) == 0 || end-after > maxPolledBatches || j.log.LinesAfter(after) > maxPolledLines {
		return nil
	}
	entries, _, err := j.log.Refs(after, maxPolledBatches)
	if err != nil || len(entries) != int(end-after) {
		return err
	}
	r.After, j.entries = after, entries[:0]
	for _, e := range entries {
		if j.log.Datasets().Has(e.Dataset) {
			j.entries, j.positions = append(j.entries, e), append(j.positions, e.Pos)
		}
	}
	return nil
}

// match returns an error only if no other plan could be matched either.
func (j *pollJob) match(encoded query.Encoded) (found msg.PolledMatches, err error) {
	plan, err := polledPlans.Get(encoded, j.log.Datasets())
	if err != nil { // The tail's own request gets the error.
		return msg.PolledMatches{Outcome: msg.PollSkipped}, nil
	}
	pauses, bytes, entries := 0, 0, j.entries
	credit := min(j.request.Bytes-j.bytes, j.request.Bytes/min(len(j.request.Plans), pollCreditPart), backlogBytes)
	plan = plan.Pausing(func() error {
		pauses++
		if pauses > pollPauses {
			return errLongStep
		}
		return j.pause()
	})
	err = j.log.MatchBatches(plan, j.positions, func(pos line.Pos, index uint32, r *line.Record) bool {
		for entries[0].Pos < pos {
			entries = entries[1:]
		}
		if n := len(found.Batches); n == 0 || found.Batches[n-1].Pos != pos {
			found.Batches = append(found.Batches, withoutLines(j.log, &entries[0]))
		}
		b := &found.Batches[len(found.Batches)-1]
		bytes -= len(b.Lines)
		appendMatch(b, &j.renderer, j.request.Shard, j.log.Datasets().Name(entries[0].Dataset), index, r) // The credit ends before a part does.
		bytes += len(b.Lines)
		return bytes <= credit
	})
	switch {
	case errors.Is(err, errLongStep):
		return msg.PolledMatches{Outcome: msg.PollCostly}, nil
	case err != nil || bytes > credit:
		return msg.PolledMatches{Outcome: msg.PollOverflowed}, err
	}
	for _, b := range found.Batches { // Whether a later copy is shown depends on when the tail began.
		if earlier, err := j.log.Replaced(&segment.Entry{Batch: line.Batch{BatchRef: b.BatchRef}, Pos: b.Pos}); err != nil || len(earlier) > 0 {
			return msg.PolledMatches{Outcome: msg.PollSkipped}, err
		}
	}
	j.bytes += bytes
	return found, nil
}
