package alerting

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/alert"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// brief is a rule whose storms can come and go within its range.
var brief = strings.Replace(storm, "over: 1m, every: 10s, for: 1m", "over: 5m, every: 2s, for: 4s", 1)

// burst gives a service a storm of some length, and waits for its end.
func (w *world) burst(service string, length time.Duration) {
	w.toggle(service)
	time.Sleep(length)
	w.toggle(service)
}

func (w *world) expectSkipped(want bool) {
	w.t.Helper()
	hints := w.firstRule(0).Hints
	w.do(func() {
		if (w.skipped != "") != want || (len(hints) > 0) != want {
			w.t.Errorf("a notice says that runs were skipped %q, and the list says %v", w.skipped, hints)
		}
	})
}

func TestEachMissedRunIsMadeUpOrReported(t *testing.T) {
	for name, c := range map[string]struct {
		outage        time.Duration
		before, after string
	}{
		"a short outage": {time.Minute, brief, brief},
		"a long outage":  {11 * time.Minute, brief, brief},
		"an edit":        {time.Minute, brief, strings.Replace(brief, ">100", ">50", 1)},
		"a new rule":     {time.Minute, "alerts: []", brief},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, c.before, func(w *world) {
				time.Sleep(time.Minute)
				w.do(func() { w.status = api.Partial })
				w.apply(brief)
				time.Sleep(c.outage)
				w.burst("pay", 7*time.Second)
				time.Sleep(30 * time.Second)
				w.apply(c.after)
				time.Sleep(time.Second)
				w.do(func() { w.status = api.Complete })
				w.after(time.Minute, "pay", firing, resolved)
				w.after(0, settings.FailingAlert, firing, resolved)
				w.expectSkipped(c.outage > alert.MaxCatchUp)
			})
		})
	}
}

func TestAnEditedRuleRunsAtOnceAndNeverInThePast(t *testing.T) {
	inWorld(t, 1, brief, func(w *world) {
		rare := strings.Replace(brief, "over: 5m, every: 2s", "over: 1d, every: 12h", 1)
		w.toggle("pay")
		w.after(10*time.Second, "pay", firing)
		w.apply(rare)
		w.after(time.Hour, "pay", firing)
		w.toggle("pay")
		time.Sleep(time.Second)
		w.apply(strings.Replace(rare, ">100", ">200", 1))
		w.after(5*time.Second, "pay", firing, resolved)
		time.Sleep(time.Hour)
		w.apply(brief)
		w.after(time.Minute, settings.FailingAlert)
	})
}

func TestAnEditToAShorterRangeLeavesNoTimeUnseen(t *testing.T) {
	inWorld(t, 1, brief, func(w *world) {
		time.Sleep(time.Minute)
		w.apply(strings.Replace(brief, "over: 5m, every: 2s", "over: 1d, every: 12h", 1))
		time.Sleep(10 * time.Second)
		w.burst("pay", 7*time.Second)
		time.Sleep(90 * time.Second)
		w.apply(strings.Replace(brief, "over: 5m", "over: 4s", 1))
		w.after(time.Minute, "pay", firing, resolved)
		w.after(0, settings.FailingAlert)
	})
}

func TestARangeThatAlwaysFailsIsSkippedAndNoOther(t *testing.T) {
	inWorld(t, 1, brief, func(w *world) {
		w.do(func() { w.tooLarge = alert.Span{From: time.Now(), To: time.Now().Add(time.Minute)} })
		time.Sleep(time.Minute)
		w.burst("pay", 7*time.Second)
		w.after(time.Minute, "pay", firing, resolved)
		w.after(0, settings.FailingAlert, firing, resolved)
		w.expectSkipped(true)
	})
}

func TestARuleThatCannotKeepUpStaysNearThePresent(t *testing.T) {
	inWorld(t, 1, brief, func(w *world) {
		w.do(func() { w.took = map[string]time.Duration{"search": 5 * time.Second} })
		time.Sleep(time.Hour)
		w.toggle("pay")
		w.after(90*time.Second, "pay", firing)
		w.after(0, settings.FailingAlert, firing)
		w.expectSkipped(true)
	})
}

func TestMissedRunsWaitForTheLinesThatTheOutageHeldUp(t *testing.T) {
	inWorld(t, 1, brief, func(w *world) {
		time.Sleep(time.Minute)
		w.kills[0]()
		logged := time.Now().Add(10 * time.Second)
		time.Sleep(time.Minute)
		w.start(0)
		time.Sleep(8 * time.Second)
		w.do(func() { w.storms["pay"] = []time.Time{logged, logged.Add(10 * time.Second)} })
		w.after(time.Minute, "pay", firing, resolved)
	})
}

func TestARunJustAfterAShortOutageWaitsForSenders(t *testing.T) {
	for name, outage := range map[string]func(w *world, until time.Time){
		"a restart": func(w *world, until time.Time) {
			w.kills[0]()
			time.Sleep(time.Until(until))
			w.start(0)
		},
		"a pause": func(w *world, until time.Time) {
			w.do(func() { w.frozen[0] = until })
			time.Sleep(time.Until(until))
		},
		"a missing shard": func(w *world, until time.Time) {
			w.do(func() { w.status = api.Partial })
			time.Sleep(time.Until(until))
			w.do(func() { w.status, w.saved, w.refused = api.Complete, until, until })
		},
		"full disks": func(w *world, until time.Time) {
			for ; time.Now().Before(until); time.Sleep(time.Second) {
				w.do(func() { w.refused = time.Now() })
			}
			w.do(func() { w.saved = until })
		},
	} {
		for _, end := range []time.Duration{-2 * time.Second, 3 * time.Second, 30 * time.Second} {
			t.Run(fmt.Sprint(name, " until ", end), func(t *testing.T) {
				inWorld(t, 1, strings.Replace(storm, "over: 1m, every: 10s, for: 1m", "over: 70s, every: 1m", 1), func(w *world) {
					due := w.latestRun().Add(2 * time.Minute)
					time.Sleep(time.Until(due) - 20*time.Second)
					outage(w, due.Add(end))
					time.Sleep(8 * time.Second)
					w.do(func() { w.storms["pay"] = []time.Time{due.Add(-15 * time.Second), due.Add(55 * time.Second)} })
					w.after(time.Minute, "pay", firing, resolved)
					w.after(0, settings.FailingAlert)
				})
			})
		}
	}
}

func (w *world) latestRun() (at time.Time) {
	w.do(func() { at = alert.LatestRun(w.settings.Alerts()[0], time.Now()) })
	return at
}

func TestARuleThatIsRemovedDuringItsRunDoesNotFire(t *testing.T) {
	inWorld(t, 1, strings.Replace(storm, "for: 1m", "for: 0s", 1), func(w *world) {
		time.Sleep(time.Until(w.latestRun().Add(65 * time.Second)))
		w.toggle("pay")
		for running := 0; running == 0; time.Sleep(time.Millisecond) {
			w.do(func() { running = w.running })
		}
		w.apply("alerts: []")
		w.after(time.Minute, "pay")
	})
}

func TestRulesGoOnWhileOnlySomeLinesAreRefused(t *testing.T) {
	inWorld(t, 1, brief, func(w *world) {
		w.toggle("pay")
		for range 120 {
			w.do(func() { w.saved, w.refused = time.Now(), time.Now() })
			time.Sleep(time.Second)
		}
		w.after(0, "pay", firing)
		w.after(0, settings.FailingAlert)
	})
}
