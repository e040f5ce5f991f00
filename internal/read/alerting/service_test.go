package alerting

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/alert"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/testing/race"
)

const firing, resolved = api.AlertFiring, api.AlertResolved

var seeds = race.TrialsFlag[uint64]("seeds", 60, "how many runs the tests of random faults make")

func inWorld(t *testing.T, gateways int, file string, test func(*world)) {
	synctest.Test(t, func(t *testing.T) { test(newWorld(t, gateways, file)) })
}

func TestEachRowFiresOnceItHasLastedAndIsResolved(t *testing.T) {
	inWorld(t, 3, storm, func(w *world) {
		w.toggle("pay")
		w.toggle("blip")
		w.after(55*time.Second, "pay")
		w.toggle("blip")
		w.after(20*time.Second, "pay", firing)
		for i := range w.gateways {
			if rule := w.firstRule(i); rule.State != firing || len(rule.Alerts) != 1 || rule.Alerts[0].Values["n"] != "101" {
				t.Errorf("gateway %d lists %+v", i, rule)
			}
		}
		w.after(20*time.Minute, "pay", firing)
		w.toggle("pay")
		w.after(15*time.Second, "pay", firing, resolved)
		w.after(0, "blip")
		w.do(func() {
			if runs, notices := w.runs["search"], len(w.heard[alert.Webhook]["pay"]); runs > 130 || notices != 2 {
				t.Errorf("with no fault, there were %d runs and %d notices", runs, notices)
			}
		})
	})
}

func TestAnIncompleteAnswerChangesNoAlertAndRaisesItsOwn(t *testing.T) {
	for _, status := range []api.Status{api.Partial, api.Busy, bug} {
		inWorld(t, 2, storm, func(w *world) {
			w.toggle("pay")
			w.after(2*time.Minute, "pay", firing)
			w.do(func() { w.status = status })
			w.toggle("pay")
			w.after(9*time.Second, settings.FailingAlert)
			w.after(15*time.Second, settings.FailingAlert, firing)
			w.after(time.Hour, "pay", firing)
			w.after(0, "false")
			if reason := w.firstRule(0).Error; !strings.Contains(reason, string(status)) {
				t.Errorf("the error is %q", reason)
			}
			w.do(func() { w.status = api.Complete })
			w.after(20*time.Second, "pay", firing, resolved)
			w.after(0, settings.FailingAlert, firing, resolved)
		})
	}
}

func TestAStormDuringAnOutageFiresAfterIt(t *testing.T) {
	inWorld(t, 1, storm, func(w *world) {
		time.Sleep(time.Minute)
		w.do(func() { w.status = api.Partial })
		w.toggle("pay")
		time.Sleep(3 * time.Minute)
		w.toggle("pay")
		w.after(3*time.Minute, "pay")
		w.do(func() { w.status = api.Complete })
		w.after(20*time.Second, "pay", firing, resolved)
	})
}

func TestARuleOutlivesItsGateway(t *testing.T) {
	for _, controlDown := range []bool{false, true} {
		inWorld(t, 3, storm, func(w *world) {
			w.toggle("lasts")
			w.toggle("ends")
			time.Sleep(2 * time.Minute)
			w.toggle("pending")
			if controlDown {
				w.stopControl()
			}
			w.after(45*time.Second, "pending")
			w.kills[w.runner(0)]()
			w.toggle("ends")
			w.after(27*time.Second, "pending", firing) // It has not begun again.
			w.after(0, "ends", firing, resolved)
			w.after(time.Hour, "lasts", firing)
			w.startControl()
			w.after(time.Minute, "lasts", firing)
			w.toggle("lasts")
			w.after(15*time.Second, "lasts", firing, resolved)
			w.after(0, "ends", firing, resolved)
			w.after(0, settings.FailingAlert)
		})
	}
}

func TestAPauseInsideATickPagesNobody(t *testing.T) {
	inWorld(t, 1, storm, func(w *world) {
		time.Sleep(time.Minute)
		w.pause.Store(int64(time.Minute))
		w.after(2*time.Minute, settings.FailingAlert)
	})
}

func TestAReceiverThatWasDownHearsEverything(t *testing.T) {
	inWorld(t, 2, storm, func(w *world) {
		w.do(func() { w.deaf = true })
		for range 3 {
			w.toggle("pay")
			time.Sleep(5 * time.Minute)
		}
		if w.firstRule(0).NotifyError == "" {
			t.Error("the list says nothing of the receiver")
		}
		w.kills[w.runner(0)]()
		w.do(func() { w.deaf = false })
		w.after(20*time.Second, "pay", firing, resolved, firing)
	})
}

func TestAlertmanagerHearsOfALastingAlertWhileOthersComeAndGo(t *testing.T) {
	inWorld(t, 1, storm, func(w *world) {
		w.toggle("lasts")
		for i := range 60 {
			w.toggle(fmt.Sprint(i))
			time.Sleep(10 * time.Second)
		}
		w.after(0, "lasts", firing)
	})
}

func TestAnEditKeepsAlertsAndARemovalResolvesThem(t *testing.T) {
	inWorld(t, 2, storm, func(w *world) {
		w.toggle("pay")
		time.Sleep(2 * time.Minute)
		w.apply(strings.Replace(storm, ">100", ">50", 1))
		w.after(2*time.Minute, "pay", firing)
		w.kills[w.runner(0)]()
		w.apply("alerts: []")
		w.after(10*time.Second, "pay", firing, resolved)
		w.apply(storm)
		w.after(2*time.Minute, "pay", firing, resolved, firing)
	})
}

func TestTooManyRowsFireUpToTheLimitAndSaySo(t *testing.T) {
	inWorld(t, 1, strings.Replace(storm, "for: 1m", "for: 0s", 1), func(w *world) {
		for i := range alert.MaxAlerts + 50 {
			w.toggle(fmt.Sprint(i))
		}
		w.after(30*time.Second, settings.FailingAlert, firing)
		w.do(func() {
			if heard := len(w.heard[alert.Webhook]); heard != alert.MaxAlerts+1 {
				t.Errorf("%d alerts fired", heard)
			}
		})
	})
}

func TestRulesLeaveRoomForSearchesAndForOtherRoles(t *testing.T) {
	file := "alerts:\n- {name: Quick, query: x, every: 10s, role: admin}\n"
	for i := range 50 {
		file += fmt.Sprintf("- {name: Slow%d, query: x, every: 10s}\n", i)
	}
	inWorld(t, 1, file, func(w *world) {
		for strain, mostRuns := range []int{slotsPerRole * 101, slotsPerRole * 11} {
			w.do(func() {
				w.took, w.strain, w.runs = map[string]time.Duration{"search": time.Second}, float64(strain), map[string]int{}
			})
			time.Sleep(100 * time.Second)
			w.do(func() {
				if w.mostRuns > slots || w.runs["search"] > mostRuns || w.runs["search"] < mostRuns/2 || w.runs["admin"] < 9 {
					t.Errorf("at a strain of %d, the runs were %v, and %d at once", strain, w.runs, w.mostRuns)
				}
			})
		}
		if !slices.Contains(w.history(alert.Webhook, settings.FailingAlert), firing) {
			t.Error("the rules that had no turn said nothing")
		}
	})
}

func TestRulesThatAreDueTogetherAreSpreadOutAndNoneIsLate(t *testing.T) {
	t.Parallel()
	const rules = 900
	file := "alerts:\n- {name: Quick, query: x, every: 1s, role: admin}\n"
	for i := range rules {
		file += fmt.Sprintf("- {name: Usual%d, query: x}\n", i)
	}
	inWorld(t, 1, file, func(w *world) {
		time.Sleep(20 * time.Second)
		w.do(func() {
			if w.runs["search"] > rules/2 || w.runs["admin"] < 15 {
				t.Errorf("the first 20 s had the runs %v", w.runs)
			}
		})
		w.after(110*time.Second, settings.FailingAlert)
		w.do(func() {
			if w.runs["search"] < 2*rules {
				t.Errorf("130 s had the runs %v", w.runs)
			}
		})
	})
}

func TestRulesRestForAnotherGatewaysSearches(t *testing.T) {
	inWorld(t, 1, "", func(w *world) {
		w.do(func() { w.board.Exchange(alert.Offer{Gateway: "busy", Strain: 1}, time.Now()) })
		for _, want := range []time.Duration{restFactor * time.Second, 0} { // By the second time that gateway has gone.
			time.Sleep(2 * syncInterval)
			began := time.Now()
			w.gateways[0].rest(w.t.Context(), time.Second)
			if got := time.Since(began); got != want {
				t.Errorf("the rest took %v, want %v", got, want)
			}
		}
	})
}

func TestAPreviewAgreesWithWhatHappened(t *testing.T) {
	inWorld(t, 1, storm, func(w *world) {
		began := time.Now()
		for _, d := range []time.Duration{3 * time.Minute, time.Minute, 30 * time.Second, time.Minute, 2 * time.Minute} {
			w.toggle("pay")
			time.Sleep(d + time.Second)
		}
		w.after(0, "pay", firing, resolved, firing)
		rule := w.settings.Alerts()[0]
		preview, err := w.gateways[0].preview(w.t.Context(), rule, 30*time.Minute)
		if err != nil || len(preview.Alerts) != 2 || preview.Alerts[0].State != firing || preview.Warnings != nil {
			t.Fatalf("%+v, %v", preview, err)
		}
		if first := preview.Alerts[1]; first.Fired.Sub(began).Truncate(10*time.Second) != time.Minute || first.Resolved.Sub(first.Since) != 3*time.Minute {
			t.Errorf("the first storm is %+v", first)
		}
		if week, err := w.gateways[0].preview(w.t.Context(), rule, 7*24*time.Hour); err != nil || len(week.Warnings) != 2 || week.To.Sub(week.From) != (previewRuns-1)*time.Minute {
			t.Errorf("%+v, %v", week, err)
		}
	})
}

// TestRandomFaults has one fault at a time, while storms come and go. Each receiver must hear of every storm and of its end, in order, and of nothing else.
func TestRandomFaults(t *testing.T) {
	t.Parallel()
	services := []string{"a", "b", "c"}
	for seed := range seeds() {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, 3, storm, func(w *world) {
				random := rand.New(rand.NewPCG(seed, 0))
				between := func(least, most int) time.Duration {
					return time.Duration(1000*least+random.IntN(1000*(most-least))) * time.Millisecond
				}
				const storms = 3
				w.do(func() {
					for _, service := range services {
						at := time.Now()
						for range 2 * storms {
							at = at.Add(between(150, 300))
							w.storms[service] = append(w.storms[service], at)
						}
					}
				})
				for end := time.Now().Add(30 * time.Minute); time.Now().Before(end); time.Sleep(between(20, 40)) {
					gateway := random.IntN(len(w.gateways))
					fault := [][2]func(){
						{w.kills[gateway], func() { w.start(gateway) }},
						{w.stopControl, w.startControl},
						{func() { w.do(func() { w.deaf = true }) }, func() { w.do(func() { w.deaf = false }) }},
						{func() { w.do(func() { w.status = api.Partial }) }, func() { w.do(func() { w.status = api.Complete }) }},
					}[random.IntN(4)]
					fault[0]()
					time.Sleep(between(0, 200))
					fault[1]()
				}
				w.after(10*time.Minute, "false")
				for _, service := range services {
					w.after(0, service, slices.Repeat([]api.AlertState{firing, resolved}, storms)...)
				}
				for to := range alert.Receivers {
					if own := w.history(to, settings.FailingAlert); len(own)%2 != 0 {
						t.Errorf("the %v has heard %v of the rule's own alert", to, own)
					}
				}
			})
		})
	}
}
