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
	// maxRunDelay is the longest that a run which has failed waits to be tried again.
	maxRunDelay = 4 * time.Second
	// While other searches are waiting, a slot rests after a run for up to restFactor times as long as that took.
	restFactor, maxRest = 9, 10 * time.Second
	// Runs start at up to headroom times the rate that the gateway's rules need, or at leastRate a second.
	// So the rules that are due together, as after an outage, do not take the cluster just when engineers want it.
	headroom, leastRate = 1.25, 10
	// Missed runs start catchUpFactor times as often, which makes up ten minutes in under three.
	catchUpFactor = 4
)

// startRuns gives the free slots to the rules whose turns are first. needed is the runs a second of all the gateway's rules.
func (s *Service) startRuns(ctx context.Context, due []*entry, needed float64, now time.Time) {
	slices.SortFunc(due, func(a, b *entry) int { return a.turn().Compare(b.turn()) })
	for _, e := range due {
		rule := e.state.Rule
		if !s.hasSlot(rule.Role) {
			continue
		}
		if wait := time.Until(s.nextStart); wait > 0 {
			s.paced.Reset(wait)
			return
		}
		at, probe := e.nextRun(now)
		rate := max(headroom*needed, leastRate)
		if e.state.IsLate(now) && e.run.failures == 0 {
			rate *= catchUpFactor
		}
		s.nextStart = time.Now().Add(time.Duration(float64(time.Second) / rate))
		e.run.begin()
		s.running = append(s.running, rule.Role)
		s.tasks.Go(func() {
			began := time.Now()
			answer, err := s.evaluate(ctx, rule, at)
			if err == nil && s.isRefusing() {
				err = errRefusing
			}
			s.runs.WithLabelValues(outcomeOf(err)).Inc()
			ended := s.now()
			s.update(func() {
				heldUp := s.mayHaveHeldUpSenders(e, began, now)
				e.run.end(err, maxRunDelay)
				s.readSettings() // The query may have made the gateway learn of a change.
				s.follow(e, rule.Key(), ended)
				switch wanted, isDue := e.state.Due(now); {
				case ctx.Err() != nil, e.state.Rule != rule:
				case err == nil && !e.waited && heldUp:
					e.awaitSenders()
				case probe:
					e.finishProbe(at, err)
				case !isDue || !wanted.Equal(at): // Another gateway's state has come meanwhile.
				case err != nil:
					e.failRun(at, time.Since(began), err, ended)
					e.edited()
				default:
					e.finishRun(answer, ended)
					e.edited()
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

// evaluate runs a rule over the range that ends at a time.
func (s *Service) evaluate(ctx context.Context, rule settings.Alert, at time.Time) (_ alert.Answer, err error) {
	defer func() { // A rule that ended this gateway would pass to the next, and so end them all.
		if p := recover(); p != nil {
			s.config.Log.Error("an alert rule hit a bug", "rule", rule.Key(), "panic", p, "stack", string(debug.Stack()))
			err = errors.New("the query hit a bug, which the gateway has logged")
		}
	}()
	reply, err := s.config.Query(ctx, rule.Role, rule.Cluster, rule.Query, at.Add(-time.Duration(rule.Over)), at, runTimeout)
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
