package intake_test

import (
	"math"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

func TestAQuotaSlowsOnlyItsDatasetAndDropsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, requests = 10_000, 100
		known := settings.Of(settings.Datasets.Put("noisy", settings.Dataset{Quota: settings.Quota{Bytes: rate, Period: time.Second}}))
		store, meter := new(intaketest.Store), intake.NewMeter(nil)
		g := &gateway{t: t, store: store, service: intake.New(intake.Config{
			Writer: store, Meter: meter, Map: func() *shardmap.Map { return &shardmap.Map{Settings: known} },
		})}
		// Control allows half of the quota, and is then heard no more.
		meter.Allow([]msg.Allowance{{Dataset: "noisy", Now: msg.WholeQuota / 2, Steady: msg.WholeQuota / 2}})
		began, body := time.Now(), strings.Repeat("x", rate-1)+"\n"
		var senders sync.WaitGroup
		for range 10 {
			senders.Go(func() {
				for sent := 0; sent < requests/10; {
					switch w := g.post(ingestPath+"?dataset=noisy", body); {
					case w.Code == http.StatusOK:
						sent++
					case w.Code != http.StatusServiceUnavailable || !strings.Contains(w.Body.String(), "over its quota of 10kB/s"):
						t.Errorf("a sender gets %d: %s", w.Code, w.Body)
						return
					}
				}
			})
		}
		time.Sleep(30 * time.Second)
		at := time.Now()
		if w := g.post(ingestPath, body); w.Code != http.StatusOK || time.Since(at) > 0 {
			t.Errorf("another dataset's sender gets %d after %v", w.Code, time.Since(at))
		}
		report, _ := meter.Report()
		for _, r := range report {
			if noisy := r.Dataset == "noisy"; r.Slowed != noisy || noisy && r.BytesPerSecond != rate/2 {
				t.Errorf("the report has %+v", r)
			}
		}
		senders.Wait()
		if took := time.Since(began).Seconds(); len(store.Records()) != requests+1 || math.Abs(took-2*requests) > 5 {
			t.Errorf("%d lines are stored in %.0f s", len(store.Records()), took)
		}
	})
}
