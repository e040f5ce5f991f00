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
	// maxBacklogLines is how far behind a tail may be on one shard before it
	// jumps to the end: about a quarter of an hour at 2,000 lines a second. It reads
	// on even so while it finds no match, and passes catchUpLines in each reply.
	maxBacklogLines, catchUpLines = 2_000_000, 128 << 10
	// A step reads about stepLines, or up to replyLines after steps with no match. A reply covers about replyLines, not counting such steps.
	stepLines, replyLines = 4096, 64 << 10
	// A step lists up to listedAtOnce batches, or more if that many are too few lines.
	listedAtOnce = 256
	// A step that needs over stepPauses is given up, and done again in smaller ones.
	stepPauses = 64
	// A job replies with what it has after replyAfter, or a quarter of its budget.
	replyAfter = 100 * time.Millisecond
	// maxBookmarks is enough for three replicas that have each just restarted.
	maxBookmarks = 6
	replicas     = 3

	millisecond = int64(time.Millisecond)

	gapBehind  = "the tail fell too far behind, and skipped to the newest lines"
	gapRemoved = "lines expired, or were being repaired, before the tail reached them"
)

var (
	errUnproven = errors.New("the replica cannot reach another")
	errStale    = errors.New("the replica cannot tell which of its lines the tail has shown")
	errLongStep = errors.New("the step is too long")
)

func horizonOf(log *store.Snapshot) msg.LogHorizon {
	return newHorizon(log.Horizon(), log.RetentionHorizon())
}

func newHorizon(dropped, expired int64) msg.LogHorizon {
	dropped, expired = dropped/millisecond, expired/millisecond
	return msg.LogHorizon{Arrival: dropped, ColdMillis: max(dropped-expired, 0)}
}

// tailJob reads one replica's log onwards from a tail's bookmark.
type tailJob struct {
	request *msg.Tail
	log     *store.Snapshot
	logs    logMapping
	peers   []msg.Cursor
	pause   query.Pause
	parked  *parkedMatches
	now     func() time.Time

	plan         *segment.Plan // nil until the first step
	from         []msg.Cursor  // the request's bookmarks, or those that it rewinds to
	shown        map[uint64]bool
	at           line.Pos
	lines, bytes int
	reply        msg.Tailed
	renderer     serve.Renderer
	// matchedThrough is the position at which the last match stopped short, or 0.
	matchedThrough line.Pos

	replyAt time.Time
	// worked is set once the job has done something that the next round need not repeat.
	worked bool
	// stepBatches is the most batches that a step matches, and pauses counts the present step's.
	stepBatches, pauses int
	// barrenLines counts the lines of the steps that were quick and found no match, and stride those since the last other step.
	barrenLines, stride int
	// farBehind means that the job began more than maxBacklogLines from the end.
	farBehind bool
	// slow, if set, is the match of the next batch that is wanted.
	slow *slowMatch
	// namesAll means that a jump has no time to tell which batches match.
	namesAll bool
	// cut means that the reply ends with a part of a batch.
	cut bool
}

func (j *tailJob) Close() { j.park() }

func (j *tailJob) park() {
	if j.slow != nil {
		j.parked.put(j.slow)
		j.slow = nil
	}
}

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
	hasRoom := !j.cut && j.reply.NextBytes == 0 && j.lines-j.barrenLines < replyLines
	if j.reply.More && (j.reply.Jumped || hasRoom && (!j.worked || !j.overdue())) {
		return nil, nil
	}
	if j.farBehind && j.reply.More && j.lines < catchUpLines {
		return nil, j.stopCatchingUp()
	}
	j.reply.Matching = j.slow != nil && !j.slow.finished && j.lines == 0
	j.park() // before the reply, which the next round follows closely
	j.reply.Bookmarks, j.reply.Horizon = j.bookmarks(), horizonOf(j.log)
	j.reply.Held = append(j.logs.Held(0), j.reply.Bookmarks[0])
	// While the tail is behind, its other bookmarks stand still, so all is worth remembering.
	if !j.reply.More {
		j.reply.Settled = j.logs.Held(rememberFor)
	}
	return &j.reply, nil
}

func (j *tailJob) overdue() bool { return !j.now().Before(j.replyAt) }

// pauseStep is the plan's Pause.
func (j *tailJob) pauseStep() error {
	j.pauses++
	if j.pauses > stepPauses || j.overdue() {
		return errLongStep
	}
	return j.pause()
}

func (j *tailJob) begin() error {
	m := j.request
	if j.logs.Incarnation() == 0 {
		return errUnproven
	}
	q, err := m.Plan.Decode()
	if err != nil {
		return err
	}
	j.plan = segment.NewPlan(q).Within(j.log.Datasets()).Pausing(j.pauseStep)
	j.replyAt, j.stepBatches = j.now().Add(min(replyAfter, m.Budget/4)), stepLines
	j.from = m.Bookmarks
	if len(j.from) == 0 && m.Rewind > 0 {
		j.from, err = j.rewind()
		if err != nil {
			return err
		}
	}
	if len(j.from) == 0 {
		return j.jump()
	}
	j.at = resumeAt(j.logs, j.from, j.log.End())
	if j.at < j.log.End() {
		j.shown = make(map[uint64]bool, len(m.Shown))
		for _, tag := range m.Shown {
			j.shown[tag] = true
		}
	}
	j.farBehind, err = j.log.SurelyHasAfter(j.at, maxBacklogLines)
	if err == nil && j.farBehind && j.from[0].Incarnation != j.logs.Incarnation() && !m.LastResort {
		return errStale
	}
	return err
}

// stopCatchingUp jumps, unless the tail is no longer far behind.
func (j *tailJob) stopCatchingUp() error {
	j.farBehind = false
	if still, err := j.log.SurelyHasAfter(j.at, maxBacklogLines); err != nil || !still {
		return err
	}
	j.park()
	j.reply.Gap = gapBehind
	return j.jump()
}

// jump goes to the end of the log. It stops short by the batches that a peer's
// log may have past its bookmark, so that the tail can be told to count them as shown.
func (j *tailJob) jump() error {
	end := j.log.End()
	j.reply.Jumped, j.shown = true, nil
	entries, _, err := j.log.Refs(end-min(end, rememberedBatches), rememberedBatches)
	j.at = end
	for i, lines := len(entries), 0; i > 0 && lines < replyLines && entries[len(entries)-1].Arrival-entries[i-1].Arrival < int64(rememberFor); i-- {
		j.at, lines = entries[i-1].Pos-1, lines+int(entries[i-1].Lines)
	}
	if latest := max(j.log.LatestArrival(), j.log.Store().Boundary().Latest()); j.at > 0 && latest > 0 {
		in := msg.Cursor{Incarnation: j.logs.Incarnation(), Pos: j.at}
		j.reply.Passed = []msg.Forgotten{{In: in, Kind: msg.JumpedOver, Last: latest / millisecond}}
	}
	return err
}

// read passes the next few batches, or else works a little on a costly one.
func (j *tailJob) read() error {
	entries, wanted, upTo, err := j.list()
	if err != nil {
		return err
	}
	matched, done, err := j.matchSome(wanted)
	barren := done && len(matched) == 0 && j.pauses <= stepPauses/4
	if err == nil && j.farBehind && (!done || len(matched) > 0) {
		return j.stopCatchingUp()
	}
	if !barren {
		j.stride = 0
	}
	if err != nil || !done {
		return err
	}
	j.worked = true
	for i := range entries {
		e := &entries[i]
		j.skipTo(e.Pos - 1)
		if len(matched) > 0 && matched[0].Pos == e.Pos {
			if err := j.add(e, matched[0]); err != nil || j.cut || j.reply.NextBytes > 0 {
				return err
			}
			matched = matched[1:]
		}
		j.at, j.reply.Reached = e.Pos, e.Arrival/millisecond
		j.lines += int(e.Lines)
		if barren {
			j.barrenLines += int(e.Lines)
			j.stride += int(e.Lines)
		}
		if j.slow != nil && j.slow.key.batch == e.BatchRef {
			j.park()
		}
		if e.Pos == j.matchedThrough {
			return nil
		}
	}
	j.skipTo(upTo)
	return nil
}

// list returns a step's batches, which are all that the log has up to upTo, and those of them that are to be matched.
func (j *tailJob) list() (entries, wanted []segment.Entry, upTo line.Pos, err error) {
	batchesLeft, linesLeft := int64(j.log.End()-j.at), j.log.LinesAfter(j.at)
	most := min(max(listedAtOnce, stepLines*batchesLeft/(1+linesLeft)), int64(j.stepBatches))
	entries, upTo, err = j.log.Refs(j.at, int(most))
	for i, lines := 0, 0; i < len(entries); i++ {
		if j.log.Datasets().Has(entries[i].Dataset) && !j.isListed(&entries[i]) {
			wanted, lines = append(wanted, entries[i]), lines+int(entries[i].Lines)
		}
		if lines >= min(stepLines+3*j.stride, replyLines) {
			entries, upTo = entries[:i+1], entries[i].Pos
		}
	}
	return entries, wanted, upTo, err
}

// isListed reports whether the tail lists a batch as shown, or as jumped over. Under a retention, a copy that
// arrived after the tail began is wanted even so, since the one that was jumped over may have expired.
func (j *tailJob) isListed(e *segment.Entry) bool {
	tag := tagOf(e.ID)
	return j.shown[tag] || j.shown[jumpedTag(tag)] && (e.Arrival/millisecond <= j.request.Began || j.log.Store().HorizonOf(e.Dataset) <= 0)
}

// matchSome is match, unless that would be a long step. It then prepares for
// shorter ones, and reports that it is not done.
func (j *tailJob) matchSome(wanted []segment.Entry) (matched []msg.TailedBatch, done bool, err error) {
	j.matchedThrough, j.pauses = 0, 0
	switch {
	case len(wanted) == 0:
		return nil, true, nil
	case j.slow != nil:
		return j.matchSlowly(&wanted[0])
	case j.reply.Jumped && (j.namesAll || j.overdue()):
		for i := range wanted {
			matched = append(matched, j.named(&wanted[i]))
		}
		return matched, true, nil
	}
	key := slowKey{
		store: j.log.Store(), plan: j.request.Plan, deletions: j.log.Deleted().Count(),
		batch: wanted[0].BatchRef, from: nextPart(j.request.Begun, wanted[0].ID),
	}
	if !j.reply.Jumped {
		j.slow = j.parked.take(key)
	}
	if j.slow != nil {
		j.stepBatches = 1
		return nil, false, nil
	}
	matched, err = j.match(wanted)
	switch {
	case !errors.Is(err, errLongStep):
		if j.pauses <= stepPauses/4 {
			j.stepBatches = min(2*j.stepBatches, stepLines)
		}
		return matched, true, err
	case j.reply.Jumped:
		j.namesAll, j.stepBatches = true, stepLines
	case len(wanted) == 1 && (!j.worked || !j.overdue()):
		j.slow, j.stepBatches = newSlowMatch(key, j.plan, j.request.Shard, j.log.Datasets().Name(wanted[0].Dataset)), 1
	default:
		j.stepBatches = 1
	}
	return nil, false, nil
}

// matchSlowly advances the slow match, which is of that batch.
func (j *tailJob) matchSlowly(e *segment.Entry) (matched []msg.TailedBatch, done bool, err error) {
	slow := j.slow
	j.worked = true
	if _, more := slow.resume(); more {
		return nil, false, nil
	}
	if slow.err != nil {
		j.slow = nil
		return nil, false, slow.err
	}
	if len(slow.found.Times) > 0 {
		b := j.named(e)
		b.Times, b.Lines, b.Rest = slow.found.Times, slow.found.Lines, slow.found.Rest
		matched = append(matched, b)
	}
	return matched, true, nil
}

// named returns the next part of a batch, without its lines.
func (j *tailJob) named(e *segment.Entry) msg.TailedBatch {
	b := withoutLines(j.log, e)
	b.From = nextPart(j.request.Begun, e.ID)
	return b
}

func withoutLines(log *store.Snapshot, e *segment.Entry) msg.TailedBatch {
	expired := log.Store().HorizonOf(e.Dataset)
	horizon := newHorizon(max(expired, log.Store().Boundary().Of(e.Dataset)), expired)
	return msg.TailedBatch{
		BatchRef: e.BatchRef, Pos: e.Pos, Time: e.MinTime / millisecond, Arrival: e.Arrival / millisecond,
		Diverted: e.Diverted, Home: e.Home, Horizon: horizon, HasHorizon: true,
	}
}

// match returns the matches of those entries that have any. It stops
// after the batch that exhausts the credit or is cut, and then sets matchedThrough.
func (j *tailJob) match(entries []segment.Entry) (matched []msg.TailedBatch, err error) {
	wanted := make([]line.Pos, len(entries))
	for i := range entries {
		wanted[i] = entries[i].Pos
	}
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
			matched = append(matched, j.named(&entries[0]))
		}
		// After a jump the lines are not shown, and only their batches are named.
		if b := &matched[len(matched)-1]; !j.reply.Jumped && index >= b.From {
			bytes -= len(b.Lines)
			if !appendMatch(b, &j.renderer, j.request.Shard, j.log.Datasets().Name(entries[0].Dataset), index, r) {
				j.matchedThrough = pos
				return false
			}
			bytes += len(b.Lines)
		}
		return true
	})
	return matched, err
}

// skipTo crosses a hole in the log, if there is one. Where other datasets expire sooner than the tail's,
// they leave holes too. The gateway then tells from the reply's Horizon whether the tail has missed a line.
func (j *tailJob) skipTo(pos line.Pos) {
	if j.at < pos && !j.reply.Jumped && j.log.Horizon() >= j.log.Store().LatestHorizon() {
		j.reply.Gap = gapRemoved
	}
	j.at = pos
}

// add puts a batch's matches in the reply, or sets NextBytes if they do not fit.
func (j *tailJob) add(e *segment.Entry, out msg.TailedBatch) error {
	if j.reply.Jumped {
		j.reply.Batches = append(j.reply.Batches, out)
		return nil
	}
	first, err := j.firstCopy(e)
	if err != nil {
		return err
	}
	unsure, placed := j.mayBeForgotten(&out, first.Pos, j.log.Store().Boundary().Covers(&e.Batch))
	switch {
	case first.Pos < e.Pos && first.Arrival/millisecond >= j.request.Began:
		// The tail took the batch at that position.
	case unsure:
		if placed && !j.request.LastResort {
			return errStale
		}
		j.reply.Gap = gapUnsure
	case j.bytes+len(out.Lines) > j.request.Bytes:
		j.reply.NextBytes = len(out.Lines)
	default:
		j.bytes, j.cut = j.bytes+len(out.Lines), out.Rest != 0
		j.reply.Batches = append(j.reply.Batches, out)
	}
	return nil
}

// firstCopy returns the first copy of an entry's batch that the tail may have shown, or else the entry. A tail reads masked
// copies too, so it shows a batch where it first meets it. Whether it showed one that has expired is for the gateway to decide.
func (j *tailJob) firstCopy(e *segment.Entry) (segment.Entry, error) {
	earlier, err := j.log.Replaced(e)
	since := max((j.request.Began-j.request.Early)*millisecond, j.log.Store().HorizonOf(e.Dataset))
	for _, each := range earlier {
		if each.Arrival >= since {
			return each, err
		}
	}
	return *e, err
}

// mayBeForgotten reports whether a batch could be one that the tail has passed
// and no longer lists. It is not, if this log had all of those before its first copy came.
// Another replica may be able to tell, if they are placed in some log.
// Whether it was shown from another shard is for the gateway to decide.
// A repair can append a cold batch again, so its position does not show that it came after a jump.
func (j *tailJob) mayBeForgotten(b *msg.TailedBatch, first line.Pos, cold bool) (unsure, placed bool) {
	for _, f := range j.request.Forgotten {
		if !f.Covers(b) || b.Diverted && f.Kind != msg.JumpedOver {
			continue
		}
		if f.In.Incarnation == 0 || cold && f.Kind == msg.JumpedOver {
			return true, false
		}
		by, known := holding(j.log, j.logs, f.In)
		unsure = unsure || !known || b.Pos <= by || first <= by && f.Kind != msg.JumpedOver
	}
	return unsure, true
}
