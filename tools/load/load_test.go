package main

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
)

func load(t *testing.T, format string, args ...any) (string, error) {
	var out bytes.Buffer
	cmd := newRootCommand()
	cmd.SetArgs(strings.Fields(fmt.Sprintf(format, args...)))
	cmd.SetOut(&out)
	err := cmd.ExecuteContext(t.Context())
	return out.String(), err
}

func serve(t *testing.T, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

const smallRun = "run --seed 5 --rate 100 --senders 10 --history 30s --window 40s --duration 1s --searches 30 --timeout 1m --settle 0 --url %s --out %s "

func TestRightAnswersPass(t *testing.T) {
	for _, shape := range gen.AllShapes {
		t.Run(string(shape), func(t *testing.T) {
			t.Parallel()
			out, err := load(t, smallRun+"--rate 30 --floods 1 --slow-readers 1 --real-logs ../../internal/demo/gen/testdata/real --shape %s", serve(t, new(fakeGateway)), t.TempDir(), shape)
			if err != nil || !strings.Contains(out, "100.00%") || strings.Contains(out, "missed") {
				t.Fatalf("%v\n%s", err, out)
			}
		})
	}
}

func TestPlantedFaultsAreCaught(t *testing.T) {
	partial := func(s *api.Summary) {
		s.Status, s.Answered, s.Missing = api.Partial, []int{0}, []api.Missing{{Shard: 1}}
	}
	dropOne := func(l []api.Line) []api.Line { return slices.Delete(l, 1, 2) }
	repeatOne := func(l []api.Line) []api.Line { l[0] = l[1]; l[0].ID = "0"; return l }
	alterOne := func(l []api.Line) []api.Line { l[1].Fields["host"] += "0"; return l }
	for _, c := range []struct {
		name        string
		gateway     *fakeGateway
		flags, want string
	}{
		{"a line left out", &fakeGateway{alterLines: dropOne}, "", "absent"},
		{"the oldest left out", &fakeGateway{alterLines: func(l []api.Line) []api.Line { return l[1:] }}, "", "absent"},
		{"a field altered", &fakeGateway{alterLines: alterOne}, "", "absent"},
		{"a message altered", &fakeGateway{alterLines: func(l []api.Line) []api.Line { l[1].Message += " "; return l }}, "", "absent"},
		{"a time altered", &fakeGateway{alterLines: func(l []api.Line) []api.Line { l[0].Time = l[0].Time.Add(-1); return l }}, "", "absent"},
		{"disorder", &fakeGateway{alterLines: func(l []api.Line) []api.Line { l[0], l[1] = l[1], l[0]; return l }}, "", "follows"},
		{"a line twice", &fakeGateway{alterLines: func(l []api.Line) []api.Line { l[0] = l[1]; return l }}, "", "follows"},
		{"a partial answer with a line under two IDs", &fakeGateway{alterLines: repeatOne, alterSummary: partial}, "", "repeated"},
		{"an export altered", &fakeGateway{alterLines: alterOne}, "--feed=false --searches 0 --floods 1", "not the right lines"},
		{"an acknowledged line lost", &fakeGateway{alterStored: func(r []line.Record) []line.Record { return r[1:] }}, "--kinds broad", "were acknowledged"},
		{"a line stored twice", &fakeGateway{alterStored: func(r []line.Record) []line.Record { return append(r, r[0]) }}, "--kinds broad", "were sent"},
		{"a count in the wrong bucket", &fakeGateway{alterCount: func(c *api.Count) { c.Buckets[0].Count++; c.Buckets[1].Count-- }}, "", "bucket"},
		{"a wrong total", &fakeGateway{alterCount: func(c *api.Count) { c.Total++ }}, "", "add up"},
		{"a name left out", &fakeGateway{alterFields: func(f *api.Fields) { f.Names = f.Names[min(1, len(f.Names)):] }}, "", "names are absent"},
		{"the commonest value left out", &fakeGateway{alterFields: func(f *api.Fields) { f.Values = f.Values[min(1, len(f.Values)):] }}, "--kinds broad", "were acknowledged"},
		{"a shard unnamed", &fakeGateway{alterSummary: func(s *api.Summary) { s.Answered = []int{0} }}, "", "each shard"},
		{"a shard made up", &fakeGateway{alterSummary: func(s *api.Summary) { s.Answered = []int{0, 1, 2} }}, "", "each shard"},
		{"complete with a shard missing", &fakeGateway{alterSummary: func(s *api.Summary) { partial(s); s.Status = api.Complete }}, "", "shards missing"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			// The check that the cluster is empty must not trip over the lie.
			honest := new(fakeGateway)
			var asked atomic.Bool
			url := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/api/v1/count" && !asked.Swap(true) {
					honest.ServeHTTP(w, r)
				} else {
					c.gateway.ServeHTTP(w, r)
				}
			}))
			dir := t.TempDir()
			out, err := load(t, smallRun+c.flags, url, dir)
			// A run's end cuts off its exports, and only whole ones are checked. So a slow machine needs a longer run.
			for duration := 2 * time.Second; strings.Contains(out, "\n0 answers checked") && duration < 2*time.Minute; duration *= 2 {
				out, err = load(t, smallRun+c.flags+" --duration %v", url, dir, duration)
			}
			summary, _ := os.ReadFile(filepath.Join(dir, "summary.json"))
			_, wrong, _ := strings.Cut(string(summary), `"wrong"`)
			if err == nil || !strings.Contains(wrong, c.want) {
				t.Fatalf("want a wrong answer that says %q, got %v\n%s", c.want, err, out)
			}
		})
	}
}

func TestAClusterMayGrowDuringARun(t *testing.T) {
	t.Parallel()
	grown := &fakeGateway{alterSummary: func(s *api.Summary) { s.Answered = []int{0, 1, 2} }}
	var described atomic.Bool
	url := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/api/v1/cluster" && described.Swap(true) {
			fmt.Fprint(w, `{"shards":[{},{},{}]}`)
		} else {
			grown.ServeHTTP(w, r)
		}
	}))
	if out, err := load(t, smallRun, url, t.TempDir()); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

func TestSecondRunNeedsTheFirstRunsRecords(t *testing.T) {
	t.Parallel()
	url, dir := serve(t, new(fakeGateway)), t.TempDir()
	for range 2 {
		if out, err := load(t, smallRun, url, dir); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
	}
	if _, err := load(t, smallRun, url, t.TempDir()); err == nil || !strings.Contains(err.Error(), "already has") {
		t.Fatalf("a cluster with unknown lines gave %v", err)
	}
}

// TestParts runs as separate machines would: with TLS and a token, and with a
// gateway that loses every third reply to a sender.
// It runs alone: each part waits for a quick reading of the clock, and the other tests can delay that past its start.
func TestParts(t *testing.T) {
	var gateway fakeGateway
	var requests atomic.Int64
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Header.Get("Authorization") != "Bearer secret":
			w.WriteHeader(http.StatusUnauthorized)
		case r.Method == http.MethodPost && requests.Add(1)%3 == 0:
			gateway.ServeHTTP(httptest.NewRecorder(), r)
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			gateway.ServeHTTP(w, r)
		}
	}))
	defer server.Close()
	dir := t.TempDir()
	for name, text := range map[string][]byte{
		"token": []byte("secret\n"), "ca": pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}),
	} {
		if err := os.WriteFile(filepath.Join(dir, name), text, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	common := fmt.Sprintf("--url %s --ca-file %[2]s/ca --token-file %[2]s/token --out %[2]s --seed 9 --epoch 1800000000 --rate 100 --senders 7 --history 20s", server.URL, dir)
	together := func(commands ...string) {
		var wg sync.WaitGroup
		for _, command := range commands {
			for part := range 3 {
				wg.Go(func() {
					if out, err := load(t, "%s --part %d/3", command, part); err != nil {
						t.Errorf("%s: %v\n%s", command, err, out)
					}
				})
			}
		}
		wg.Wait()
	}
	together("backfill " + common)
	live := fmt.Sprintf("%s --start %d --duration 2s --burst 1s:1s:3", common, time.Now().Unix()+3)
	together("feed "+live, "search --timeout 1m --searches 30 --detail 0.5 "+live)

	whole, err := load(t, "report %s --out %[1]s", dir)
	if want := fmt.Sprintf("against %d lines: 0 wrong", len(gateway.lines)); err != nil || !strings.Contains(whole, want) || !strings.Contains(whole, "ingest retries") {
		t.Fatalf("want retries and %q, got %v\n%s", want, err, whole)
	}
	together("check " + dir + " --out " + dir)
	if split, err := load(t, "report %s --out %[1]s", dir); err != nil || split != whole {
		t.Fatalf("a check in parts gave %v\n%s\nand a whole one\n%s", err, split, whole)
	}
	if err := os.Remove(filepath.Join(dir, "check-1.tally")); err != nil {
		t.Fatal(err)
	}
	if _, err := load(t, "report %s --out %[1]s", dir); err == nil {
		t.Error("a report with a part missing passed")
	}
}
