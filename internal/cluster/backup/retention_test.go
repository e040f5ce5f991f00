package backup_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// send saves 100 lines under a key. The same name makes the same request.
func send(t *testing.T, c *clustertest.Cluster, name string) {
	t.Helper()
	var body []byte
	for i := range 100 {
		body = fmt.Appendf(body, `{"time":%q,"message":"%s %d"}`+"\n", epoch.Format(time.RFC3339), name, i)
	}
	clustertest.Eventually(t, name+" to be saved", func() error {
		_, err := c.Client().Ingest(t.Context(), client.IngestRequest{Body: body, Key: name})
		return err
	})
}

func expectCount(t *testing.T, c *clustertest.Cluster, name string, want int) {
	t.Helper()
	result := c.Run("count", "--from", "2020-01-01T00:00:00Z", "--to", "2100-01-01T00:00:00Z", "--timeout", "1m", name)
	if result.Stdout != fmt.Sprintln(want) {
		t.Fatalf("counting %q: got %+v, want %d", name, result, want)
	}
}

func awaitLines(t *testing.T, c *clustertest.Cluster, want float64) {
	t.Helper()
	clustertest.Eventually(t, "every node to hold the right lines", func() error {
		for _, n := range c.Nodes {
			if lines := n.Metrics()["shardlight_store_lines"]; lines != want {
				return fmt.Errorf("%s has %v, and should have %v", n.Name, lines, want)
			}
		}
		return nil
	})
}

// expireAll leaves the cluster empty, and its horizon past every line that it had.
func expireAll(t *testing.T, c *clustertest.Cluster) {
	t.Helper()
	run(t, c, 0, "kept", "admin", "retention", "1s", "--yes")
	awaitLines(t, c, 0)
	run(t, c, 0, "kept", "admin", "retention", "off")
}

// mark returns what puts the horizon at about the present moment, and leaves it
// there. It first lets enough time pass for a slow command not to matter.
func mark(t *testing.T, c *clustertest.Cluster) (expireUpTo func()) {
	horizon := time.Now()
	time.Sleep(5 * time.Second)
	return func() {
		t.Helper()
		// The horizon trails by a retention and a sixteenth.
		for _, retention := range []string{(time.Since(horizon) * 16 / 17).String(), "off"} {
			request := api.AdminRequest{Retention: retention, Confirm: true}
			if err := c.Client().Call(t.Context(), http.MethodPost, "/api/v1/admin/retention", request, nil); err != nil {
				t.Fatal(err)
			}
		}
	}
}

// expireFirstOfTwo saves "first" and "second", which share a segment, and then
// leaves the horizon between the two. So the first has expired, but is still stored.
func expireFirstOfTwo(t *testing.T, c *clustertest.Cluster, between func()) {
	t.Helper()
	send(t, c, "first")
	between()
	expireUpTo := mark(t, c)
	send(t, c, "second")
	awaitLines(t, c, 200)
	expireUpTo()
}

// expectOnlyFirst waits until "second" has been deleted, and expects every node to have kept "first".
func expectOnlyFirst(t *testing.T, c *clustertest.Cluster) {
	t.Helper()
	clustertest.Eventually(t, "the second request to be deleted", func() error {
		if lines, _ := everything(t, c); len(lines) == 200 {
			return errors.New("it is still there")
		}
		return nil
	})
	expectCount(t, c, "first", 100)
	awaitLines(t, c, 100)
}

func TestARetryOfAnExpiredRequestIsKept(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	expireFirstOfTwo(t, c, func() {})
	c.Nodes[2].Stop() // it misses the retry, and must not take its old copy for the new one
	expireUpTo := mark(t, c)
	send(t, c, "first")
	expectCount(t, c, "first", 100)
	c.Nodes[2].Start()
	c.WaitHealthy()
	expireUpTo()
	expectOnlyFirst(t, c)
}

func TestATailShowsALateRetryOnce(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	ctx, stop := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop()
	var rounds, first, last atomic.Int64
	wg.Go(func() {
		_ = c.Client().Tail(ctx, client.TailRequest{Query: "*"}, func(r client.Round) error { // it ends with ctx
			rounds.Add(1)
			for _, l := range r.Lines {
				if strings.HasPrefix(l.Message, "first") {
					first.Add(1)
				} else {
					last.Add(1)
				}
			}
			return nil
		})
	})
	await := func(what string, n *atomic.Int64, least int64) {
		clustertest.Eventually(t, what, func() error {
			if n.Load() < least {
				return fmt.Errorf("got %d", n.Load())
			}
			return nil
		})
	}
	await("the tail to begin", &rounds, 1)
	send(t, c, "first")
	await("the first request", &first, 100)
	time.Sleep(12 * time.Second) // until the tail knows the batch only by its position
	expireAll(t, c)
	send(t, c, "first")
	send(t, c, "last")
	await("the last request", &last, 100)
	if first.Load() != 100 {
		t.Errorf("the tail showed %d lines of 100", first.Load())
	}
	expectCount(t, c, "first", 100)
}

func TestRestoreUndoesAMistakenRetention(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	send(t, c, "first")
	run(t, c, 0, "Backed up 100 lines", "backup", dir)
	expireAll(t, c)
	run(t, c, 0, "Restored 100 lines", "restore", "--yes", dir)
	expectCount(t, c, "first", 100)
	run(t, c, 0, "100 lines had passed the retention", "restore", "--yes", dir)
	expectCount(t, c, "first", 100)
	awaitLines(t, c, 100)
}

// anyTime is the rest of a delete that is confirmed.
var anyTime = []string{"--from", "2020-01-01T00:00:00Z", "--to", "2100-01-01T00:00:00Z", "--timeout", "1m", "--yes"}

func TestASecretThatHadExpiredAtItsDeleteIsNotRestored(t *testing.T) {
	t.Parallel()
	older, later := t.TempDir(), t.TempDir()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	send(t, c, "secret")
	expireUpTo := mark(t, c)
	send(t, c, "kept")
	run(t, c, 0, "Backed up 200 lines", "backup", older)
	expireUpTo()
	deleteSoon(t, c, "other", "--forget-query") // This one removes the expired lines, so the next finds none of them.
	deleteSoon(t, c, "secret")
	run(t, c, 0, "Backed up 100 lines", "backup", later)

	c.SetDatasets("old")
	run(t, c, 0, "Restored 100 lines", "restore", "--yes", "--into", "old", older)
	expectCount(t, c, "secret", 0)
	expectCountIn(t, c, "old", "*", 100)
	c.Stop()

	another := clustertest.Start(t, clustertest.Options{Shards: 1})
	run(t, another, 0, "Another 100 lines were deleted", "restore", "--yes", older, later)
	expectCount(t, another, "secret", 0)
	expectCount(t, another, "kept", 100)
}

func TestADatasetOfTheirOwnKeepsLinesPastTheirFormerRetention(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	c.SetDatasets("old")
	expireFirstOfTwo(t, c, func() { run(t, c, 0, "Backed up 100 lines", "backup", dir) })
	expireUpTo := mark(t, c)
	run(t, c, 0, "Restored 100 lines", "restore", "--yes", "--into", "old", dir)
	expectCountIn(t, c, "old", "first", 100)
	expectCount(t, c, "second", 100)
	expireUpTo()
	awaitLines(t, c, 100)
	expectCountIn(t, c, "old", "first", 100)
}

func TestRetentionAsksBeforeDeletingRestoredLines(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	old := clustertest.Start(t, clustertest.Options{Shards: 1})
	send(t, old, "first")
	run(t, old, 0, "Backed up 100 lines", "backup", dir)
	taken := time.Now()
	old.Stop()
	time.Sleep(5 * time.Second) // so that the horizon falls between the backup and the new cluster's creation

	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	run(t, c, 0, "Restored 100 lines", "restore", "--yes", dir)
	send(t, c, "second")
	run(t, c, 1, "(100 now)", "admin", "retention", (time.Since(taken) * 16 / 17).String())
	expectCount(t, c, "first", 100)
}

func TestARangePastTheRetentionGetsAHint(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	hinted := func(from string) bool {
		_, summary, err := c.Client().SearchAll(t.Context(), client.SearchRequest{Query: "*", From: from, Timeout: time.Minute})
		if err != nil || summary.Status != api.Complete {
			t.Fatalf("got %+v, %v", summary, err)
		}
		return strings.Contains(fmt.Sprint(summary.Hints), "past the retention")
	}
	if hinted("30d") {
		t.Error("a hint came with no retention set")
	}
	run(t, c, 0, "kept", "admin", "retention", "14d", "--yes")
	if !hinted("30d") || hinted("13d") {
		t.Errorf("with a retention of 14d, hinted at 30d: %t; at 13d: %t", hinted("30d"), hinted("13d"))
	}
}

func TestABackupCommandThatKnowsNoDeletesIsRefused(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	send(t, c, "secret")
	err := c.Client().Call(t.Context(), http.MethodPost, "/api/v1/admin/backup/read", map[string]int{"shard": 0}, nil) // as release 0.1.0 asks
	if err == nil || !strings.Contains(err.Error(), "upgrade it") {
		t.Errorf("got %v", err)
	}
}

func TestARestoreDeletesNoLineUnasked(t *testing.T) {
	t.Parallel()
	whole, scrubbed := t.TempDir(), t.TempDir()
	c := clustertest.Start(t, clustertest.Options{Shards: 2})
	send(t, c, "audit")
	send(t, c, "orders")
	run(t, c, 0, "Backed up 200 lines", "backup", whole)

	scratch := clustertest.Start(t, clustertest.Options{Shards: 1})
	run(t, scratch, 0, "Restored 200 lines", "restore", "--yes", whole)
	deleteSoon(t, scratch, "orders")
	run(t, scratch, 0, "Backed up 100 lines", "backup", scrubbed)
	scratch.Stop()

	run(t, c, 1, "holds lines", "restore", scrubbed)
	run(t, c, 1, "holds lines", "restore", "--yes", scrubbed)
	c.SetDatasets("old")
	run(t, c, 0, "Restored 100 lines", "restore", "--yes", "--into", "old", scrubbed)
	expectCountIn(t, c, "default", "*", 200)
	expectCountIn(t, c, "old", "*", 100)
	expectCountIn(t, c, "old", "audit", 100)

	// The deleted lines stay hidden in later generations too.
	next := t.TempDir()
	run(t, c, 0, "Backed up 300 lines", "backup", next)
	c.Stop()
	last := clustertest.Start(t, clustertest.Options{Shards: 1})
	last.SetDatasets("old", "older")
	for _, into := range [][]string{nil, {"--into", "older"}} {
		if r := last.Run(append([]string{"restore", "--yes", next}, into...)...); r.Code != 0 || strings.Contains(r.Stderr, "repeat") {
			t.Fatalf("%+v", r)
		}
	}
	expectCountIn(t, last, "default,old", "*", 300)
	expectCountIn(t, last, "older", "*", 300)
}

func TestResendsAreTakenOnOneShardThoughTheHorizonLags(t *testing.T) {
	t.Parallel()
	const retention = 2 * time.Second
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	request := api.AdminRequest{Retention: retention.String(), Confirm: true}
	if err := c.Client().Call(t.Context(), http.MethodPost, "/api/v1/admin/retention", request, nil); err != nil {
		t.Fatal(err)
	}
	for _, m := range c.Controls {
		m.Kill() // the horizon stands still
	}
	send(t, c, "first")
	for range 2 {
		time.Sleep(retention + time.Second)
		send(t, c, "first")
		expectCount(t, c, "first", 100)
	}
	awaitLines(t, c, 100)
	run(t, c, 0, "Backed up 100 lines", "backup", t.TempDir())
}

// resentChain returns two backups. The request "first" expired after the one, and was sent again before the other.
// expireUpTo moves c's horizon to between its two arrivals.
func resentChain(t *testing.T, c *clustertest.Cluster) (full, later string, expireUpTo func()) {
	t.Helper()
	full, later = t.TempDir(), t.TempDir()
	old := clustertest.Start(t, clustertest.Options{Shards: 1})
	send(t, old, "first")
	send(t, old, "second")
	run(t, old, 0, "Backed up 200 lines", "backup", full)
	expireAll(t, old)
	expireUpTo = mark(t, c)
	send(t, old, "first")
	run(t, old, 0, "Backed up 100 lines", "backup", later, "--since", "1h")
	old.Stop()
	return full, later, expireUpTo
}

// expectLaterArrival needs c's horizon to be between the arrivals of a resentChain.
func expectLaterArrival(t *testing.T, c *clustertest.Cluster) {
	t.Helper()
	deleteSoon(t, c, "other", "--forget-query") // which removes the expired lines at once
	expectCount(t, c, "second", 0)
	expectCount(t, c, "first", 100)
}

func TestARestoreGivesAResentRequestItsLaterArrival(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	full, later, expireUpTo := resentChain(t, c)
	run(t, c, 0, "Restored 200 lines", "restore", "--yes", full, later)
	expireUpTo()
	expectLaterArrival(t, c)
}

func TestABackupWithBothArrivalsIsRestoredWithTheLater(t *testing.T) {
	t.Parallel()
	both := t.TempDir()
	c, between := clustertest.Start(t, clustertest.Options{Shards: 2}), clustertest.Start(t, clustertest.Options{Shards: 2})
	full, later, expireUpTo := resentChain(t, c)
	run(t, between, 0, "Restored 200 lines", "restore", "--yes", full, later)
	run(t, between, 0, "Backed up 200 lines", "backup", both)
	between.Stop()
	run(t, c, 0, "Restored 200 lines", "restore", "--yes", both)
	expireUpTo()
	expectLaterArrival(t, c)
}

func restoreResentChainInTurn(t *testing.T, shards int) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: shards})
	full, later, expireUpTo := resentChain(t, c)
	run(t, c, 0, "Restored 200 lines", "restore", "--yes", full)
	for range 2 {
		run(t, c, 0, "Restored 100 lines", "restore", "--yes", later)
	}
	expectCount(t, c, "first", 100)
	awaitLines(t, c, 200)
	expireUpTo()
	expectLaterArrival(t, c)
}

func TestTheLaterOfTwoClustersArrivalsIsKeptOnOneShard(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	backupOf := func(requests ...string) string {
		dir, source := t.TempDir(), clustertest.Start(t, clustertest.Options{Shards: 1})
		defer source.Stop()
		for _, request := range requests {
			send(t, source, request)
		}
		run(t, source, 0, "Backed up", "backup", dir)
		return dir
	}
	earlier := backupOf("first", "second")
	expireUpTo := mark(t, c)
	run(t, c, 0, "Restored", "restore", "--yes", earlier, backupOf("first"))
	expectCount(t, c, "first", 100)
	expireUpTo()
	expectLaterArrival(t, c)
}

func TestASecondRestoreGivesAResentRequestItsLaterArrival(t *testing.T) {
	restoreResentChainInTurn(t, 3)
}

func TestASecondRestoreGivesAResentRequestItsLaterArrivalOnOneShard(t *testing.T) {
	restoreResentChainInTurn(t, 1)
}

func TestARestoreThatStopsAmongItsDeletesCanBeRunAgain(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	old := clustertest.Start(t, clustertest.Options{Shards: 1})
	send(t, old, "kept")
	send(t, old, "secret")
	deleteSoon(t, old, "secret 1")
	deleteSoon(t, old, "secret")
	run(t, old, 0, "Backed up 100 lines", "backup", dir)
	old.Stop()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	run(t, c, 0, "kept", "admin", "retention", "14d", "--yes")

	run(t, c, 1, "safe to run again", "restore", "--yes", "--url", breakOff(t, c, "commit-deletion", 1), dir)
	run(t, c, 0, "Restored 100 lines", "restore", "--yes", dir)
	expectCount(t, c, "kept", 100)
}
