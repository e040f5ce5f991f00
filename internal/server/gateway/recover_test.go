package gateway_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestRecoveryNeedsTheOldCredentials(t *testing.T) {
	t.Parallel()
	location, old := "file://"+t.TempDir(), clustertest.StartSecured(t)
	old.Apply(fmt.Sprintf("archive: {url: %q}", location))
	old.MustRun("admin", "flush")
	clustertest.KillAll(slices.Concat(old.Nodes, old.Gateways, []*clustertest.Member{old.Control}))

	without, other := clustertest.Start(t, clustertest.Options{InMemory: true}), clustertest.StartSecured(t)
	for _, run := range []func(...string) clustertest.Result{without.Run, other.Run} {
		if r := run("admin", "recover", location, "--yes"); r.Code != 1 || !strings.Contains(r.Stderr, "needs the same") {
			t.Fatalf("without the credentials, got %+v", r)
		}
	}
	keys := func(s *clustertest.Secured) string { return filepath.Join(s.Dir, creds.MemberDir, creds.DeleteKeyFile) }
	own, ownErr := os.ReadFile(keys(other))
	inherited, err := os.ReadFile(keys(old))
	if err := errors.Join(ownErr, err, os.WriteFile(keys(other), append(own, inherited...), 0o600)); err != nil {
		t.Fatal(err)
	}
	clustertest.Eventually(t, "credentials that succeed the old ones to do", func() error {
		if r := other.Run("admin", "recover", location, "--yes"); r.Code != 0 {
			return errors.New(r.Stderr)
		}
		return nil
	})
}

func TestRecoveryFailsWhileACommitIsMissingOrDamaged(t *testing.T) {
	a := startArchived(t, clustertest.Options{Shards: 1}, "{default: {retention: off}}")
	for range 3 {
		a.save(1, 0)
		a.expect(0, "", "admin", "flush")
	}
	a.Stop()
	const name = "shards/0/commits/000000000002"
	commit := filepath.Join(a.dir, name)
	sound, err := os.ReadFile(commit)
	a.must(errors.Join(err, os.Remove(commit)))
	a.Cluster = clustertest.Start(t, clustertest.Options{Shards: 1, InMemory: true})
	a.expect(1, name+" is missing", "admin", "recover", a.location(), "--yes")
	if a.Status().Archive != nil {
		t.Fatal("the cluster has taken the archive")
	}
	a.must(os.WriteFile(commit, sound[:10], 0o600))
	a.expect(1, name+" is damaged", "admin", "recover", a.location(), "--yes")
	a.must(os.WriteFile(commit, sound, 0o600))
	a.WaitFor("the recovery", func(*api.Cluster) bool { return a.Run("admin", "recover", a.location(), "--yes").Code == 0 })
	a.expect(0, "", "admin", "acknowledge", "--yes")
	a.check()
}

func TestColdLinesAreCountedOnceAfterResendsAndDeletes(t *testing.T) {
	a := startArchived(t, clustertest.Options{Shards: 1}, "{default: {retention: 400d, hot: 1s}}")
	erase := func(word int) {
		a.delete(word)
		a.WaitFor("the lines to be erased", func(c *api.Cluster) bool { return c.Deletions != nil && c.Deletions.Erased })
	}
	a.save(10, 0)
	a.awaitHotLines(0)
	erase(3)
	a.awaitHotLines(0)
	for _, request := range a.sent[:6] {
		a.Ingest(request)
	}
	a.expect(0, "", "admin", "flush")
	a.awaitHotLines(0)
	erase(4)
	a.awaitHotLines(0)
	a.WaitFor("retention's preview to count them", func(*api.Cluster) bool {
		return strings.Contains(a.Run("admin", "retention", "2s").Stderr, "about 400 now, of which 400 are only in the archive")
	})
}

func TestAnArchiveThatGoesBackBeforeItsRecoveryIsTakenAgain(t *testing.T) {
	a := startArchived(t, clustertest.Options{Shards: 1}, "{default: {retention: off}}")
	a.save(1, 0)
	a.expect(0, "", "admin", "flush")
	a.Stop()
	a.must(os.CopyFS(a.dir+".old", os.DirFS(a.dir)))
	a.Cluster = clustertest.Start(t, clustertest.Options{Shards: 1, InMemory: true})
	a.expect(0, "Took over", "admin", "recover", a.location(), "--yes")
	a.WaitHealthy()
	a.expect(0, "", "admin", "acknowledge", "--yes")
	a.Stop()
	a.must(errors.Join(os.RemoveAll(a.dir), os.Rename(a.dir+".old", a.dir)))
	a.Reopen()
	a.expect(0, "over again", "admin", "recover", a.location(), "--yes")
	a.WaitFor("the lost commits to be given up", func(*api.Cluster) bool {
		return strings.Contains(a.Run("admin", "accept-loss", "--yes").Stdout, "will go on without")
	})
	a.expect(0, "", "admin", "flush")
	a.expect(0, "", "admin", "acknowledge", "--yes")
	a.check()
}

func TestColdLinesAreNotCountedAsNoneWhileTheArchiveIsAway(t *testing.T) {
	a := startArchived(t, clustertest.Options{Shards: 2}, "{default: {hot: 1s}}")
	a.save(8, 0)
	a.awaitHotLines(0)
	a.Stop()
	a.must(os.Rename(a.dir, a.dir+".away"))
	a.Reopen()
	status := a.WaitFor("the nodes to miss the archive", func(c *api.Cluster) bool {
		return slices.ContainsFunc(c.Problems, func(p api.Problem) bool { return strings.Contains(p.Message, "cannot find their cold lines") })
	})
	if said := a.Run("status").Stdout; !status.Archive.ColdLinesUnknown || !strings.Contains(said, "not known") || strings.Contains(said, " 0 lines are") {
		t.Errorf("got %+v, and:\n%s", status.Archive, said)
	}
	a.must(os.Rename(a.dir+".away", a.dir))
	a.awaitHotLines(0)
	a.WaitFor("the count to be known", func(c *api.Cluster) bool { return !c.Archive.ColdLinesUnknown })
}
