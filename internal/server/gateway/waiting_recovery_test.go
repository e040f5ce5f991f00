package gateway_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/known"
)

// startWaitingForArchive returns a cluster whose shard has lost its disks, and cannot read the archive. That lies in dir.away, and dir.old is an early copy.
func startWaitingForArchive(t *testing.T) *archived {
	a := startArchived(t, clustertest.Options{Shards: 1}, "{default: {}}")
	clustertest.Eventually(t, "a copy that no temporary file spoils", func() error {
		return errors.Join(os.RemoveAll(a.dir+".old"), os.CopyFS(a.dir+".old", os.DirFS(a.dir)))
	})
	a.save(1, 0)
	a.expect(0, "", "admin", "flush")
	for _, node := range a.Nodes {
		node.Kill()
	}
	a.must(os.Rename(a.dir, a.dir+".away"))
	clustertest.Eventually(t, "a file in the directory's place", func() error {
		return errors.Join(os.RemoveAll(a.dir), os.WriteFile(a.dir, nil, 0o600))
	})
	for _, node := range a.Nodes {
		node.Wipe()
		node.Start()
	}
	a.WaitFor("a stranded shard", func(*api.Cluster) bool {
		return strings.Contains(a.Run("admin", "accept-loss", "--yes").Stdout, "start over")
	})
	a.WaitFor("a recovery that fails", func(c *api.Cluster) bool {
		problems := fmt.Sprint(c.Problems)
		return strings.Contains(problems, "recovering from the archive") && strings.Contains(problems, "The archive fails")
	})
	return a
}

// awaitApply repeats an apply until it says a text, since the replicas of a shard that is being formed may have yet to report.
func (a *archived) awaitApply(code int, text, settings string) {
	a.t.Helper()
	path := a.dir + ".yaml"
	a.must(os.WriteFile(path, []byte(settings), 0o600))
	clustertest.Eventually(a.t, text, func() error {
		r := a.Run("admin", "apply", path, "--yes")
		if r.Code == code && strings.Contains(r.Stdout+r.Stderr, text) {
			return nil
		} else if r.Code == 0 {
			a.t.Fatalf("%s was accepted: %v", settings, r)
		}
		return fmt.Errorf("%v", r)
	})
}

func TestApplyKeepsTheArchiveThatAShardWaitsFor(t *testing.T) {
	a := startWaitingForArchive(t)
	a.awaitApply(1, "yet to recover", "archive: {}")
	a.awaitApply(1, "yet to recover", fmt.Sprintf("archive: {url: %q}", a.location()+".old"))
	a.must(os.Remove(a.dir))
	a.must(os.Rename(a.dir+".away", a.dir))
	a.WaitHealthy()
	a.expect(0, "", "admin", "acknowledge", "--yes")
	a.check()
}

func TestAcceptLossFreesAShardFromAnArchiveThatIsGone(t *testing.T) {
	a := startWaitingForArchive(t)
	a.WaitFor("the archive to be given up", func(*api.Cluster) bool {
		return strings.Contains(a.Run("admin", "accept-loss", "--yes").Stdout, "cannot recover")
	})
	a.awaitApply(0, "Applied", "archive: {}")
	a.WaitHealthy()
	a.expect(0, "flushed or not", "admin", "acknowledge", "--yes")
	a.save(1, 0)
	if got := a.complete("1h"); !slices.Equal(got, a.want[linesPerRequest:]) {
		t.Errorf("got %v", got)
	}
}

func TestAnEmptyStoreCanReplaceAnArchiveThatWasGivenUp(t *testing.T) {
	a := startWaitingForArchive(t)
	empty := fmt.Sprintf("archive: {url: %q}", a.location()+".new")
	a.awaitApply(1, "yet to recover", empty)
	a.WaitFor("the archive to be given up", func(*api.Cluster) bool {
		return strings.Contains(a.Run("admin", "accept-loss", "--yes").Stdout, "cannot recover")
	})
	a.awaitApply(0, "Applied", empty)
	a.WaitHealthy()
	a.expect(0, "flushed or not", "admin", "acknowledge", "--yes")
	a.save(1, 0)
	if got := a.complete("1h"); !slices.Equal(got, a.want[linesPerRequest:]) {
		t.Errorf("got %v", got)
	}
}

func TestColdLinesCanBeGivenUpWithAStoreThatNeverAnswers(t *testing.T) {
	t.Parallel()
	known.IntermittentBug(t, "bug-dead-store-with-cold-lines-cannot-be-left.md", func(t *testing.T) {
		a := startArchived(t, clustertest.Options{Shards: 1}, "{default: {hot: 1s}}")
		a.save(1, 0)
		a.expect(0, "", "admin", "flush")
		a.awaitHotLines(0)
		a.apply(0, "Applied", "datasets: {default: {}}")
		clustertest.Eventually(t, "a file in the directory's place", func() error {
			return errors.Join(os.RemoveAll(a.dir), os.WriteFile(a.dir, nil, 0o600))
		})
		a.expect(1, "", "admin", "flush")
		a.Run("admin", "accept-loss", "--yes")
		a.apply(0, "Applied", "archive: {}")
	})
}
