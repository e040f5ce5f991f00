package alerting

import (
	"cmp"
	"context"
	"errors"
	"runtime/debug"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/alert"
	"github.com/shardlight/shardlight/internal/model/settings"
)

const (
	// A gateway makes up to slots runs at once. One role's slow rules leave room for the others'.
	slots, slotsPerRole = 4, 2
	// runTimeout is less than any State.Patience, so a rule that fails can say why.
	runTimeout = 8 * time.Second
	// While other searches are waiting, a slot rests after a run for up to restFactor times as long as that took.
	restFactor, maxRest = 9, 10 * time.Second
	// Runs start at up to headroom times the rate that the gateway's rules need, or at leastRate a second.
	// So the rules that are due together, as after an outage, do not take the cluster just when engineers want it.
	headroom, leastRate = 1.25, 10
)

// startRuns gives the free slots to the rules whose turns are first. needed is the runs a second of all the gateway's rules.
func (s *Service) startRuns(ctx context.Context, due []*entry, needed float64, now time.Time) {
	slices.SortFunc(due, func(a, b *entry) int { return a.turn().Compare(b.turn()) })
	for _, e := range due {
		rule, last := e.state.Rule, e.state.Evaluated
		if !s.hasSlot(rule.Role) {
			continue
		}
		if wait := time.Until(s.nextStart); wait > 0 {
			s.paced.Reset(wait)
			return
		}
		s.nextStart = time.Now().Add(time.Duration(float64(time.Second) / max(headroom*needed, leastRate)))
		at, _ := e.state.Due(now)
		e.run.begin()
		s.running = append(s.running, rule.Role)
		s.tasks.Go(func() {
			began := time.Now()
			answer, err := s.evaluate(ctx, rule, at)
			s.runs.WithLabelValues(outcomeOf(err)).Inc()
			s.update(func() {
				e.run.end(err)
				if overtaken := e.state.Removed || e.state.Rule != rule || !e.state.Evaluated.Equal(last); !overtaken {
					e.finishRun(answer, err)
				}
			})
			s.rest(ctx, time.Since(began))
			s.update(func() {
				i := slices.Index(s.running, rule.Role)
				s.running = slices.Delete(s.running, i, i+1)
			})
		})
	}
}

// turn is one every after the rule was last tried, or came to this gateway. A frequent rule so passes a backlog of others.
func (e *entry) turn() time.Time {
	return cmp.Or(e.run.began, e.soundAt).Add(time.Duration(e.state.Rule.Every))
}

func (s *Service) hasSlot(role string) bool {
	own := 0
	for _, other := range s.running {
		if other == role {
			own++
		}
	}
	return len(s.running) < slots && own < slotsPerRole
}

func (e *entry) finishRun(answer alert.Answer, err error) {
	e.edited()
	if err != nil {
		e.state.Error = err.Error()
		return
	}
	e.state.Observe(answer)
	if e.state.Error == "" {
		e.soundAt = time.Now()
	}
}

// evaluate runs a rule over the range that ends at a time.
func (s *Service) evaluate(ctx context.Context, rule settings.Alert, at time.Time) (_ alert.Answer, err error) {
	defer func() { // A rule that ended this gateway would pass to the next, and so end them all.
		if p := recover(); p != nil {
			s.config.Log.Error("an alert rule hit a bug", "rule", rule.Key(), "panic", p, "stack", string(debug.Stack()))
			err = errors.New("the query hit a bug, which the gateway has logged")
		}
	}()
	reply, err := s.config.Query(ctx, rule.Role, rule.Query, at.Add(-time.Duration(rule.Over)), at, runTimeout)
	if err != nil {
		return alert.Answer{}, err
	}
	return alert.AnswerOf(rule, at, reply)
}

// rest leaves the cluster to engineers, as far as they need it, after a run that took so long.
func (s *Service) rest(ctx context.Context, took time.Duration) {
	strain := s.config.Strain()
	s.mu.Lock()
	if !s.cutOff() {
		strain = max(strain, s.strain)
	}
	s.mu.Unlock()
	sleep.For(ctx, min(time.Duration(float64(took)*restFactor*strain), maxRest))
}
