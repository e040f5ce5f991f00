package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/tools/internal/drive"
	"github.com/shardlight/shardlight/tools/internal/report"
)

// TestSkewedClocks has a gateway whose clock is an hour ahead. It is wrong by
// 700 ms more for the searcher's first readings, so that the searcher sets out
// that far from the feeder, as if its clock had since drifted.
func TestSkewedClocks(t *testing.T) {
	if testing.Short() {
		t.Skip("each run takes 7 s of the real clock")
	}
	for _, skew := range []time.Duration{700 * time.Millisecond, -700 * time.Millisecond} {
		for _, lossy := range []bool{false, true} {
			t.Run(fmt.Sprint(skew, " lossy ", lossy), func(t *testing.T) {
				t.Parallel()
				gateway, dir := new(fakeGateway), t.TempDir()
				if lossy {
					gateway.alterStored = func(r []line.Record) []line.Record { return r[1:] }
				}
				runSkewed(t, gateway, dir, skew)
				out, err := load(t, "report %s --out %[1]s", dir)
				if lossy {
					if err == nil || !strings.Contains(out, "were acknowledged") {
						t.Fatalf("lost lines gave %v\n%s", err, out)
					}
					return
				}
				summary, unread := report.Load(dir)
				if err != nil || unread != nil || summary.Checked == 0 || summary.Clocks.Most-summary.Clocks.Least < 600 {
					t.Fatalf("%v, %v\n%s", err, unread, out)
				}
				if skew < 0 {
					return // its questions reach too little of the future to be sure of an alarm
				}
				forgetDrift(t, dir)
				if out, err := load(t, "report %s --out %[1]s", dir); err == nil {
					t.Errorf("the skew does no harm even without the readings:\n%s", out)
				}
			})
		}
	}
}

func runSkewed(t *testing.T, gateway *fakeGateway, dir string, skew time.Duration) {
	start := time.Now().Add(4 * time.Second).Truncate(time.Second)
	var readings atomic.Int64
	url := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/healthz" {
			gateway.ServeHTTP(w, r)
			return
		}
		now := time.Now()
		if r.Header.Get("Authorization") == "Bearer search" && (readings.Add(1) == 1 || time.Until(start) > 2*time.Second) {
			now = now.Add(skew)
		}
		w.Header().Set(api.ClockHeader, fmt.Sprint(now.Add(time.Hour).UnixNano()))
	}))
	var wg sync.WaitGroup
	for command, flags := range map[string]string{"feed": "", "search": "--searches 30 --kinds broad --timeout 1m"} {
		token := filepath.Join(dir, command)
		if err := os.WriteFile(token, []byte(command), 0o600); err != nil {
			t.Fatal(err)
		}
		wg.Go(func() {
			if out, err := load(t, "%s %s --url %s --token-file %s --out %s --seed 3 --epoch 1800000000 --history 0 --rate 500 --senders 20 --start %d --duration 3s",
				command, flags, url, token, dir, start.Add(time.Hour).Unix()); err != nil {
				t.Errorf("%s: %v\n%s", command, err, out)
			}
		})
	}
	wg.Wait()
}

// forgetDrift leaves the searcher's record with its first reading alone.
func forgetDrift(t *testing.T, dir string) {
	paths, _ := filepath.Glob(filepath.Join(dir, "search-*"+drive.RecordSuffix))
	records, err := drive.ReadAll[drive.Record](drive.RecordSuffix, paths...)
	if err != nil {
		t.Fatal(err)
	}
	clock := records[0].Clocks[0]
	clock.Readings = clock.Readings[:1]
	if err := drive.WriteFile(paths[0], records[0]); err != nil {
		t.Fatal(err)
	}
}

// It runs alone, since it needs quick readings of the clock.
func TestRecordsMustShareAClock(t *testing.T) {
	gateway, dir := new(fakeGateway), t.TempDir()
	for part := range 2 {
		if out, err := load(t, "backfill --url %s --out %s --seed 3 --epoch 1800000000 --history 2s --rate 10 --senders 2 --part %d/2", serve(t, gateway), dir, part); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
	}
	if _, err := load(t, "report %s --out %[1]s", dir); err == nil || !strings.Contains(err.Error(), "different clocks") {
		t.Errorf("two clocks gave %v", err)
	}
	if _, err := load(t, "report %s --out %[1]s --slack 1s", dir); err != nil {
		t.Error(err)
	}
}
