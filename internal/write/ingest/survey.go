package ingest

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/write/survey"
)

// Any keyed request may be the retry of one from before a change of the rules, however its lines are dated. To spare
// new lines that question, a gateway asks every shard once, after each change and each restore, which times it holds.
// It also learns where there are diverted batches, which their homes know nothing of.

// surveyKeepers is how many nodes keep the surveys for other gateways.
const surveyKeepers = 32

// progress is a survey under way. It is immutable.
type progress struct {
	*survey.Survey
	awaited []line.ShardID
	began   time.Time
}

func newProgress(s survey.Survey, m *shardmap.Map) progress {
	p := progress{Survey: &s, began: time.Now()}
	for shard := range line.ShardID(m.Searched()) {
		p.awaited = append(p.awaited, shard)
	}
	return p
}

// IsSurveyed reports whether every shard has told which times it held at a change.
func (w *Writer) IsSurveyed(change settings.Revision) bool {
	layout := w.layout.Load()
	return layout != nil && w.surveys.Covering(change, layout.Settings.WholeRestore().Changed) != nil
}

// newerThan returns a test of whether a survey has shown that no batch from before a change has some earliest time.
func (w *Writer) newerThan(change settings.Revision) func(minTime int64) bool {
	restore := w.layout.Load().Settings.WholeRestore()
	s := w.surveys.Covering(change, restore.Changed)
	return func(minTime int64) bool {
		return s != nil && minTime >= s.From && !s.MayHave(minTime) && !restore.MayBring(minTime)
	}
}

// resurvey starts a survey, if a map has a change or a restore that is new to this gateway. The caller holds mu.
func (w *Writer) resurvey(m *shardmap.Map) {
	s := survey.Survey{Rules: m.Settings.LastIntakeChange(), Restored: m.Settings.WholeRestore().Changed, KnowsPast: true}
	last := w.surveying.Load()
	if s.Rules == (settings.Revision{}) || last != nil && last.Rules == s.Rules && last.Restored == s.Restored || w.ctx.Err() != nil {
		return
	}
	w.stopSurvey()
	ctx, stop := context.WithCancel(w.ctx)
	p := newProgress(s, m)
	w.stopSurvey = stop
	w.surveying.Store(new(p))
	w.shareSurveys(ctx)
	if w.surveys.Covering(s.Rules, s.Restored) == nil {
		w.tasks.Go(func() {
			if whole := w.runSurvey(ctx, p, func(p progress) { w.surveying.Store(&p) }); whole != nil {
				w.surveys.Add(*whole)
				w.shareSurveys(ctx)
			}
		})
	}
}

// runSurvey asks the awaited shards, and calls report under mu after each has answered. It returns nil if ctx ends first.
func (w *Writer) runSurvey(ctx context.Context, p progress, report func(progress)) *survey.Survey {
	from, err := w.now(ctx)
	if err != nil {
		return nil
	}
	p.Survey = new(*p.Survey)
	p.From = from
	var asking sync.WaitGroup
	rules := p.Rules
	for _, shard := range p.awaited {
		asking.Go(func() {
			heard := w.askShard(ctx, &inquiry{AskHeld: msg.AskHeld{Shard: shard, Rules: rules, SurveyFrom: from}})
			w.mu.Lock()
			defer w.mu.Unlock()
			if ctx.Err() == nil {
				p.Survey = p.With(shard, slices.Collect(maps.Values(heard)))
				p.awaited = slices.DeleteFunc(slices.Clone(p.awaited), func(each line.ShardID) bool { return each == shard })
				report(p)
			}
		})
	}
	asking.Wait()
	if len(p.awaited) > 0 {
		return nil
	}
	return p.Survey
}

// shareSurveys starts to exchange the whole surveys with each node that keeps them, as soon as that answers.
func (w *Writer) shareSurveys(ctx context.Context) {
	layout, keepers := w.layout.Load(), 0
	for _, node := range layout.Nodes {
		if node.State == shardmap.Removed || keepers == surveyKeepers {
			continue
		}
		keepers++
		w.tasks.Go(func() {
			for delay := askDelays.Min; ctx.Err() == nil; delay = askDelays.Next(delay) {
				reply, _ := w.CallNode(ctx, node.ID, &msg.AskHeld{Exchange: true, Surveys: w.surveys.Bytes()}) // Any failure is worth another try.
				if held, ok := reply.(*msg.Held); ok {
					w.surveys.Merge(held.Surveys)
					return
				}
				sleep.For(ctx, delay)
			}
		})
	}
}
