package intake_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

// eachMixing runs a test in which lines with the word noise have a quota of 10 kB/s, and others have none.
func eachMixing(t *testing.T, test func(*testing.T, *gateway)) {
	for name, text := range map[string]string{
		"routed noise": "datasets: {noisy: {quota: 10kB/s}}\nrules: [{match: noise, dataset: noisy}]",
		"routed quiet": "datasets: {default: {quota: 10kB/s}, other: {}}\nrules: [{match: quiet, dataset: other}]",
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g, config := newGateway(t), withSettings(t, text, nil)
				config.Map().ClusterVersion = shardmap.SupportedClusterVersion
				config.Writer, config.Receipts = g.store, heldReceipts{}
				g.service = intake.New(config)
				test(t, g)
			})
		})
	}
}

// mixed returns so many kB of noise, and then some quiet lines.
func mixed(noise, quiet int) []line.Record {
	from := func(file, message string) []line.Record {
		return []line.Record{{Time: time.Now().Truncate(time.Second).UnixNano(), Message: message, Fields: []line.Field{{Name: api.FileField, Value: file}}}}
	}
	return slices.Concat(slices.Repeat(from("flood.log", "noise "+strings.Repeat("x", 1000)), noise), slices.Repeat(from("quiet.log", "quiet"), quiet))
}

func (g *gateway) push(by intaketest.Protocol, records []line.Record, headers ...string) *httptest.ResponseRecorder {
	r, w := httptest.NewRequest(http.MethodPost, by.Path, strings.NewReader(string(by.Encode(records)))), httptest.NewRecorder()
	r.Header.Set("Content-Type", by.ContentType)
	for pair := range slices.Chunk(headers, 2) {
		r.Header.Set(pair[0], pair[1])
	}
	g.service.ServeHTTP(w, r)
	return w
}

func (g *gateway) stored(word string) int {
	return strings.Count(strings.Join(g.store.Messages(), " "), word)
}

func TestARequestThatWaitsForAQuotaHasItsOtherLinesSavedOnce(t *testing.T) {
	plain := intaketest.Protocols[0]
	for _, headers := range [][]string{nil, {"Idempotency-Key", "k"}, {"Idempotency-Key", "k", api.QuotaWaitHeader, "no"}} {
		eachMixing(t, func(t *testing.T, g *gateway) {
			g.push(plain, mixed(1000, 0))
			records, began := mixed(10, 3), time.Now()
			w := g.push(plain, records, headers...)
			var refusal api.Error
			_ = json.Unmarshal(w.Body.Bytes(), &refusal)
			if w.Code != http.StatusServiceUnavailable || g.stored("quiet") != 3 || g.stored("noise") != 1000 ||
				refusal.OverQuota == nil || len(refusal.OverQuota.Files) != 1 || refusal.OverQuota.Files["flood.log"] < 0.9 {
				t.Fatalf("%q: got %d %s, with %d quiet lines stored", headers, w.Code, w.Body, g.stored("quiet"))
			}
			if waited := time.Since(began) > 0; waited == slices.Contains(headers, "no") {
				t.Errorf("%q: it was held for %v", headers, time.Since(began))
			}
			for g.push(plain, records, headers...).Code != http.StatusOK {
				time.Sleep(time.Second)
			}
			if g.stored("quiet") != 3 || g.stored("noise") != 1010 || time.Since(began) < 100*time.Second {
				t.Errorf("%q: after %v, %d and %d lines are stored", headers, time.Since(began), g.stored("quiet"), g.stored("noise"))
			}
		})
	}
}

func TestARequestWhoseRetryWouldRepeatLinesWaitsWhole(t *testing.T) {
	eachMixing(t, func(t *testing.T, g *gateway) {
		g.push(intaketest.Protocols[0], mixed(1000, 0))
		if w := g.post(ingestPath, "noise\nquiet\n"); w.Code != http.StatusServiceUnavailable || g.stored("quiet") != 0 {
			t.Errorf("got %d, with %d quiet lines stored", w.Code, g.stored("quiet"))
		}
	})
}

func TestAShipperThatMixesDatasetsIsNotHeldByOneQuota(t *testing.T) {
	for _, by := range intaketest.Protocols {
		eachMixing(t, func(t *testing.T, g *gateway) {
			began := time.Now()
			for i, quiet := range []int{0, 1, 0, 0, 1} { // Lines for the quiet dataset may be behind a request that has none.
				if w := g.push(by, mixed(1000+i, quiet), "User-Agent", "Vector/0.50"); w.Code >= 300 || time.Since(began) > 0 {
					t.Fatalf("%s: request %d gets %d after %v", by.Name, i, w.Code, time.Since(began))
				}
				if i == 0 {
					time.Sleep(time.Minute)
					began = time.Now()
				}
			}
			tries := 0
			for ; g.push(by, mixed(1, 0), "User-Agent", "another").Code >= 300; tries++ {
				time.Sleep(time.Second)
			}
			if took := time.Since(began); tries == 0 || took > 62*time.Second || g.stored("quiet") != 2 || g.stored("noise") != 5011 {
				t.Errorf("%s: a sender of noise alone waits %v, and %d lines are stored", by.Name, took, len(g.store.Messages()))
			}
		})
	}
}

func TestASyslogConnectionThatMixesDatasetsIsNotHeldByOneQuota(t *testing.T) {
	eachMixing(t, func(t *testing.T, g *gateway) {
		sender, stop := g.connect(g.service.ServeSyslog, intake.Port{}, nil)
		began := time.Now()
		for range 5 {
			_, _ = io.WriteString(sender, "<11>app: quiet\n")
			time.Sleep(time.Second)
			_, _ = io.WriteString(sender, strings.Repeat(fmt.Sprintf("<11>app: noise %01000d\n", 0), 1000))
			time.Sleep(time.Second)
		}
		sender.Close()
		stop()
		if took := time.Since(began); took > 30*time.Second || g.stored("quiet") != 5 || g.stored("noise") != 5000 {
			t.Errorf("%d lines are stored in %v", len(g.store.Messages()), took)
		}
	})
}

// flood has a shipper offer three times the quota for some time, and returns for how long it was not held.
func (g *gateway) flood(lasting time.Duration) (free time.Duration) {
	for began := time.Now(); time.Since(began) < lasting; time.Sleep(10 * time.Second) {
		if at := time.Now(); g.push(intaketest.Protocols[0], mixed(300, 0), "User-Agent", "Vector/0.50").Code != http.StatusOK || time.Since(at) > 0 {
			return at.Sub(began)
		}
	}
	return lasting
}

func TestAQuotaGivesWayOnlyWhileAShipperGoesOnMixing(t *testing.T) {
	for _, c := range []struct {
		quietLines  int
		least, most time.Duration
	}{{0, 0, 10 * time.Second}, {1, 2 * time.Minute, 130 * time.Second}, {4, 10 * time.Minute, 10 * time.Minute}} {
		eachMixing(t, func(t *testing.T, g *gateway) {
			for range c.quietLines {
				time.Sleep(10 * time.Minute)
				g.push(intaketest.Protocols[0], mixed(1, 1), "User-Agent", "Vector/0.50")
			}
			if free := g.flood(10 * time.Minute); free < c.least || free > c.most {
				t.Errorf("after %d quiet lines, a flood goes on for %v", c.quietLines, free)
			}
		})
	}
}

func TestAQuotaThatGivesWayIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, registry := newGateway(t), prometheus.NewRegistry()
		config := withSettings(t, "datasets: {noisy: {quota: 10kB/s}}\nrules: [{match: noise, dataset: noisy}]", nil)
		config.Writer, config.Receipts, config.Meter = g.store, heldReceipts{}, intake.NewMeter(registry)
		g.service = intake.New(config)
		check := func(when string, want ...string) {
			var got []string
			report, _ := config.Meter.Report()
			for _, r := range report {
				if r.Overdrawn {
					got = append(got, r.Dataset)
				}
			}
			if !slices.Equal(got, want) {
				t.Errorf("%s, %q are overdrawn", when, got)
			}
		}
		g.push(intaketest.Protocols[0], mixed(100, 1), "User-Agent", "Vector/0.50")
		check("before the quota has run out")
		g.push(intaketest.Protocols[0], mixed(100, 1), "User-Agent", "Vector/0.50")
		check("in the flood", "noisy")
		families, _ := registry.Gather()
		past := map[string]float64{}
		for _, series := range families[0].GetMetric() {
			past[series.GetLabel()[0].GetValue()] = series.GetCounter().GetValue()
		}
		if len(past) != 2 || past["default"] != 0 || past["noisy"] < 100_000 {
			t.Errorf("the metric is %v", families[0])
		}
		time.Sleep(time.Minute)
		check("after it")
	})
}

func TestAShipperThatUsesDatasetsInTurnIsNotHeldByOneQuota(t *testing.T) {
	eachMixing(t, func(t *testing.T, g *gateway) {
		g.push(intaketest.Protocols[0], mixed(0, 1), "User-Agent", "Vector/0.50")
		if free := g.flood(time.Minute); free < time.Minute {
			t.Errorf("it is held after %v", free)
		}
	})
}

func TestAFloodPastAQuotaLeavesTheDatasetsOtherSendersTheirTurns(t *testing.T) {
	eachMixing(t, func(t *testing.T, g *gateway) {
		plain, ended := intaketest.Protocols[0], make(chan struct{})
		go func() {
			defer close(ended)
			for range 300 {
				g.push(plain, mixed(50, 1), "User-Agent", "Vector/0.50")
				time.Sleep(time.Second)
			}
		}()
		time.Sleep(time.Minute)
		began := time.Now()
		for saved := 0; saved < 3; {
			if g.push(plain, mixed(1, 0), "User-Agent", "another").Code == http.StatusOK {
				saved++
			}
		}
		if took := time.Since(began); took > time.Minute {
			t.Errorf("three small requests take %v", took)
		}
		<-ended
	})
}
