package ingest

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Any keyed request may be the retry of one from before a change of the rules, however its lines are dated. To spare
// new lines that question, a gateway asks every shard once, after each change, which times it holds from the present on.
// It also learns where there are diverted batches, which their homes know nothing of.

const (
	// surveyPatience is how long questions wait for a survey. After that they do without the diverted batches of shards that are down.
	surveyPatience = 2 * time.Second
	surveyPoll     = 5 * time.Millisecond
	maxAheadSpans  = 32
)

// survey tells of the batches that were made by rules before a revision. It is immutable.
type survey struct {
	rules settings.Revision
	// From from on, such a batch has its earliest time in ahead, unless it is on one of the shards that are still awaited.
	from     int64
	ahead    []shardmap.Span
	diverted []divertedSpan
	awaited  int
	began    time.Time
}

// divertedSpan covers the times of some batches for which a shard stood in.
type divertedSpan struct {
	shard line.ShardID
	times shardmap.Span
}

func (s *survey) covers(rules settings.Revision) bool {
	return s != nil && s.awaited == 0 && s.rules.Compare(rules) >= 0
}

// standIns returns the shards that may have a diverted batch with that earliest time.
func (s *survey) standIns(minTime int64) (shards []line.ShardID) {
	if s == nil {
		return nil
	}
	for _, d := range s.diverted {
		if d.times.Has(max(minTime, 0)) {
			shards = append(shards, d.shard)
		}
	}
	return shards
}

// AreNew reports whether it is known that no batch of any of the records was made by rules before a revision. It does not wait.
func (w *Writer) AreNew(records []line.Record, before settings.Revision) bool {
	s := w.surveyed.Load()
	if !s.covers(before) {
		return false
	}
	for i := range records {
		at := records[i].Time
		if at < s.from || slices.ContainsFunc(s.ahead, func(span shardmap.Span) bool { return span.Has(at) }) {
			return false
		}
	}
	return true
}

// awaitSurvey returns the best that is known of the batches from before some rules, which may be nil.
func (w *Writer) awaitSurvey(ctx context.Context, rules settings.Revision) *survey {
	for {
		if whole := w.surveyed.Load(); whole.covers(rules) {
			return whole
		}
		s := w.surveying.Load()
		if s == nil || time.Since(s.began) > surveyPatience || !sleep.For(ctx, surveyPoll) {
			return s
		}
	}
}

// resurvey starts a survey, if a map has a change that none covers. The caller holds mu.
func (w *Writer) resurvey(m *shardmap.Map) {
	rules, last := m.Settings.LastIntakeChange(), w.surveying.Load()
	if rules == (settings.Revision{}) || m.ClusterVersion < shardmap.FourthClusterVersion || last != nil && last.rules == rules || w.ctx.Err() != nil {
		return
	}
	w.stopSurvey()
	ctx, stop := context.WithCancel(w.ctx)
	s := survey{rules: rules, awaited: m.Searched(), began: time.Now()}
	if last != nil {
		s.diverted = last.diverted // until each shard has answered again
	}
	w.stopSurvey = stop
	w.surveying.Store(new(s))
	w.tasks.Go(func() { w.runSurvey(ctx, s) })
}

func (w *Writer) runSurvey(ctx context.Context, s survey) {
	var err error
	s.from, err = w.now(ctx)
	if err != nil {
		return
	}
	update := func(change func()) {
		w.mu.Lock()
		defer w.mu.Unlock()
		change()
		if ctx.Err() == nil {
			w.surveying.Store(new(s))
		}
	}
	var asking sync.WaitGroup
	for shard := range line.ShardID(s.awaited) {
		question := &msg.AskHeld{Shard: shard, Rules: s.rules, SurveyFrom: s.from}
		asking.Go(func() {
			// One replica's word shows that a shard has stood in. The shard's last word may have to wait for a dead member.
			heard := w.askShard(ctx, question, func(a *msg.Held) { update(func() { s.addDiverted(shard, a.Diverted) }) })
			if heard != nil {
				update(func() { s.add(shard, heard) })
			}
		})
	}
	asking.Wait()
	if s.awaited > 0 {
		return
	}
	w.surveyed.Store(&s)
	w.surveyFile.save(&s)
}

// add takes one shard's answers. It leaves the slices of earlier copies as they were.
func (s *survey) add(shard line.ShardID, heard answers) {
	s.awaited--
	s.ahead = slices.Clone(s.ahead)
	s.diverted = slices.DeleteFunc(slices.Clone(s.diverted), func(d divertedSpan) bool { return d.shard == shard })
	for _, a := range heard {
		for _, span := range a.Ahead {
			s.ahead = shardmap.AddSpan(s.ahead, span, maxAheadSpans)
		}
		s.addDiverted(shard, a.Diverted)
	}
}

// addDiverted widens the times for which a shard has stood in. It leaves the slices of earlier copies as they were.
func (s *survey) addDiverted(shard line.ShardID, spans []shardmap.Span) {
	if len(spans) == 0 {
		return
	}
	var all []divertedSpan
	var own []shardmap.Span
	for _, d := range s.diverted {
		if d.shard == shard {
			own = append(own, d.times)
		} else {
			all = append(all, d)
		}
	}
	for _, span := range spans {
		own = shardmap.AddSpan(own, span, maxAheadSpans)
	}
	for _, span := range own {
		all = append(all, divertedSpan{shard, span})
	}
	s.diverted = all
}
