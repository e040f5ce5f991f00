package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/objstore"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// archived is a cluster with an archive in a directory, and the numbers of the lines that it must have.
type archived struct {
	*clustertest.Cluster
	t    *testing.T
	dir  string
	want []int
	// sent has each request, to send again.
	sent []client.IngestRequest
}

const linesPerRequest = 50

func startArchived(t *testing.T, options clustertest.Options, datasets string) *archived {
	t.Parallel()
	options.InMemory = true
	a := &archived{Cluster: clustertest.Start(t, options), t: t}
	a.dir = filepath.Join(filepath.Dir(a.Dir), "archive") // in memory too, since apply gives a store's fsyncs only 5 s
	a.apply(0, "Applied", fmt.Sprintf("archive: {url: %q, durable: true}\ndatasets: %s", a.location(), datasets))
	return a
}

func (a *archived) location() string { return "file://" + a.dir }

func (a *archived) expect(code int, text string, args ...string) string {
	a.t.Helper()
	r := a.Run(args...)
	if r.Code != code || !strings.Contains(r.Stdout+r.Stderr, text) {
		a.t.Fatalf("%q: want %d and %q, got %.2000v", args, code, text, r)
	}
	return r.Stdout
}

func (a *archived) apply(code int, text, settings string) {
	a.t.Helper()
	path := filepath.Join(a.t.TempDir(), "settings.yaml")
	a.must(os.WriteFile(path, []byte(settings), 0o600))
	a.expect(code, text, "admin", "apply", path, "--yes")
}

func (a *archived) must(err error) {
	a.t.Helper()
	if err != nil {
		a.t.Fatal(err)
	}
}

func numberedRequest(first int, at time.Time) client.IngestRequest {
	var body []byte
	for n := first; n < first+linesPerRequest; n++ {
		body = fmt.Appendf(body, `{"time":%q,"message":"line %d word%d order-%010d","kind":"k%d"}`+"\n", at.Format(time.RFC3339Nano), n, n%10, n*7919, n%2)
	}
	return client.IngestRequest{Body: body, Key: fmt.Sprint("request", first)}
}

func (a *archived) save(requests int, ahead time.Duration) {
	for range requests {
		first := len(a.sent) * linesPerRequest
		a.sent = append(a.sent, numberedRequest(first, time.Now().Add(ahead)))
		a.Ingest(a.sent[len(a.sent)-1])
		for n := range linesPerRequest {
			a.want = append(a.want, first+n)
		}
	}
}

func (a *archived) search(from string) (numbers []int, _ *api.Summary, _ error) {
	lines, summary, err := a.Client().SearchAll(a.t.Context(), client.SearchRequest{Query: "line", From: from, To: "2200-01-01T00:00:00Z", Order: "asc", Timeout: 30 * time.Second})
	for _, l := range lines {
		n, _ := strconv.Atoi(strings.Fields(l.Message)[1])
		numbers = append(numbers, n)
	}
	slices.Sort(numbers)
	return numbers, summary, err
}

// complete returns the lines of the first complete answer.
func (a *archived) complete(from string) (numbers []int) {
	a.t.Helper()
	clustertest.Eventually(a.t, "a complete answer", func() (err error) {
		var summary *api.Summary
		numbers, summary, err = a.search(from)
		if err == nil && summary.Status != api.Complete {
			err = fmt.Errorf("%+v", summary.Missing)
			a.t.Log(err)
		}
		return err
	})
	return numbers
}

func (a *archived) check() {
	a.t.Helper()
	if got := a.complete("1h"); !slices.Equal(got, a.want) {
		a.t.Fatalf("a complete answer has %d lines of %d", len(got), len(a.want))
	}
	for _, by := range []string{"", "kind"} {
		count, err := a.Client().Count(a.t.Context(), client.CountRequest{Query: "line", From: "1h", To: "2200-01-01T00:00:00Z", By: by, Timeout: 30 * time.Second})
		if err != nil || count.Summary.Status == api.Complete && int(count.Total) != len(a.want) {
			a.t.Fatalf("want a count of %d, got %+v, %v", len(a.want), count, err)
		}
	}
}

func (a *archived) delete(word int) {
	a.t.Helper()
	a.expect(0, "", "admin", "delete", fmt.Sprint("word", word), "--from", "1h", "--to", "2200-01-01T00:00:00Z", "--yes")
	a.want = slices.DeleteFunc(a.want, func(n int) bool { return n%10 == word })
}

func (a *archived) awaitHotLines(lines int) {
	a.t.Helper()
	a.WaitFor("the lines to leave the nodes", func(c *api.Cluster) bool {
		return c.Archive.Cold && int(c.Archive.Lines) == len(a.want) && int(c.Datasets[0].Lines) == len(a.want) && int(c.Datasets[0].ColdLines) == len(a.want)-lines
	})
}

// segmentsWithLines returns the paths of the first shard's segments, oldest first, but for those that have only receipts.
func (a *archived) segmentsWithLines() (paths []string) {
	log := catalog.NewLog(objstore.Directory(a.dir), 0, 1)
	a.must(log.Follow(a.t.Context()))
	for _, s := range log.Segments {
		if s.Lines() > s.ReceiptLines() {
			paths = append(paths, filepath.Join(a.dir, "shards/0/segments", s.Name))
		}
	}
	slices.Sort(paths)
	return paths
}

// expectGap requires each shard that has uploaded anything to tell what its recovery may lack.
func (a *archived) expectGap() {
	a.t.Helper()
	uploaders, err := filepath.Glob(filepath.Join(a.dir, "shards/*/segments"))
	a.must(err)
	a.expect(1, fmt.Sprintf("The latest recovery of %d shards", len(uploaders)), "admin", "acknowledge")
}

func TestColdLinesAreReadOnce(t *testing.T) {
	a := startArchived(t, clustertest.Options{}, "{default: {retention: 400d, hot: 2s}, other: {retention: 1d}}")
	a.apply(1, "durable: true", fmt.Sprintf("archive: {url: %q}", a.location()))
	a.apply(1, "needs an archive", "archive: {}")
	a.save(20, 0)
	a.save(2, 72*time.Hour)
	a.check()
	a.awaitHotLines(2 * linesPerRequest)
	a.check()
	a.expect(0, "k1", "search", "line | stats count() by kind", "--from", "1h", "--timeout", "30s")
	a.expect(0, "kind", "fields", "--from", "1h", "--timeout", "30s")
	a.expect(0, "line", "patterns", "--from", "1h", "--timeout", "30s")
	a.expect(0, "line 7 ", "search", "0000055433", "--from", "1h", "--timeout", "30s")

	for _, request := range a.sent[:10] {
		a.Ingest(request)
	}
	a.check()
	a.delete(3)
	a.check()
	a.WaitFor("the archive to count no erased line", func(c *api.Cluster) bool { return int(c.Archive.Lines) == len(a.want) })
	a.WaitFor("the lines to be erased", func(c *api.Cluster) bool { return c.Deletions != nil && c.Deletions.Erased })
	a.check()

	for _, node := range a.Nodes { // In the end no disk has ever had the cold lines.
		node.Kill()
		a.WaitFor("the node to be missed", func(c *api.Cluster) bool {
			return slices.ContainsFunc(c.Nodes, func(n api.NodeStatus) bool { return !n.Up })
		})
		node.Wipe()
		node.Start()
		a.WaitHealthy()
	}
	a.check()
	a.expect(0, "all the shards", "admin", "shards", "5", "--yes")
	for _, request := range a.sent[15:] {
		a.Ingest(request)
	}
	a.check()

	backup := filepath.Join(t.TempDir(), "backup")
	a.expect(0, "", "backup", backup)
	a.apply(1, "only in the archive", "archive: {}\ndatasets: {default: {retention: 400d}, other: {retention: 1d}}")
	a.expect(0, "", "admin", "retention", "1s", "--yes")
	a.WaitFor("the lines to expire", func(c *api.Cluster) bool { return c.Archive.Lines == 0 && len(a.complete("1h")) == 0 })

	a.Cluster = clustertest.Start(t, clustertest.Options{InMemory: true})
	a.expect(0, "", "restore", backup, "--yes")
	a.check()
}

func TestAnArchiveThatCannotBeReadMakesAnswersPartial(t *testing.T) {
	a := startArchived(t, clustertest.Options{Shards: 1}, "{default: {retention: off, hot: 1s}, other: {retention: 1d}}")
	for range 2 {
		a.save(2, 0)
		a.expect(0, "", "admin", "flush")
	}
	a.awaitHotLines(0)
	a.apply(0, "Applied", "datasets: {default: {retention: off, hot: 1d}, other: {retention: 1d}}")
	recent := time.Now().Format(time.RFC3339Nano)
	a.save(1, 0)
	hot := a.want[4*linesPerRequest:]

	first := a.segmentsWithLines()[0]
	sound, err := os.ReadFile(first)
	a.must(err)
	putBack := func() error { return os.WriteFile(first, sound, 0o600) }
	for _, fault := range []struct {
		reason     string
		least      int
		begin, end func() error
	}{
		{"archive is empty", len(hot), func() error { return os.Rename(a.dir, a.dir+".away") }, func() error { return os.Rename(a.dir+".away", a.dir) }},
		{"no such object", 3 * len(hot), func() error { return os.Remove(first) }, putBack},
		{filepath.Base(first), 3 * len(hot), func() error { return os.WriteFile(first, make([]byte, len(sound)), 0o600) }, putBack},
		{filepath.Base(first), 3 * len(hot), func() error { return os.Truncate(first, 100) }, putBack},
		{ // Opening a pipe hangs.
			"not read in time", len(hot),
			func() error { return errors.Join(os.Remove(first), syscall.Mkfifo(first, 0o600)) },
			nil,
		},
	} {
		a.Stop() // That empties the caches.
		a.must(fault.begin())
		a.Reopen()
		if got := a.complete(recent); !slices.Equal(got, hot) {
			t.Fatalf("%s: a recent search has %d lines", fault.reason, len(got))
		}
		lines, summary, err := a.Client().SearchAll(t.Context(), client.SearchRequest{Query: "line", From: "1h", Newest: 1000, Timeout: 8 * time.Second})
		if err != nil || summary.Status != api.Partial || !strings.Contains(summary.Missing[0].Reason, fault.reason) || len(lines) < fault.least {
			t.Fatalf("%s: got %d lines, %+v, %v", fault.reason, len(lines), summary, err)
		}
		t.Logf("%+v", summary)
		if fault.end != nil {
			a.must(fault.end())
			a.check()
		}
	}
}

func TestALostColdSegmentIsGivenUp(t *testing.T) {
	a := startWithThreeColdSegments(t)
	a.expect(0, "Nothing was changed", "admin", "accept-loss", "--yes")
	segments := a.segmentsWithLines()
	// The second is lost after an acknowledgement, and only a search can notice it.
	for i, lose := range []func(string) error{os.Remove, func(name string) error { return os.Truncate(name, 100) }} {
		a.Stop() // That empties the caches.
		a.must(lose(segments[i]))
		a.Reopen()
		a.WaitFor("the loss to be reported", func(c *api.Cluster) bool {
			if _, summary, err := a.search("1h"); err == nil && summary.Status == api.Complete {
				t.Fatal("an answer is complete before the loss has been accepted")
			}
			return strings.Contains(fmt.Sprint(c.Problems), "50 cold lines")
		})
		a.expect(1, "50 lines", "admin", "accept-loss")
		a.expect(0, "lost for good", "admin", "accept-loss", "--yes")
		if _, summary, err := a.search("1h"); err != nil || summary.Status != api.Partial {
			t.Fatalf("before the loss is acknowledged, got %+v, %v", summary, err)
		}
		a.expect(0, "", "admin", "flush")
		a.expect(0, "cold segments", "admin", "acknowledge", "--yes")
		a.want = a.want[linesPerRequest:]
		a.check()
	}
}

func TestANewClusterTakesOverAnArchive(t *testing.T) {
	t.Parallel()
	for _, shards := range []int{2, 4, 6} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			a := startArchived(t, clustertest.Options{}, "{default: {retention: 400d}, other: {retention: 7d}}")
			a.save(10, 0)
			a.save(4, 72*time.Hour)
			a.expect(0, "all the shards", "admin", "shards", "4", "--yes")
			a.save(10, 5*time.Second)
			a.delete(3)
			a.expect(1, "holds lines", "admin", "recover", a.location()+"/", "--yes")

			const firstOfLoad = 1_000_000
			var acknowledged atomic.Int64
			ctx, stopLoad := context.WithCancel(t.Context())
			old, load := a.Cluster, new(sync.WaitGroup)
			load.Go(func() {
				for ctx.Err() == nil {
					if _, err := old.Client().Ingest(ctx, numberedRequest(firstOfLoad+int(acknowledged.Load()), time.Now().Truncate(10*time.Minute))); err == nil {
						acknowledged.Add(linesPerRequest)
					}
					sleep.For(ctx, 5*time.Millisecond)
				}
			})
			a.WaitFor("some load", func(*api.Cluster) bool { return acknowledged.Load() > 1000 })
			flushed := firstOfLoad + int(acknowledged.Load())
			a.expect(0, "", "admin", "flush")
			clustertest.KillAll(old.Members())
			stopLoad()
			load.Wait()

			a.Cluster = clustertest.Start(t, clustertest.Options{Shards: shards, InMemory: true})
			a.expect(1, "no archive there", "admin", "recover", a.location()+"2", "--yes")
			a.expect(1, "its 4 shards", "admin", "recover", a.location())
			a.expect(0, "Took over", "admin", "recover", a.location(), "--yes")
			a.expect(0, "Nothing was changed", "admin", "recover", a.location(), "--yes")
			a.expect(0, "7d", "admin", "settings")
			if _, summary, err := a.search("1h"); err != nil || summary.Status != api.Partial {
				t.Fatalf("before the loss is acknowledged, got %+v, %v", summary, err)
			}
			a.expectGap()
			a.expect(0, "yet to be uploaded", "admin", "acknowledge", "--yes")
			for n := firstOfLoad; n < flushed; n++ {
				a.want = append(a.want, n)
			}
			unflushed := slices.DeleteFunc(a.complete("1h"), func(n int) bool { return n < flushed })
			a.want = append(a.want, slices.Compact(unflushed)...)
			a.check()
			a.WaitFor("every shard to take lines", func(c *api.Cluster) bool { return !c.Growing && len(c.Shards) == max(shards, 4) })
			for _, request := range a.sent {
				a.Ingest(request)
			}
			a.check()
			a.save(5, 0)
			slices.Sort(a.want)
			a.expect(0, "", "admin", "flush")
			a.check()

			old.Stop()
			old.Reopen()
			old.WaitFor("the old owner to stop", func(c *api.Cluster) bool { return strings.Contains(fmt.Sprint(c.Problems), "taken over") })
		})
	}
}

func TestAShardThatLostAllReplicasComesBack(t *testing.T) {
	a := startArchived(t, clustertest.Options{}, "{default: {retention: off}}")
	a.save(10, 0)
	a.save(3, time.Hour)
	a.expect(0, "", "admin", "flush")
	clustertest.KillAll(a.Nodes)
	for _, node := range a.Nodes {
		node.Wipe()
		node.Start()
	}
	a.WaitFor("the shards to be stranded", func(*api.Cluster) bool {
		return strings.Contains(a.Run("admin", "accept-loss").Stderr, "(0, 1, 2) will start over from the archive")
	})
	a.expect(0, "from the archive", "admin", "accept-loss", "--yes")
	a.WaitFor("the lines to be back, in doubt", func(*api.Cluster) bool {
		got, summary, err := a.search("1h")
		return err == nil && summary.Status == api.Partial && slices.Equal(got, a.want)
	})
	a.expectGap()
	a.expect(0, "yet to be uploaded", "admin", "acknowledge", "--yes")
	a.check()
}

func TestOnlyACopyWithTheColdLinesTakesTheArchivesPlace(t *testing.T) {
	const withHot, withoutHot = "{default: {hot: 1s}, other: {}}", "{default: {}, other: {}}"
	a := startArchived(t, clustertest.Options{Shards: 1}, withoutHot)
	move := func(code int, text, dir string) {
		t.Helper()
		a.apply(code, text, fmt.Sprintf("archive: {url: %q, durable: true}\ndatasets: %s", "file://"+dir, withHot))
	}
	upload := func() {
		a.save(1, 0)
		a.expect(0, "", "admin", "flush")
	}
	upload()
	second := filepath.Join(t.TempDir(), "copy")
	clustertest.Eventually(t, "a copy that no temporary file spoils", func() error {
		return errors.Join(os.RemoveAll(second), os.CopyFS(second, os.DirFS(a.dir)))
	})
	for range 10 { // So the first has more commits than the second ever gets.
		upload()
	}
	move(0, "Applied", second)
	a.awaitHotLines(0)
	move(1, "Remove every `hot`", a.dir)
	a.apply(0, "Applied", "datasets: "+withoutHot)
	move(1, "out of date", a.dir)
	a.check()

	for _, node := range a.Nodes {
		node.Kill()
	}
	a.WaitFor("the nodes to be missed", func(c *api.Cluster) bool {
		return !slices.ContainsFunc(c.Nodes, func(n api.NodeStatus) bool { return n.Up })
	})
	a.apply(1, "no replica of shard 0", "archive: {}")
}

func TestAnEmptyArchiveIsBegunAnewOnlyByAcceptLoss(t *testing.T) {
	a := startArchived(t, clustertest.Options{Shards: 1}, "{default: {hot: 1s}}")
	a.save(1, 0)
	a.awaitHotLines(0)
	a.must(os.Rename(a.dir, a.dir+".away"))
	a.apply(0, "Applied", fmt.Sprintf("archive: {url: %q, durable: true}\ndatasets: {default: {hot: 2s}}", a.location()))
	if _, err := os.Stat(filepath.Join(a.dir, "charters")); err == nil {
		t.Fatal("apply has begun the archive anew")
	}
	a.WaitFor("the loss to be reported", func(c *api.Cluster) bool {
		return strings.Contains(fmt.Sprint(c.Problems), "cannot find their cold lines")
	})
	a.expect(0, "begun anew", "admin", "accept-loss", "--yes")
	a.expect(0, "", "admin", "flush")
	a.expect(0, "", "admin", "acknowledge", "--yes")
	a.expect(0, "", "backup", filepath.Join(t.TempDir(), "backup"))
	a.save(1, 0)
	if got := a.complete("1h"); !slices.Contains(got, a.want[linesPerRequest]) {
		t.Errorf("got %v", got)
	}
}
