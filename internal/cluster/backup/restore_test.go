package backup_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// expectCountIn requires a complete count.
func expectCountIn(t *testing.T, c *clustertest.Cluster, dataset, query string, want int) {
	t.Helper()
	if r := c.Run(countIn(dataset, query)...); r.Code != 0 || r.Stdout != fmt.Sprintln(want) {
		t.Fatalf("counting %q in %s: got %+v, want %d", query, dataset, r, want)
	}
}

func countIn(dataset, query string) []string {
	return []string{"count", query, "--dataset", dataset, "--from", "2020-01-01T00:00:00Z", "--to", "2100-01-01T00:00:00Z", "--timeout", "1m"}
}

// breakOff returns the URL of a gateway that serves only so many requests to one endpoint.
func breakOff(t *testing.T, c *clustertest.Cluster, endpoint string, served int32) string {
	gateway, _ := url.Parse(c.URL())
	var requests atomic.Int32
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, endpoint) && requests.Add(1) > served {
			http.Error(w, `{"error":"interrupted"}`, http.StatusBadRequest)
			return
		}
		httputil.NewSingleHostReverseProxy(gateway).ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	return front.URL
}

func TestABackupOpensBesideTheLinesThatItWasTakenFrom(t *testing.T) {
	t.Parallel()
	full, later := t.TempDir(), t.TempDir()
	c := clustertest.Start(t, clustertest.Options{Shards: 2})
	feed(t, c, 0, time.Second)
	send(t, c, "ties")
	run(t, c, 0, "Backed up", "backup", full)
	feed(t, c, time.Second, 2*time.Second)
	run(t, c, 0, "Backed up", "backup", later, "--since", "1h")
	want, _ := everything(t, c)
	c.SetDatasets("old")
	for range 2 {
		run(t, c, 0, "Restored", "restore", "--yes", "--into", "old", full, later)
	}

	all, summary := everything(t, c)
	byDataset, ids := map[string][]api.Line{}, map[string]bool{}
	for _, l := range all {
		byDataset[l.Dataset], ids[l.ID] = append(byDataset[l.Dataset], l), true
	}
	if summary.Status != api.Complete || len(summary.Hints) > 0 || len(ids) != 2*len(want) || !cmp.Equal(want, byDataset["default"]) {
		t.Fatalf("%d lines became %d, with %d IDs: %+v", len(want), len(all), len(ids), summary)
	}
	same := func(a, b api.Line) bool {
		return a.Time.Equal(b.Time) && a.Message == b.Message && cmp.Equal(a.Fields, b.Fields)
	}
	if !slices.EqualFunc(want, byDataset["old"], same) {
		t.Error("the restored lines differ, or are in another order")
	}
	expectCountIn(t, c, "old", "*", len(want))
	expectCountIn(t, c, "default", "*", len(want))
}

func TestAnInterruptedRestoreMakesOnlyItsOwnAnswersPartial(t *testing.T) {
	t.Parallel()
	for target, flags := range map[string][]string{"default": nil, "old": {"--into", "old"}} {
		t.Run(target, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, clustertest.Options{Shards: 2})
			c.SetDatasets("old", "live")
			restore := append([]string{"restore", "--yes", "testdata/b2e3646/full", "testdata/b2e3646/since"}, flags...)
			run(t, c, 1, "safe to run again", append(restore, "--url", breakOff(t, c, "/write", 1))...)
			clustertest.KillAll(slices.Concat(c.Controls, c.Gateways))
			for _, m := range slices.Concat(c.Controls, c.Gateways) {
				m.Start()
			}
			c.WaitHealthy()
			send(t, c, "meanwhile")

			expectCountIn(t, c, "live", "*", 0)
			run(t, c, 3, "is unfinished", countIn(target, "*")...)
			run(t, c, 0, "0", "count", "*", "--from", "2029-01-01", "--to", "2030-01-01", "--timeout", "1m")
			if r := c.Run("status"); !strings.Contains(r.Stdout, "a restore is unfinished") {
				t.Errorf("the status is %+v", r)
			}
			run(t, c, 0, "a restore is unfinished", "backup", t.TempDir())
			run(t, c, 1, "other backups is unfinished", append([]string{"restore", "--yes", "testdata/v1"}, flags...)...)

			run(t, c, 0, "Restored", restore...)
			expectCountIn(t, c, target, "monday OR tuesday", 200)
			expectCountIn(t, c, "default", "meanwhile", 100)
		})
	}
}

func TestARestoreCanBeGivenUp(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	c.SetDatasets("kept", "removed")
	for _, dataset := range []string{"kept", "removed"} {
		run(t, c, 1, "safe to run again", "restore", "--yes", "--into", dataset, "testdata/v1", "--url", breakOff(t, c, "/finish", 0))
	}
	c.SetDatasets("kept")
	run(t, c, 1, "into the dataset kept is unfinished", "admin", "acknowledge")
	run(t, c, 3, "is unfinished", countIn("kept", "*")...)
	acknowledgeSoon(t, c)
	expectCountIn(t, c, "kept", "*", 2)
}

func TestWhatARestoreCannotDoIsRefusedWithWhatToDo(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	c.SetDatasets("used", "empty")
	send(t, c, "live")
	run(t, c, 0, "Restored 100 lines", "restore", "--yes", "--into", "used", "testdata/b2e3646/full")
	for flag, want := range map[string]string{
		"--yes":           "give its name to --into",
		"--into=default":  "a dataset of their own",
		"--into=used":     "give its name to --into",
		"--into=unknown":  "`shardlight admin apply` can add",
		"--into=*":        "`shardlight admin apply` can add",
		"--into=":         "needs the name",
		"--apply-deletes": "with --into",
		"--force":         "with --into",
	} {
		run(t, c, 1, want, "restore", "--yes", flag, "testdata/v1")
	}

	damaged := t.TempDir()
	if err := os.CopyFS(damaged, os.DirFS("testdata/v1")); err != nil {
		t.Fatal(err)
	}
	if err := os.Truncate(filepath.Join(damaged, "shard-0000.batches"), 20); err != nil {
		t.Fatal(err)
	}
	run(t, c, 1, "nothing was restored", "restore", "--yes", "--into", "empty", "testdata/b2e3646/full", damaged)

	// These are the requests with which earlier commands would first change something.
	for _, path := range []string{"restore", "backup/weigh-deletion", "backup/write-deletion", "backup/write"} {
		err := c.Client().Call(t.Context(), http.MethodPost, "/api/v1/admin/"+path, api.AdminRequest{Confirm: true}, nil)
		if !strings.Contains(fmt.Sprint(err), "same release") {
			t.Errorf("%s: %v", path, err)
		}
	}
	expectCountIn(t, c, "default,used,empty", "*", 200)
}
