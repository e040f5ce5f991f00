package explore

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
)

const (
	// maxBacklogLines is how far behind a tail may be on one shard before it
	// jumps to the end: about a quarter of an hour at 2,000 lines a second.
	maxBacklogLines = 2_000_000
	// A step reads about stepLines, and a reply covers about replyLines.
	stepLines, replyLines = 4096, 64 << 10
	// A step lists up to listedAtOnce batches, or more if that many are too few lines.
	listedAtOnce = 256
	// maxMarks is enough for three replicas that have each just restarted.
	maxMarks = 6
	replicas = 3

	millisecond = int64(time.Millisecond)

	gapBehind  = "the tail fell too far behind, and skipped to the newest lines"
	gapRemoved = "lines expired, or were being repaired, before the tail reached them"
)

var (
	errUnproven = errors.New("the replica cannot reach another")
	errStale    = errors.New("the replica cannot tell which of its lines the tail has shown")
)

// logMapping is a replica.LogMapping.
type logMapping interface {
	Incarnation() msg.Incarnation
	Resume(msg.Cursor) line.Pos
	Holding(msg.Cursor) (line.Pos, bool)
	Held(time.Duration) []msg.Cursor
}

// tailJob reads one replica's log onwards from a tail's mark.
type tailJob struct {
	request *msg.Tail
	log     *store.Snapshot
	logs    logMapping
	peers   []msg.Cursor
	pause   query.Pause

	plan         *segment.Plan // nil until the first step
	shown        map[uint64]bool
	at           line.Pos
	lines, bytes int
	reply        msg.Tailed
	renderer     serve.Renderer
	// matchedThrough is the position at which the last match stopped short, or 0.
	matchedThrough line.Pos
}

func (j *tailJob) Close() {}

func (j *tailJob) Step() (msg.Reply, error) {
	if j.plan == nil {
		if err := j.begin(); err != nil {
			return nil, err
		}
	}
	if err := j.read(); err != nil {
		return nil, err
	}
	j.reply.More = j.at < j.log.End()
	if j.reply.More && (j.reply.Jumped || j.reply.NextBytes == 0 && j.lines < replyLines) {
		return nil, nil
	}
	// While the tail is behind, its other marks stand still, so all is worth remembering.
	j.reply.Marks = j.marks()
	if !j.reply.More {
		j.reply.Settled = j.logs.Held(rememberFor)
	}
	return &j.reply, nil
}

func (j *tailJob) begin() error {
	m := j.request
	if j.logs.Incarnation() == 0 {
		return errUnproven
	}
	q, err := query.Parse(m.Query)
	if err != nil {
		return err
	}
	j.plan = segment.NewPlan(q).Pausing(j.pause)
	if len(m.Marks) == 0 {
		return j.jump()
	}
	for _, mark := range m.Marks {
		j.at = max(j.at, min(j.logs.Resume(mark), j.log.End()))
	}
	if j.at < j.log.End() {
		j.shown = make(map[uint64]bool, len(m.Shown))
		for _, tag := range m.Shown {
			j.shown[tag] = true
		}
	}
	switch {
	case j.log.LinesAfter(j.at) <= maxBacklogLines:
		return nil
	case m.Marks[0].Incarnation != j.logs.Incarnation() && !m.LastResort:
		return errStale
	}
	j.reply.Gap = gapBehind
	return j.jump()
}

// jump goes to the end of the log. It stops short by the batches that a peer's
// log may have past its mark, so that the tail can be told to count them as shown.
func (j *tailJob) jump() error {
	end := j.log.End()
	j.reply.Jumped, j.shown = true, nil
	entries, _, err := j.log.Refs(end-min(end, rememberedBatches), rememberedBatches)
	j.at = end
	i, lines := len(entries), 0
	for ; i > 0 && lines < replyLines && entries[len(entries)-1].Arrival-entries[i-1].Arrival < int64(rememberFor); i-- {
		j.at, lines = entries[i-1].Pos-1, lines+int(entries[i-1].Lines)
	}
	if i == 0 && j.at > 0 && len(entries) > 0 {
		i = 1 // the batches before the list are about as old as its first
	}
	if i > 0 {
		last := slices.MaxFunc(entries[:i], func(a, b segment.Entry) int { return cmp.Compare(a.MinTime, b.MinTime) })
		in := msg.Cursor{Incarnation: j.logs.Incarnation(), Pos: j.at}
		j.reply.Passed = []msg.Forgotten{{In: in, First: math.MinInt64 / millisecond, Last: last.MinTime / millisecond}}
	}
	return err
}

// read passes the next few batches.
func (j *tailJob) read() error {
	batchesLeft, linesLeft := int64(j.log.End()-j.at), j.log.LinesAfter(j.at)
	entries, upTo, err := j.log.Refs(j.at, int(min(max(listedAtOnce, stepLines*batchesLeft/(1+linesLeft)), stepLines)))
	if err != nil {
		return err
	}
	var wanted []line.Pos
	for i, lines := 0, 0; i < len(entries); i++ {
		if !j.shown[tagOf(entries[i].ID)] {
			wanted, lines = append(wanted, entries[i].Pos), lines+int(entries[i].Lines)
		}
		if lines >= stepLines {
			entries, upTo = entries[:i+1], entries[i].Pos
		}
	}
	matched, err := j.match(entries, wanted)
	if err != nil {
		return err
	}
	for i := range entries {
		e := &entries[i]
		j.skipTo(e.Pos - 1)
		if len(matched) > 0 && matched[0].Pos == e.Pos {
			if err := j.add(matched[0]); err != nil || j.reply.NextBytes > 0 {
				return err
			}
			matched = matched[1:]
		}
		j.at = e.Pos
		j.lines += int(e.Lines)
		if e.Pos == j.matchedThrough {
			return nil
		}
	}
	j.skipTo(upTo)
	return nil
}

// match returns the matches of those entries that are wanted and have any. It stops
// after the batch that exhausts the credit, and then sets matchedThrough.
func (j *tailJob) match(entries []segment.Entry, wanted []line.Pos) (matched []msg.TailedBatch, err error) {
	j.matchedThrough = 0
	bytes := j.bytes
	err = j.log.MatchBatches(j.plan, wanted, func(pos line.Pos, index uint32, r *line.Record) bool {
		if len(matched) == 0 || matched[len(matched)-1].Pos != pos {
			if len(matched) > 0 && bytes > j.request.Bytes {
				j.matchedThrough = matched[len(matched)-1].Pos
				return false
			}
			for entries[0].Pos < pos {
				entries = entries[1:]
			}
			e := &entries[0]
			matched = append(matched, msg.TailedBatch{ID: e.ID, Pos: pos, Time: e.MinTime / millisecond, Diverted: e.Diverted, Home: e.Home})
		}
		// After a jump the lines are not shown, and only their batches are named.
		if b := &matched[len(matched)-1]; !j.reply.Jumped {
			bytes -= len(b.Lines)
			b.Times = append(b.Times, r.Time)
			b.Lines = j.renderer.Append(b.Lines, j.request.Shard, line.ID{Batch: b.ID, Index: index}, r)
			bytes += len(b.Lines)
		}
		return true
	})
	return matched, err
}

// skipTo crosses a hole in the log, if there is one.
func (j *tailJob) skipTo(pos line.Pos) {
	if j.at < pos && !j.reply.Jumped {
		j.reply.Gap = gapRemoved
	}
	j.at = pos
}

// add puts a batch's matches in the reply, or sets NextBytes if they do not fit.
func (j *tailJob) add(out msg.TailedBatch) error {
	switch {
	case j.reply.Jumped:
		j.reply.Batches = append(j.reply.Batches, out)
	case !out.Diverted && j.mayBeForgotten(&out):
		if !j.request.LastResort {
			return errStale
		}
		j.reply.Gap = gapUnsure
	case j.bytes+len(out.Lines) > j.request.Bytes:
		j.reply.NextBytes = len(out.Lines)
	default:
		j.bytes += len(out.Lines)
		j.reply.Batches = append(j.reply.Batches, out)
	}
	return nil
}

// mayBeForgotten reports whether a batch could be one that the tail has shown
// and no longer lists. It is not, if this log had all of those before it came.
func (j *tailJob) mayBeForgotten(b *msg.TailedBatch) bool {
	return slices.ContainsFunc(j.request.Forgotten, func(f msg.Forgotten) bool {
		if !f.Spans(b.Time) {
			return false
		}
		by, known := j.logs.Holding(f.In)
		return !known || b.Pos <= by
	})
}

// marks returns the tail's marks once it has taken the reply. The peers' count
// only if it has then passed all of this log, which holds those prefixes.
func (j *tailJob) marks() []msg.Cursor {
	marks := []msg.Cursor{{Incarnation: j.logs.Incarnation(), Pos: j.at}}
	if !j.reply.More {
		marks = append(marks, j.peers...)
		slices.SortFunc(marks[1:], func(a, b msg.Cursor) int { return cmp.Compare(b.Incarnation, a.Incarnation) })
	}
	current := len(marks)
	for _, old := range j.request.Marks {
		i := slices.IndexFunc(marks, func(m msg.Cursor) bool { return m.Incarnation == old.Incarnation })
		switch {
		case i > 0:
			marks[i].Pos = max(marks[i].Pos, old.Pos)
		case i < 0 && current < replicas && j.logs.Resume(old) == 0:
			marks = append(marks, old) // it may be the only one for its log
		}
	}
	return marks[:min(len(marks), maxMarks)]
}
