package explore

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/read/search"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	defaultTailTimeout = time.Minute

	// A round has roundTimeout, so that a dead shard cannot hold up a checkpoint.
	// None starts with less than minRoundTimeout of the tail's own time left.
	roundTimeout, minRoundTimeout = 900 * time.Millisecond, 250 * time.Millisecond
	// quietFor is how long a tail with no news goes between checkpoints.
	// After maxQuiet one is sent even in the middle of a round.
	quietFor, maxQuiet = 500 * time.Millisecond, 850 * time.Millisecond

	// The shards that are behind share backlogBytes of credit in a round, and the others
	// pollBytes. One batch may overdraw, as batches are shown whole up to partBytes. Most tails are never
	// behind, so backlogBytes is borrowed for each round, and is leastBacklogBytes if that fails.
	backlogBytes, leastBacklogBytes, pollBytes = 768 << 10, 64 << 10, 192 << 10

	// A reply is put off up to maxPutOff times in a row, if its inquiry gets no answer.
	maxPutOff = 3

	missingMatching = "the query is costly, and is still being matched against a batch of new lines"
	missingSettings = "the settings may have changed while the shard was asked"
)

// errOtherDatasets ends a tail early. Its client is told why when it asks again.
var errOtherDatasets = errors.New("the tail's datasets are no longer those of its cursor")

// tail is a gateway's side of one connection of a live tail.
type tail struct {
	call    *search.Call
	pollers *pollers
	// poller is nil until the first round has ended. polledAt is when the last poll that was taken began.
	poller      *poller
	polledAt    scatter.Time
	request     msg.Tail
	progress    *progress
	shards      []tailShard
	nextUp      int // the shard that is first in line for the backlog's credit
	begun       bool
	inWideRound bool
	told        int // the most shards that a replica has said that there are
	// beginAt, if the tail rewinds, is when it is to have begun.
	rewinds bool
	beginAt scatter.Time

	now     int64             // when this round began, in the cluster's Unix milliseconds
	batches []msg.TailedBatch // of this round
	gaps    []api.Gap
	// undecided are the round's replies that await an inquiry.
	undecided []shardReply

	// followed are the datasets that progress has.
	followed   line.DatasetList
	lastCursor string
	advanced   bool // A reply has been taken since lastCursor was made.
	lastSent   scatter.Time
	lines      int64
	stats      api.Stats
}

type tailShard struct {
	credit    int
	owed      bool // this round has yet to hear from it
	behind    bool
	nextBytes int
	heardAt   scatter.Time
	missing   string // why it did not answer the last time that it was asked
	// gap is the reason for the shard's first gap in this connection.
	gap string
	// putOff counts its replies that were put off since an inquiry was last answered.
	putOff int
	// moved is set once this connection has passed one of its matching batches, or reached its end.
	moved bool
}

// leaveOut ends the shard's part in a round, and keeps its place.
func (s *tailShard) leaveOut(reason string) { s.owed, s.behind, s.missing = false, false, reason }

// serveTail serves /api/v1/tail.
func serveTail(c *search.Call, all *pollers) error {
	plan, err := c.PlanWithNoRange("a tail")
	switch {
	case err != nil:
		return err
	case c.Remotes() > 0:
		return serveUnionTail(c, plan, all.serveOwnTail)
	}
	return all.serveOwnTail(c, plan)
}

// serveOwnTail follows this cluster's shards.
func (all *pollers) serveOwnTail(c *search.Call, plan query.Encoded) (err error) {
	t := &tail{call: c, pollers: all, request: msg.Tail{Plan: plan}, shards: make([]tailShard, c.Shards), progress: &progress{shards: make([]shardProgress, c.Shards)}}
	if text := c.Form.Get("cursor"); text != "" {
		t.progress, err = parseCursor(text, c.CursorSubject(c.Form.Get("q")))
		if err != nil {
			return err
		}
		t.begun = true
	}
	if err := t.readRewind(); err != nil {
		return err
	}
	if err := t.followDatasets(); err != nil {
		return err
	}
	c.Budget.Timeout, err = c.Duration("timeout", defaultTailTimeout, search.MaxTimeout)
	if err != nil {
		return err
	}
	if err := c.Admit(leastBacklogBytes+pollBytes, true); err != nil {
		return err
	}
	all.ended.begin(t.progress)
	err = t.follow()
	all.ended.end(t.progress) // before the summary, on which a client reconnects
	if err != nil && !errors.Is(err, errOtherDatasets) {
		return err
	}
	summary := c.Fanout.Summary(math.MaxInt64, func(shard line.ShardID) string {
		return cmp.Or(t.shards[shard].missing, t.shards[shard].gap)
	})
	t.stats.ElapsedMS = float64((fanout.Now() - c.Budget.Arrival).Microseconds()) / 1000
	summary.Lines, summary.Next, summary.Stats = t.lines, t.lastCursor, t.stats
	return c.Finish(&summary)
}

// follow takes the gateway's polls until the timeout. Between polls it drains the shards that are behind.
func (t *tail) follow() error {
	defer t.leavePoller()
	err := t.round(&poll{began: fanout.Now()}) // It has no replies, so every shard is asked.
	for err == nil && t.call.Budget.Stop()-fanout.Now() >= minRoundTimeout {
		if next, ended := t.nextPoll(); next != nil || t.shardsBehind() > 0 {
			err = t.round(next)
		} else {
			err = t.awaitPoll(ended)
		}
	}
	return err
}

// renew starts a new fan-out, in which no shard is excluded and every replica
// passes a new barrier.
func (t *tail) renew(budget scatter.Budget) {
	t.call.Renew(budget)
	t.call.Fanout.Learn(t.told)
	t.progress.strays, t.progress.removals = t.call.Strays(), t.call.RemovalMillis()
	t.progress.extend(t.call.Shards, t.begun)
	t.shards = append(t.shards, make([]tailShard, t.call.Shards-len(t.shards))...)
	t.call.Fanout.Use(t)
}

// round asks the shards that are behind. After a poll, which may be nil, it also asks those that the poll cannot speak for.
func (t *tail) round(p *poll) error {
	c := t.call
	if !c.Rechoose(t.roundBudget()) || t.followDatasets() != nil {
		return errOtherDatasets
	}
	t.renew(t.roundBudget())
	t.oweAll(p != nil)
	if c.Unvouched() {
		for i := range t.shards {
			t.shards[i].leaveOut(search.ReasonUnvouched)
		}
		if p != nil {
			t.polledAt = p.began
		}
	} else if p != nil && (t.poller == nil || t.poller.datasets == c.Datasets) {
		borrowed := t.takePoll(p)
		defer c.Repay(borrowed)
	}
	backlog := leastBacklogBytes
	if t.shardsBehind() > 0 && c.Borrow(backlogBytes+pollBytes) {
		defer c.Repay(backlogBytes + pollBytes)
		backlog = backlogBytes
	}
	asked := t.grant(backlog)
	if t.isWide(len(asked)) {
		queued := fanout.Now()
		if err := t.awaitWideRound(); err != nil {
			return err
		}
		if fanout.Now()-queued > maxPoll { // It has missed polls, so the other shards would need the next wide round.
			t.oweAll(true)
			asked = t.grant(backlog)
		}
		t.renew(t.roundBudget())
	}
	t.now = c.Now() / millisecond
	if err := t.ask(asked); err != nil {
		return err
	}
	for _, shard := range asked {
		if s := &t.shards[shard]; s.owed {
			s.missing, s.behind = c.Fanout.Unfinished(shard), false
		}
	}
	t.begun = true
	if err := t.inquire(); err != nil {
		return err
	}
	if len(t.batches) == 0 && len(t.gaps) == 0 && t.lastSent != 0 && fanout.Now()-t.lastSent < quietFor {
		return nil
	}
	return t.writeRound()
}

func (t *tail) oweAll(owed bool) {
	for i := range t.shards {
		t.shards[i].owed = owed
	}
}

func (t *tail) roundBudget() scatter.Budget {
	now := fanout.Now()
	return scatter.Budget{Arrival: now, Timeout: min(roundTimeout, t.call.Budget.Stop()-now)}
}

// ask runs the fan-out until those shards have answered, or its time is up.
func (t *tail) ask(shards []line.ShardID) error {
	c := t.call
	if len(shards) == 0 {
		return nil
	}
	c.Fanout.Ask(shards...)
	defer t.endWideRound()
	for c.Fanout.Open() > 0 {
		if !t.isWide(c.Fanout.Open()) {
			t.endWideRound()
		}
		if err := t.wait(c.Budget.Deadline()); err != nil && !errors.Is(err, fanout.ErrDeadline) {
			return err
		}
	}
	stats := c.Fanout.Summary(math.MaxInt64, func(line.ShardID) string { return "" }).Stats
	t.stats.ShardRequests += stats.ShardRequests
	t.stats.Hedges += stats.Hedges
	t.stats.Failovers += stats.Failovers
	return nil
}

// inquire runs the round's inquiry, and takes the replies that await it. If a shard does not answer, a reply
// may be put off, which is to drop it and ask again. None is before its shard has moved, so that a short connection moves on too.
func (t *tail) inquire() error {
	if len(t.undecided) == 0 {
		return nil
	}
	if err := t.writeRound(); err != nil {
		return err
	}
	q := newInquiry(t.progress, t.undecided)
	for shards := q.nextPass(); len(shards) > 0; shards = q.nextPass() {
		t.renew(t.roundBudget())
		t.call.Fanout.Use(q)
		if err := t.ask(shards); err != nil {
			return err
		}
	}
	for _, reply := range t.undecided {
		switch s := &t.shards[reply.shard]; {
		case len(q.silent) == 0:
			s.putOff = 0
		case s.moved && s.putOff < maxPutOff:
			s.putOff++
			continue
		}
		t.take(reply.shard, reply.Tailed, q)
	}
	t.undecided = nil
	return nil
}

// wait is Call.Wait, and meanwhile sends a checkpoint if one is due.
func (t *tail) wait(until scatter.Time) error {
	if t.lastSent == 0 { // The first checkpoint says where every shard begins.
		return t.call.Wait(until)
	}
	if err := t.writeIfQuiet(); err != nil {
		return err
	}
	return t.call.Wait(min(until, t.lastSent+maxQuiet))
}

func (t *tail) writeIfQuiet() error {
	if fanout.Now() < t.lastSent+maxQuiet {
		return nil
	}
	return t.writeRound()
}

// writeRound sends the lines that have come, and the checkpoint that follows them.
func (t *tail) writeRound() error {
	t.endWideRound()
	t.progress.trim(t.now)
	if err := t.writeLines(); err != nil {
		return err
	}
	return t.writeCheckpoint()
}

func (t *tail) shardsBehind() (behind int) {
	for i := range t.shards {
		if t.shards[i].behind {
			behind++
		}
	}
	return behind
}

// grant shares out a round's credit, of which backlog is for the shards that are behind. It returns the shards to ask.
func (t *tail) grant(backlog int) (asked []line.ShardID) {
	behind, owed := t.shardsBehind(), 0
	for i := range t.shards {
		if t.shards[i].owed {
			owed++
		}
	}
	left, first := backlog, t.nextUp
	for k := range t.shards {
		i := (first + k) % len(t.shards)
		s := &t.shards[i]
		if s.behind && slices.ContainsFunc(t.undecided, func(r shardReply) bool { return int(r.shard) == i }) {
			continue // Its reply to the poll awaits the inquiry.
		}
		if s.behind {
			s.credit = max(backlog/behind, s.nextBytes)
			s.owed = s.credit <= left || left == backlog
			if s.owed {
				left, t.nextUp = left-s.credit, i+1
			} else {
				left = 0 // so that it is first in the next round
			}
		} else {
			s.credit = pollBytes / max(owed, 1)
		}
		if s.owed {
			asked = append(asked, line.ShardID(i))
		}
	}
	return asked
}

func (t *tail) Request(shard line.ShardID) msg.Request {
	t.progress.request(shard, &t.request)
	t.request.Bytes, t.request.Broad = t.shards[shard].credit, t.shards[shard].behind
	t.request.Rewind = 0
	if len(t.request.Bookmarks) == 0 {
		t.request.Rewind = t.rewind()
	}
	return &t.request
}

func (t *tail) Excluded(line.ShardID) {}

func (t *tail) Reply(shard line.ShardID, reply msg.Reply) error {
	m, ok := reply.(*msg.Tailed)
	if !ok || len(m.Bookmarks) == 0 {
		return fmt.Errorf("a tail was answered with a bad %T", reply)
	}
	if t.call.ChoiceStands() {
		t.hear(shard, m, fanout.Now())
	} else { // The reply may have passed over lines of a dataset that the tail now has.
		t.shards[shard].leaveOut(missingSettings)
	}
	return nil
}

// hear takes a reply that had come by some time, or keeps it for an inquiry.
func (t *tail) hear(shard line.ShardID, m *msg.Tailed, by scatter.Time) {
	t.shards[shard].heardAt = by
	t.told = max(t.told, m.Shards)
	t.progress.extend(t.told, t.begun)
	if t.progress.needsInquiry(shardReply{shard, m}) {
		s := &t.shards[shard]
		s.owed, s.missing, s.behind = false, "", true
		t.undecided = append(t.undecided, shardReply{shard, m})
	} else {
		t.take(shard, m, nil)
	}
}

// take moves the tail past a reply.
func (t *tail) take(shard line.ShardID, m *msg.Tailed, q *inquiry) {
	s := &t.shards[shard]
	beginsAtEnd := m.Jumped && len(t.progress.shards[shard].bookmarks) == 0
	show, gap, more := t.progress.advance(shard, m, t.now, q)
	s.owed, s.missing, s.behind, s.nextBytes = false, "", more, m.NextBytes
	t.advanced = true
	s.moved = s.moved || !more || len(m.Batches) > 0
	if m.Matching {
		s.missing = missingMatching
	}
	switch {
	case beginsAtEnd && t.rewinds:
		gap = cmp.Or(m.Gap, gapNotRewound)
	case beginsAtEnd && t.begun:
		gap = gapLateStart
	}
	if gap != "" {
		t.gaps, s.gap = append(t.gaps, api.Gap{Shard: int(shard), Reason: gap}), cmp.Or(s.gap, gap)
	}
	t.batches = append(t.batches, show...)
	for i := range m.Batches {
		t.stats.LinesFromShards += int64(len(m.Batches[i].Times))
		t.stats.BytesFromShards += int64(len(m.Batches[i].Lines))
	}
}

// writeLines writes the round's lines in the order of their keys.
func (t *tail) writeLines() error {
	type timed struct {
		time int64
		text []byte
	}
	var lines []timed
	slices.SortFunc(t.batches, func(a, b msg.TailedBatch) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	for _, b := range t.batches {
		rest := b.Lines
		for _, time := range b.Times {
			end := bytes.IndexByte(rest, '\n') + 1
			lines, rest = append(lines, timed{time, rest[:end]}), rest[end:]
		}
	}
	t.batches = nil
	slices.SortStableFunc(lines, func(a, b timed) int { return cmp.Compare(a.time, b.time) })
	for _, l := range lines {
		if err := t.call.WriteOwnLine(l.text); err != nil {
			return err
		}
	}
	t.lines += int64(len(lines))
	return nil
}

func (t *tail) writeCheckpoint() error {
	checkpoint := api.Checkpoint{Gaps: t.gaps, Behind: t.shardsBehind() > 0}
	if t.advanced || t.lastCursor == "" {
		if cursor := t.progress.cursor(t.call.CursorSubject(t.call.Form.Get("q"))); cursor != t.lastCursor {
			checkpoint.Cursor, t.lastCursor = cursor, cursor
		}
		t.advanced = false
	}
	for i := range t.shards {
		if reason := t.shards[i].missing; reason != "" {
			checkpoint.Missing = append(checkpoint.Missing, api.Missing{Shard: i, Reason: reason})
		}
	}
	checkpoint.Missing = append(checkpoint.Missing, t.call.Fanout.Unknown()...)
	t.gaps, t.lastSent = nil, fanout.Now()
	if err := json.NewEncoder(t.call).Encode(api.Trailer{Checkpoint: &checkpoint}); err != nil {
		return err
	}
	return t.call.Flush()
}
