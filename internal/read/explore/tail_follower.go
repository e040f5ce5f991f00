package explore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/remote"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/read/search"
	"github.com/shardlight/shardlight/internal/read/serve"
)

const (
	// A part that has failed is started again after retryPart, and one in a cluster with none of the datasets after retryIdlePart.
	retryPart, retryIdlePart = 250 * time.Millisecond, 5 * time.Second
	// firstPatience is how long the first checkpoint waits for a part. One that is later must rewind to when the tail began.
	// A part skips what is saved until it begins, so it gets little longer than a shard does.
	firstPatience = roundTimeout + 100*time.Millisecond
	// maxPartRoundBytes is several times the most that a tail sends between two checkpoints.
	maxPartRoundBytes = 32 << 20
)

var (
	errPartLate   = errors.New("the cluster has not answered yet")
	errPartBroke  = errors.New("the cluster's tail broke off")
	errPartFloods = errors.New("the cluster sent more than it may")
)

// tailPart is what a unionTail has passed on of one cluster.
type tailPart struct {
	search.TailPart
	// fromNow says that the tail is new, and does not rewind. now is the cluster's clock. Only these two are for the part's follower.
	fromNow bool
	now     func() int64

	place partPlace
	// trouble is why the cluster cannot be followed at the moment, or "". The other two are from its latest checkpoint.
	trouble string
	missing []api.Missing
	behind  bool
	// gapped has the reason for each shard's first gap in this connection.
	gapped map[int]string
	// doubts are from its latest summary, since no checkpoint has them.
	doubts []api.Missing
}

// partRound is the lines of one cluster up to a checkpoint, or else the summary of a connection, or an error.
type partRound struct {
	part *tailPart
	api.Checkpoint
	// place follows the lines, which have their cluster's name. count is their number.
	place    partPlace
	lines    []byte
	count    int64
	datasets []string
	summary  *api.Summary
	err      error
}

// follower keeps one part connected, and cuts its stream into rounds. It drops the lines of a round that breaks off, so they come again.
type follower struct {
	part   *tailPart
	place  partPlace
	rounds chan<- partRound
	// begun is closed once every part's first round has been taken. stop is when the tail ends.
	begun <-chan struct{}
	stop  scatter.Time
}

func (f *follower) run(ctx context.Context) {
	const leastConnection = 3 * roundTimeout / 2
	for fromNow := f.part.fromNow; ; fromNow = false {
		pause, err := f.connect(ctx, fromNow)
		if err != nil && ctx.Err() == nil {
			pause, _ = retryPart, f.hand(ctx, partRound{err: err})
		}
		if !sleep.For(ctx, pause) || f.stop-fanout.Now() < leastConnection {
			return
		}
	}
}

// connect follows one connection, and returns the pause before the next.
func (f *follower) connect(outer context.Context, fromNow bool) (pause time.Duration, err error) {
	ctx, cancel := context.WithCancelCause(outer)
	defer cancel(nil)
	asked, left := f.part.now()/millisecond, f.stop-fanout.Now()
	start := search.TailStart{Cursor: f.place.cursor, Timeout: max(left-minRoundTimeout, left/2)}
	s := &partStream{follower: f, ctx: outer, heard: func() bool { return true }}
	if fromNow {
		s.heard = sync.OnceValue(time.AfterFunc(firstPatience, func() { cancel(errPartLate) }).Stop)
		defer s.heard()
	} else if start.Cursor == "" { // The request is read within the Silence, or not heard.
		start.Rewind = min(time.Duration(max(asked-f.place.began, 0))*time.Millisecond+remote.Silence, maxRewind-time.Second)
	}
	switch err = f.part.Follow(ctx, start, s); {
	case errors.Is(context.Cause(ctx), errPartLate):
		return 0, errPartLate
	case err != nil || s.err != nil:
		return 0, cmp.Or(s.err, err)
	case s.head != nil && len(s.head.Datasets) == 0: // No line can have come before that answer.
		f.place.began = max(f.place.began, asked)
		return retryIdlePart, f.hand(outer, partRound{})
	case !s.ended:
		return 0, errPartBroke
	}
	return retryPart, nil
}

// hand blocks until the round has been taken, and the tail has begun.
func (f *follower) hand(ctx context.Context, r partRound) error {
	r.part, r.place = f.part, f.place
	select {
	case f.rounds <- r:
	case <-ctx.Done():
	}
	select {
	case <-f.begun:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// partStream reads one connection of a part.
type partStream struct {
	*follower
	ctx context.Context
	// heard reports whether the first checkpoint is in time.
	heard func() bool
	head  *api.Source
	// unread is the start of a record whose end has not come.
	unread []byte
	round  partRound
	ended  bool
	err    error
}

func (s *partStream) Write(data []byte) (int, error) {
	for record := range bytes.Lines(data) {
		if len(s.round.lines)+len(s.unread)+len(record) > maxPartRoundBytes {
			s.err = errPartFloods
		}
		if s.err != nil {
			break
		}
		if s.unread != nil || !bytes.HasSuffix(record, []byte("\n")) {
			s.unread = append(s.unread, record...)
			record = s.unread
		}
		if bytes.HasSuffix(record, []byte("\n")) {
			s.unread, s.err = nil, s.take(record)
		}
	}
	return len(data), s.err
}

func (s *partStream) take(record []byte) error {
	if s.head == nil {
		s.head = new(api.Source)
		return json.Unmarshal(record, s.head)
	}
	if bytes.HasPrefix(record, []byte(`{"id":`)) {
		s.round.lines, s.round.count = serve.AppendInCluster(s.round.lines, record, s.part.Cluster), s.round.count+1
		return nil
	}
	var trailer api.Trailer
	switch err := json.Unmarshal(record, &trailer); {
	case err == nil && trailer.Summary != nil:
		s.ended = true
		return s.hand(s.ctx, partRound{summary: trailer.Summary, datasets: s.head.Datasets})
	case err != nil || trailer.Checkpoint == nil || !isPartCursor(cmp.Or(trailer.Checkpoint.Cursor, s.place.cursor)):
		return errPartBroke
	case !s.heard():
		return errPartLate
	}
	round := s.round
	round.Checkpoint, round.datasets = *trailer.Checkpoint, s.head.Datasets
	s.round, s.place = partRound{}, partPlace{cursor: cmp.Or(round.Cursor, s.place.cursor)}
	return s.hand(s.ctx, round)
}
