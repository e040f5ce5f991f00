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

// AreNew reports whether it is known that no batch of any of the records was made by rules before a revision. It does not wait.
func (w *Writer) AreNew(records []line.Record, before settings.Revision) bool {
	layout := w.layout.Load()
	if layout == nil {
		return false
	}
	restore := layout.Settings.WholeRestore()
	s := w.surveys.Covering(before, restore.Changed)
	return s != nil && !slices.ContainsFunc(records, func(r line.Record) bool { return r.Time < s.From || s.MayHave(r.Time) || restore.MayBring(r.Time) })
}

// resurvey starts a survey, if a map has a change or a restore that is new to this gateway. The caller holds mu.
func (w *Writer) resurvey(m *shardmap.Map) {
	s := survey.Survey{Rules: m.Settings.LastIntakeChange(), Restored: m.Settings.WholeRestore().Changed, KnowsPast: m.ClusterVersion >= shardmap.FifthClusterVersion}
	last := w.surveying.Load()
	if s.Rules == (settings.Revision{}) || m.ClusterVersion < shardmap.FourthClusterVersion || last != nil && last.Rules == s.Rules && last.Restored == s.Restored || w.ctx.Err() != nil {
		return
	}
	w.stopSurvey()
	ctx, stop := context.WithCancel(w.ctx)
	p := progress{Survey: &s, began: time.Now()}
	for shard := range line.ShardID(m.Searched()) {
		p.awaited = append(p.awaited, shard)
	}
	w.stopSurvey = stop
	w.surveying.Store(new(p))
	w.shareSurveys(ctx)
	if w.surveys.Covering(s.Rules, s.Restored) == nil {
		w.tasks.Go(func() { w.runSurvey(ctx, p) })
	}
}

func (w *Writer) runSurvey(ctx context.Context, p progress) {
	from, err := w.now(ctx)
	if err != nil {
		return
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
				w.surveying.Store(new(p))
			}
		})
	}
	asking.Wait()
	if len(p.awaited) == 0 {
		w.surveys.Add(*p.Survey)
		w.shareSurveys(ctx)
	}
}

// shareSurveys starts to exchange the whole surveys with each node that keeps them, as soon as that answers.
func (w *Writer) shareSurveys(ctx context.Context) {
	layout, keepers := w.layout.Load(), 0
	for _, node := range layout.Nodes {
		if node.State == shardmap.Removed || keepers == surveyKeepers || layout.ClusterVersion < shardmap.FifthClusterVersion {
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
