package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// retryUnderOtherRules sends every request again, under a rule that would give each of them other batches. It drops no line.
func (a *archived) retryUnderOtherRules(datasets string) {
	a.t.Helper()
	a.apply(0, "Applied", fmt.Sprintf("datasets: {%s other: {}}\nrules: [{match: 'kind:=k1', dataset: other}]", datasets))
	for _, request := range a.sent {
		a.Ingest(request)
	}
	a.check()
}

func startWithoutArchive(t *testing.T, options clustertest.Options) *archived {
	t.Parallel()
	options.InMemory = true
	return &archived{Cluster: clustertest.Start(t, options), t: t}
}

func TestNothingShowsAReceipt(t *testing.T) {
	a := startArchived(t, clustertest.Options{Shards: 1}, "{default: {retention: off}}")
	a.save(4, 0)
	a.expect(0, "", "admin", "flush")
	lines := len(a.want)
	a.WaitFor("every figure to be that of the lines", func(c *api.Cluster) bool {
		return len(c.Datasets) == 1 && int(c.Datasets[0].Lines) == lines && int(c.Archive.Lines) == lines
	})
	clustertest.Eventually(t, "the metrics to be so too", func() error {
		got := a.Nodes[0].Metrics()
		for _, name := range []string{"shardlight_replica_lines", "shardlight_store_lines", "shardlight_store_appended_lines_total"} {
			if int(got[name]) != lines {
				return fmt.Errorf("%s is %v", name, got[name])
			}
		}
		return nil
	})
	for _, query := range []string{"*", "-line", "-kind:*"} {
		want := map[string]int{"*": lines}[query]
		if got := strings.Count(a.expect(0, "", "search", "--from", "1h", "-n", "1000", "--", query), "\n"); got != want {
			t.Errorf("%s finds %d lines, and not %d", query, got, want)
		}
	}
	if names := strings.Fields(a.expect(0, "kind", "fields", "--from", "1h")); slices.Contains(names, "time") {
		t.Errorf("the fields are %q", names)
	}
	a.WaitFor("retention's preview to be so too", func(*api.Cluster) bool {
		return strings.Contains(a.Run("admin", "retention", "1s").Stderr, fmt.Sprintf("(%d now)", lines))
	})
	a.expect(0, fmt.Sprintf("Backed up %d lines", lines), "backup", t.TempDir())
	a.expect(0, fmt.Sprint(lines, " lines"), "admin", "delete", "*", "--from", "1h", "--to", "2200-01-01T00:00:00Z", "--yes")
	a.WaitFor("the lines to be erased", func(c *api.Cluster) bool { return c.Deletions != nil && c.Deletions.Erased })
	a.expect(0, "Backed up 0 lines", "backup", t.TempDir())
	a.want = nil // The receipts have outlived the erasure, if no retry brings a line back.
	a.retryUnderOtherRules("")
}

func TestAReceiptOutlivesItsLinesAndKeepsNoneOfThem(t *testing.T) {
	a := startArchived(t, clustertest.Options{Shards: 1}, "{default: {retention: off}}")
	a.save(4, 0)
	a.expect(0, "", "admin", "flush")
	a.expect(0, "", "admin", "retention", "1s", "--yes")
	a.WaitFor("the lines to leave the nodes and the archive", func(c *api.Cluster) bool { return c.Datasets[0].StoredBytes == 0 && c.Archive.Lines == 0 })
	a.retryUnderOtherRules("default: {retention: off},")
	if got := a.expect(0, "", "count", "--dataset", "other", "--from", "1h", "*"); got != "0\n" {
		t.Errorf("the retry went by the present rules, which moved %s lines", got)
	}
}

func TestARetryFindsItsReceiptAfterARestore(t *testing.T) {
	a, dir := startWithoutArchive(t, clustertest.Options{Shards: 3}), t.TempDir()
	a.save(8, 0)
	a.expect(0, "Backed up 400 lines", "backup", dir)
	a.Stop()
	a.Cluster = clustertest.Start(t, clustertest.Options{Shards: 2, InMemory: true})
	a.expect(0, "Restored 400 lines", "restore", "--yes", dir)
	a.retryUnderOtherRules("")
}

func TestARestoreIntoADatasetLeavesReceiptsOut(t *testing.T) {
	a, dir := startWithoutArchive(t, clustertest.Options{Shards: 1}), t.TempDir()
	a.save(4, 0)
	a.expect(0, "Backed up 200 lines", "backup", dir)
	a.SetDatasets("copy")
	a.expect(0, "Restored 200 lines", "restore", "--yes", "--into", "copy", dir)
	if got := strings.Count(a.expect(0, "", "search", "--dataset", "copy", "--from", "1h", "-n", "1000", "*"), "\n"); got != 200 {
		t.Errorf("the dataset has %d lines", got)
	}
	a.WaitFor("status to count them", func(c *api.Cluster) bool { return len(c.Datasets) == 2 && c.Datasets[1].Lines == 200 })
}

func TestARetryFindsItsReceiptAfterShardsAreAdded(t *testing.T) {
	a := startWithoutArchive(t, clustertest.Options{Shards: 1})
	a.save(6, 0)
	a.save(6, time.Hour)
	a.expect(0, "", "admin", "shards", "4", "--yes")
	a.WaitFor("the shards to take lines", func(c *api.Cluster) bool { return len(c.Shards) == 4 && len(c.Problems) == 0 })
	a.save(6, 2*time.Hour)
	a.retryUnderOtherRules("")
}

func TestARetryFindsItsReceiptAfterEveryReplicaHasMoved(t *testing.T) {
	a := startWithoutArchive(t, clustertest.Options{Nodes: 6, Shards: 1})
	a.save(6, 0)
	first := a.Status().Shards[0].Replicas
	a.expect(0, "", slices.Concat([]string{"admin", "drain"}, first)...)
	a.WaitFor("the replicas to move", func(c *api.Cluster) bool {
		return !slices.ContainsFunc(c.Shards[0].Replicas, func(node string) bool { return slices.Contains(first, node) })
	})
	a.retryUnderOtherRules("")
}

func TestARetryFindsItsReceiptAfterItsLinesHaveGoneCold(t *testing.T) {
	a := startArchived(t, clustertest.Options{Shards: 2}, "{default: {hot: 1s}}")
	a.save(6, 0)
	a.awaitHotLines(0)
	a.retryUnderOtherRules("default: {hot: 1s},")
}

func TestABacklogThatIsDatedAmongColdLinesDoesNotReadThem(t *testing.T) {
	a, then := startArchived(t, clustertest.Options{Shards: 1}, "{default: {hot: 1s}}"), time.Now()
	a.Ingest(numberedRequest(0, then))
	a.want = make([]int, linesPerRequest)
	a.awaitHotLines(0)
	a.apply(0, "Applied", "datasets: {default: {hot: 1d}, other: {}}")
	a.Stop() // That empties the caches.
	a.Reopen()
	a.Ingest(numberedRequest(linesPerRequest, then))
	for _, node := range a.Nodes {
		if cached, found := node.Metrics()["shardlight_archive_cache_bytes"]; cached != 0 || !found {
			t.Errorf("a node has downloaded %v bytes", cached)
		}
	}
}

func TestARetryFindsItsColdReceiptAfterARecovery(t *testing.T) {
	a := startArchived(t, clustertest.Options{Shards: 2}, "{default: {retention: off}}")
	a.save(6, 0)
	a.save(2, time.Hour)
	a.expect(0, "", "admin", "flush")
	a.Stop()
	a.Cluster = clustertest.Start(t, clustertest.Options{Shards: 2, InMemory: true})
	a.expect(0, "Took over", "admin", "recover", a.location(), "--yes")
	a.WaitHealthy()
	a.expect(0, "", "admin", "acknowledge", "--yes")
	a.retryUnderOtherRules("")
}
