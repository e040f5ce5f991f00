package alerting

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/alert"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func TestANewWebhookHearsWhatIsFiring(t *testing.T) {
	inWorld(t, 2, brief, func(w *world) {
		w.toggle("pay")
		w.after(10*time.Second, "pay", firing)
		w.do(func() { clear(w.heard[alert.Webhook]) })
		w.apply(strings.Replace(receivers, "/hook", "/new", 1))
		w.after(5*time.Second, "pay", firing)
	})
}

func TestARefusedNoticeHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	for _, status := range []int{http.StatusBadRequest, http.StatusInternalServerError, http.StatusServiceUnavailable} {
		inWorld(t, 1, brief, func(w *world) {
			refusals := map[string]int{}
			for i := range 100 {
				refusals[fmt.Sprint(i)] = status
				w.toggle(fmt.Sprint(i))
			}
			w.do(func() { w.refusals = refusals })
			time.Sleep(time.Minute)
			w.toggle("pay")
			w.after(25*time.Second, "pay", firing)
			if w.firstRule(0).NotifyError == "" {
				t.Error("the list says nothing of the refusals")
			}
		})
	}
}

func TestAlertsOutliveEveryMember(t *testing.T) {
	inWorld(t, 1, brief, func(w *world) {
		w.toggle("lasts")
		w.toggle("ends")
		w.toggle("deleted")
		time.Sleep(20 * time.Second)
		w.do(func() { w.deaf = true })
		w.burst("unheard", 10*time.Second)
		time.Sleep(10 * time.Second)
		w.kills[0]()
		w.do(func() { w.deaf, w.status, w.storms["deleted"] = false, api.Partial, nil })
		w.toggle("ends")
		w.burst("meanwhile", 10*time.Second)
		w.startControl()
		w.start(0)
		w.after(lease+time.Minute, "lasts", firing)
		w.do(func() { w.status = api.Complete })
		w.after(20*time.Second, "lasts", firing)
		for _, service := range []string{"ends", "deleted", "unheard", "meanwhile"} {
			w.after(0, service, firing, resolved)
		}
		w.kills[0]()
		w.stopControl()
		w.start(0)
		if file, _ := w.gateways[0].snapshot(); bytes.Contains(encode(file), []byte("deleted")) {
			t.Errorf("the disk still has %s", encode(file))
		}
	})
}

func TestABrokenDiskStopsNoNotice(t *testing.T) {
	inWorld(t, 1, brief, func(w *world) {
		time.Sleep(2 * saveInterval)
		w.kills[0]()
		w.disks[0].FlipBit("/gateway/alerts", 200)
		w.start(0)
		w.disks[0].SetHook(func(vfs.Op, string) error { return errDown })
		w.toggle("pay")
		w.after(20*time.Second, "pay", firing)
	})
}

// TestOverlappingFaults has short storms, edits, and several faults at once. Each of the rule's times must be
// observed, each receiver must hear of every storm, and its last notice must be right.
func TestOverlappingFaults(t *testing.T) {
	for seed := range seeds() {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inWorld(t, 1+int(seed%3), brief, func(w *world) {
				random := rand.New(rand.NewPCG(seed, 1))
				between := func(least, most time.Duration) time.Duration {
					return least + time.Duration(random.Int64N(int64(most-least)))
				}
				w.latency.Store(int64(between(0, time.Second)))
				time.Sleep(2 * saveInterval)
				began := time.Now()
				end := began.Add(between(20*time.Second, 2*time.Minute))
				w.do(func() {
					for _, service := range []string{"a", "b", "c", "d"} {
						for at := began.Add(between(0, 10*time.Second)); at.Before(end); at = at.Add(between(7*time.Second, 20*time.Second)) {
							w.storms[service] = append(w.storms[service], at)
						}
					}
				})
				dead := map[int]bool{}
				for ; time.Now().Before(end); time.Sleep(between(0, 6*time.Second)) {
					gateway, on := random.IntN(len(w.gateways)), random.IntN(3) == 0
					switch random.IntN(8) {
					case 0, 1:
						w.kills[gateway]()
						dead[gateway] = on
						if !on {
							w.start(gateway)
						}
					case 2:
						w.startControl()
						if on {
							w.stopControl()
						}
					case 3:
						w.do(func() { w.cut[gateway] = on })
					case 4:
						w.do(func() { w.frozen[gateway] = time.Now().Add(between(0, 30*time.Second)) })
					case 5:
						w.do(func() { w.deaf = on })
					case 6:
						w.do(func() { w.status = map[bool]api.Status{true: api.Partial, false: api.Complete}[on] })
					default:
						w.apply(strings.Replace(brief, ">100", fmt.Sprint(">", random.IntN(100)), 1))
					}
				}
				w.do(func() { w.deaf, w.status, w.cut = false, api.Complete, nil })
				w.startControl()
				for gateway, isDead := range dead {
					if isDead {
						w.start(gateway)
					}
				}
				w.after(4*time.Minute, "false")
				w.expectSkipped(false)
				w.checkEveryStorm(began)
			})
		})
	}
}

func (w *world) checkEveryStorm(since time.Time) {
	for to := range alert.Receivers {
		for service, toggles := range w.storms {
			heard := w.history(to, service)
			heard = heard[max(slices.Index(heard, firing), 0):]
			if len(heard) < len(toggles) || len(heard)%2 != len(toggles)%2 {
				w.t.Errorf("the %v has heard %v of %s, which changed %d times", to, heard, service, len(toggles))
			}
		}
		if own := w.history(to, settings.FailingAlert); len(own) > 0 && own[len(own)-1] != resolved {
			w.t.Errorf("the %v has heard %v of the rule's own alert", to, own)
		}
	}
	w.do(func() {
		rule := w.settings.Alerts()[0]
		for at := alert.LatestRun(rule, since); time.Since(at) > time.Minute; at = at.Add(time.Duration(rule.Every)) {
			if !w.answered[at] {
				w.t.Fatalf("the run of %v was never made", at)
			}
		}
	})
}
