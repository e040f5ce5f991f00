package alerting

import (
	"errors"
	"time"

	"github.com/shardlight/shardlight/internal/model/alert"
)

// A rule that is behind makes up its runs in order. It gives some up only where they would keep it from the present:
// if a past range fails while the present answers, or if it gains too little.

const (
	// maxStrikes is how often in a row a past range must fail, each time just after the present has answered.
	maxStrikes = 4
	// skipFactor times as much is skipped as such a failure took, so that slow ones let the rule catch up too.
	skipFactor = 4
	// sendersPatience is how long the senders that an outage has held up may take to try again.
	sendersPatience = 10 * time.Second
	// gainPeriod is the time over which a late rule's gain is measured. outageFailures in a row begin it again.
	gainPeriod, outageFailures = 30 * time.Second, 3
)

// catchUp is a gateway's progress in making up a rule's runs.
type catchUp struct {
	// probe says that the next run only tries the present. answered is that run's time, if it has just worked.
	probe    bool
	answered time.Time
	strikes  int
	// failed says that a run has, since the last that counted. waited says that senders have had their time since the outage.
	failed, waited bool
	// The rule had lag at lateSince.
	lateSince time.Time
	lag       time.Duration
}

// nextRun returns the time of the rule's next run, and whether that is a probe.
func (e *entry) nextRun(now time.Time) (at time.Time, probe bool) {
	at, _ = e.state.Due(now)
	if present := alert.LatestRun(e.state.Rule, now); e.probe && present.After(at) {
		return present, true
	}
	return at, false
}

// mayHaveHeldUpSenders reports whether there are signs of an outage just before a run that began at some time.
func (s *Service) mayHaveHeldUpSenders(e *entry, began, now time.Time) bool {
	_, refused := s.config.LastWrites()
	isRecent := func(trouble time.Time) bool { return began.Sub(trouble) < sendersPatience }
	return e.state.IsLate(now) || !e.state.Evaluated.IsZero() && (e.failed || isRecent(s.returned) || isRecent(refused))
}

var errRefusing = errors.New("the gateway can save no lines, so the answer may lack some")

// isRefusing reports whether every sender that has tried lately has failed. A few failures among many writes must not stop the rules.
func (s *Service) isRefusing() bool {
	saved, refused := s.config.LastWrites()
	return time.Since(refused) < sendersPatience && time.Since(saved) >= sendersPatience
}

// awaitSenders follows the first answer after an outage, which may lack the lines that were refused meanwhile.
func (e *entry) awaitSenders() {
	e.waited, e.run.retryAt = true, time.Now().Add(sendersPatience)
	if !e.soundAt.IsZero() {
		e.soundAt = e.soundAt.Add(sendersPatience)
	}
}

func (e *entry) finishProbe(at time.Time, err error) {
	e.probe, e.answered = false, at
	if err != nil {
		e.answered, e.strikes = time.Time{}, 0
	}
}

func (e *entry) failRun(at time.Time, took time.Duration, err error, now time.Time) {
	present := e.answered
	e.state.Error, e.probe, e.answered, e.failed = err.Error(), true, time.Time{}, true
	if e.run.failures >= outageFailures || errors.Is(err, errRefusing) {
		e.lateSince, e.waited = time.Time{}, false
	}
	if !present.After(at) {
		return
	}
	e.strikes++
	if e.strikes >= maxStrikes {
		e.state.Skip(at.Add(min(skipFactor*took, present.Sub(at)-1)), err.Error(), now)
		e.run.retryAt = time.Time{}
	}
}

func (e *entry) finishRun(answer alert.Answer, now time.Time) {
	e.state.Advance(answer, now)
	e.probe, e.answered, e.strikes, e.failed = false, time.Time{}, 0, false
	lag, elapsed := e.state.Lag(now), time.Since(e.lateSince)
	e.waited = e.waited && lag >= 0
	switch {
	case !e.state.IsLate(now):
		e.lateSince = time.Time{}
		if e.state.Error == "" {
			e.soundAt = time.Now()
		}
	case !e.lateSince.IsZero() && elapsed < gainPeriod:
	case e.lateSince.IsZero(), (e.lag-lag).Seconds()/elapsed.Seconds() > lag.Seconds()/alert.MaxCatchUp.Seconds():
		e.lateSince, e.lag = time.Now(), lag
	case lag >= time.Duration(e.state.Rule.Every):
		e.state.Skip(alert.LatestRun(e.state.Rule, now).Add(-1), "its runs cannot keep up: the cluster is busy, or rules are slow", now)
		e.lateSince = time.Time{}
	}
}
