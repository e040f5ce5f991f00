package explore

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/segment"
	"github.com/shardlight/shardlight/internal/serve"
	"github.com/shardlight/shardlight/internal/store"
)

const (
	// maxBacklogLines is how far behind a tail may be on one shard before it
	// jumps to the end: about a quarter of an hour at 2,000 lines a second.
	maxBacklogLines = 2_000_000
	// A step reads about stepLines, and a reply covers about replyLines.
	stepLines, replyLines = 4096, 64 << 10
	// listedAtOnce is the most batches in a step.
	listedAtOnce = 256
	// maxMarks is enough for three replicas that have each just restarted.
	maxMarks = 6

	gapBehind  = "the tail fell too far behind, and skipped to the newest lines"
	gapRemoved = "lines expired, or were being repaired, before the tail reached them"
)

var (
	errUnproven = errors.New("the replica cannot reach another")
	errStale    = errors.New("the replica cannot tell which of its lines the tail has shown")
)

// logPlace is a replica.Place.
type logPlace interface {
	Incarnation() msg.Incarnation
	Resume(msg.Cursor) line.Pos
}

// tailJob reads one replica's log onwards from a tail's mark.
type tailJob struct {
	request *msg.Tail
	log     *store.Snapshot
	place   logPlace
	peers   []msg.Cursor

	plan         *segment.Plan // nil until the first step
	shown        map[uint64]bool
	at           line.Pos
	moved        bool // the tail last read another log
	lines, bytes int
	reply        msg.Tailed
	record       line.Record
	renderer     serve.Renderer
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
	j.reply.Marks = j.marks()
	return &j.reply, nil
}

func (j *tailJob) begin() error {
	m := j.request
	if j.place.Incarnation() == 0 {
		return errUnproven
	}
	q, err := query.Parse(m.Query)
	if err != nil {
		return err
	}
	j.plan = segment.NewPlan(q)
	if len(m.Marks) == 0 {
		return j.jump()
	}
	for _, mark := range m.Marks {
		j.at = max(j.at, min(j.place.Resume(mark), j.log.End()))
	}
	j.moved = m.Marks[0].Incarnation != j.place.Incarnation()
	if j.at < j.log.End() {
		j.shown = make(map[uint64]bool, len(m.Shown))
		for _, tag := range m.Shown {
			j.shown[tag] = true
		}
	}
	switch {
	case j.log.LinesAfter(j.at) <= maxBacklogLines:
		return nil
	case j.moved && !m.LastResort:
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
	for k := range entries[:i] {
		j.reply.Passed = newer(j.reply.Passed, ageOf(&entries[k].Batch))
	}
	return err
}

// read passes the next few batches.
func (j *tailJob) read() error {
	entries, upTo, err := j.log.Refs(j.at, listedAtOnce)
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
	batches, err := j.log.Batches(wanted)
	if err != nil {
		return err
	}
	for i := range entries {
		e := &entries[i]
		j.skipTo(e.Pos - 1)
		if len(wanted) > 0 && wanted[0] == e.Pos {
			if err := j.add(batches[0]); err != nil || j.reply.NextBytes > 0 {
				return err
			}
			wanted, batches = wanted[1:], batches[1:]
		}
		j.at, j.reply.Arrival = e.Pos, ageOf(&e.Batch).Arrival
	}
	j.skipTo(upTo)
	return nil
}

// skipTo crosses a hole in the log, if there is one.
func (j *tailJob) skipTo(pos line.Pos) {
	if j.at < pos && !j.reply.Jumped {
		j.reply.Gap = gapRemoved
	}
	j.at = pos
}

// add puts a batch's matches in the reply, or sets NextBytes if they do not fit.
func (j *tailJob) add(b *line.Batch) error {
	j.lines += int(b.Lines)
	out, err := j.matches(b)
	if err != nil {
		return err
	}
	switch {
	case len(out.Times) == 0:
	case j.reply.Jumped:
		out.Times = nil
		j.reply.Batches = append(j.reply.Batches, out)
	case j.moved && !j.request.LastResort && !isNewer(out.Age, j.request.Forgotten):
		return errStale
	case j.bytes+len(out.Lines) > j.request.Bytes:
		j.reply.NextBytes = len(out.Lines)
	default:
		j.bytes += len(out.Lines)
		j.reply.Batches = append(j.reply.Batches, out)
	}
	return nil
}

// matches searches one batch as a table of its own, which is over twice as
// quick as decoding its lines. After a jump it only looks for the first.
func (j *tailJob) matches(b *line.Batch) (out msg.TailedBatch, err error) {
	out = msg.TailedBatch{ID: b.ID, Age: ageOf(b), Diverted: b.Diverted, Home: b.Home}
	table := segment.NewMemtable(1)
	if err := table.Add(1, b); err != nil {
		return out, err
	}
	scanner := table.Snapshot().Scan(j.plan, segment.Range{After: line.MinKey, Before: line.MaxKey}, false)
	defer scanner.Close()
	for {
		step, err := scanner.Next()
		if err != nil || step == segment.Done {
			return out, err
		}
		if step != segment.Found {
			continue
		}
		if out.Times = append(out.Times, scanner.Key().Time); j.reply.Jumped {
			return out, nil
		}
		if err := scanner.Record(&j.record); err != nil {
			return out, err
		}
		out.Lines = j.renderer.Append(out.Lines, j.request.Shard, scanner.Key().ID, &j.record)
	}
}

// marks returns the tail's marks once it has taken the reply. The peers' count
// only if it has then passed all of this log, which holds those prefixes.
func (j *tailJob) marks() []msg.Cursor {
	marks := []msg.Cursor{{Incarnation: j.place.Incarnation(), Pos: j.at}}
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
		case i < 0 && current < replicas && j.place.Resume(old) == 0:
			marks = append(marks, old) // it may be the only one for its log
		}
	}
	return marks[:min(len(marks), maxMarks)]
}

const replicas = 3

func ageOf(b *line.Batch) msg.Age {
	return msg.Age{Arrival: b.Arrival / int64(time.Millisecond), Time: b.MinTime / int64(time.Millisecond)}
}
