package alerting

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/alert"
)

func TestNewLabelsResolveAnAlertUnderItsOldOnes(t *testing.T) {
	labelled := func(team string) string {
		return strings.Replace(storm, "for: 1m", "for: 1m, labels: {team: "+team+"}", 1)
	}
	inWorld(t, 2, labelled("a"), func(w *world) {
		w.toggle("pay")
		w.after(2*time.Minute, "a/pay", firing)
		w.apply(labelled("b"))
		w.after(3*time.Second, "a/pay", firing, resolved)
		w.after(0, "b/pay", firing)
		w.kills[w.runner(0)]()
		w.apply(storm)
		w.after(20*time.Second, "b/pay", firing, resolved)
		w.after(10*time.Minute, "pay", firing)
		w.after(0, "a/pay", firing, resolved)
	})
}

func TestAHungAlertmanagerHoldsUpNoOther(t *testing.T) {
	inWorld(t, 1, storm, func(w *world) {
		w.hung.Store("http://localhost/am/api/v2/alerts")
		for i, state := range []api.AlertState{firing, resolved, firing, resolved} {
			w.toggle("pay")
			time.Sleep(map[api.AlertState]time.Duration{firing: 72 * time.Second, resolved: 12 * time.Second}[state])
			for to := alert.Webhook; to < alert.Receivers; to++ {
				if got := w.history(to, "pay"); len(got) != i+1 || got[i] != state || slices.Contains(w.history(alert.Alertmanager, "pay"), firing) {
					t.Fatalf("after change %d, the %v has heard %v", i, to, got)
				}
			}
		}
		w.hung.Store("")
		w.after(time.Minute, "pay", firing, resolved, firing, resolved)
	})
}
