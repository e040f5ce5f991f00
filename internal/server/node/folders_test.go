package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// expectCompleteFromEach gets an answer with each node paused in turn.
func (s *shard) expectCompleteFromEach() {
	s.t.Helper()
	for _, m := range s.Nodes {
		s.WaitHealthy()
		m.Pause()
		s.expectComplete()
		m.Resume()
	}
}

// dropLabels leaves a node's directory as release 1 of the formats wrote it.
func dropLabels(t *testing.T, m *clustertest.Member) {
	labels, _ := filepath.Glob(filepath.Join(m.Dir, "shards", "*", "identity"))
	for _, path := range append(labels, filepath.Join(m.Dir, "labelled")) {
		check(t, os.RemoveAll(path))
	}
}

func TestAnotherClustersFoldersAreSetAside(t *testing.T) {
	for name, labelled := range map[string]bool{"labelled": true, "unlabelled": false} {
		t.Run(name, func(t *testing.T) {
			s := startShard(t)
			other := otherCluster(t)
			other.Stop()
			if !labelled {
				dropLabels(t, other.Nodes[0])
			}
			s.a.Stop()
			shards := filepath.Join(s.a.Dir, "shards")
			check(t, os.RemoveAll(shards))
			check(t, os.Rename(filepath.Join(other.Nodes[0].Dir, "shards"), shards))
			s.restart(s.a)
			s.expectCompleteFromEach()
			_, err := os.Stat(filepath.Join(shards, "0.misplaced-1", "log"))
			check(t, err)
		})
	}
}

// At the first start after an upgrade no folder has a label, and two clusters that were
// set up alike have records that differ only in their incarnations.
func TestAnotherClustersFoldersAreSetAsideAtAnUpgrade(t *testing.T) {
	upgradeBesideForeignFolders(t, func(*shard) {})
}

func TestAnotherClustersFoldersAreSetAsideIfTheirNodeIsUpgradedLongBeforeTheRest(t *testing.T) {
	upgradeBesideForeignFolders(t, func(s *shard) {
		clustertest.Eventually(t, "the node to stop waiting for its peers", func() error {
			if strings.Contains(s.a.Output(), "cannot open a replica") {
				return nil
			}
			_, err := os.Stat(filepath.Join(s.a.Dir, "labelled"))
			return err
		})
	})
}

func upgradeBesideForeignFolders(t *testing.T, afterFirstNode func(*shard)) {
	s := startShard(t)
	other := otherCluster(t)
	other.Stop()
	dropLabels(t, other.Nodes[0])
	clustertest.KillAll(s.Nodes)
	for _, m := range s.Nodes {
		dropLabels(t, m)
	}
	shards := filepath.Join(s.a.Dir, "shards")
	check(t, os.RemoveAll(shards))
	check(t, os.Rename(filepath.Join(other.Nodes[0].Dir, "shards"), shards))
	s.a.Start()
	afterFirstNode(s)
	s.b.Start()
	s.c.Start()
	s.expectCompleteFromEach()
	if aside, _ := filepath.Glob(filepath.Join(s.Dir, "*", "shards", "*misplaced*")); len(aside) != 1 {
		t.Errorf("these were set aside: %q", aside)
	}
}

func TestNoLossIsAcceptedWhileTwoFoldersDenyEachOther(t *testing.T) {
	s := startShard(t)
	s.awaitEveryLine(s.b)
	other := otherCluster(t)
	other.Stop()
	clustertest.KillAll(s.Nodes)
	for _, m := range []*clustertest.Member{other.Nodes[0], s.a, s.b} {
		dropLabels(t, m)
	}
	shards := filepath.Join(s.a.Dir, "shards")
	check(t, os.RemoveAll(shards))
	check(t, os.Rename(filepath.Join(other.Nodes[0].Dir, "shards"), shards))
	s.a.Start()
	s.b.Start()
	s.NewNode("spare").Start() // It joins the shard, and cannot copy from either.
	s.awaitLog(s.a, "cannot open a replica", 1)
	s.awaitLog(s.b, "cannot open a replica", 1)
	s.acceptLoss() // It gives up the dead node, which might have told the two apart.
	s.awaitProblem("is another cluster's")
	clustertest.Eventually(t, "a second loss to be refused", func() error {
		if r := s.Run("admin", "accept-loss", "--yes"); r.Code != 1 || !strings.Contains(r.Stderr, "is another cluster's") {
			return fmt.Errorf("got %+v", r)
		}
		return nil
	})
	s.a.Stop()
	s.b.Stop()
	check(t, os.RemoveAll(shards))
	s.a.Start()
	s.b.Start()
	s.awaitLines(client.SearchRequest{Query: "line", From: "1h", To: client.Time(time.Now())}, s.saved, api.Partial)
}

// upgradeWithOnlyC leaves the lines on c alone, in a folder with no label. No node is running.
func upgradeWithOnlyC(t *testing.T) *shard {
	s := startShard(t)
	s.awaitEveryLine(s.c)
	clustertest.KillAll([]*clustertest.Member{s.a, s.b})
	s.c.Stop()
	s.c.Argv = append(s.c.Argv, "--run-dir=") // That release left no receipt.
	dropLabels(t, s.c)
	s.b.Wipe()
	s.a.Wipe()
	return s
}

func TestAFolderThatWaitsForADeadFellowCountsAsACopy(t *testing.T) {
	s := upgradeWithOnlyC(t)
	s.c.Start()
	s.b.Start()
	s.awaitLog(s.c, "waits for "+s.a.Name, 1)
	s.awaitProblem(s.c.Name + " waits to catch up from " + s.a.Name)
	s.acceptLoss()
	s.awaitLines(client.SearchRequest{Query: "line", From: "1h", To: client.Time(time.Now())}, s.saved, api.Partial)
}

func TestEmptiedFellowsDoNotKeepTheOnlyCopyClosed(t *testing.T) {
	s := upgradeWithOnlyC(t)
	s.b.Start()
	s.a.Start()
	s.awaitProblem("waits to catch up from ")
	s.c.Start()
	clustertest.Eventually(t, "the folder's label", func() error {
		_, err := os.Stat(filepath.Join(s.c.Dir, "shards", "0", "identity"))
		return err
	})
	s.acceptLoss()
	s.awaitLines(client.SearchRequest{Query: "line", From: "1h", To: client.Time(time.Now())}, s.saved, api.Partial)
}

func TestSwappedFoldersAreMovedBack(t *testing.T) {
	for name, labelled := range map[string]bool{"labelled": true, "unlabelled": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 2})
			const saved = 20
			for range saved {
				c.Save(clustertest.Record{"time": client.Time(time.Now().Add(-time.Minute)), "message": "line"})
			}
			for _, m := range c.Nodes {
				m.Stop()
				if !labelled {
					dropLabels(t, m)
				}
			}
			folder := func(name string) string { return filepath.Join(c.Nodes[0].Dir, "shards", name) }
			check(t, os.Rename(folder("0"), folder("spare")))
			check(t, os.Rename(folder("1"), folder("0")))
			check(t, os.Rename(folder("spare"), folder("1")))
			for _, m := range c.Nodes {
				m.Start()
			}
			c.WaitHealthy()
			c.Nodes[1].Pause()
			clustertest.Eventually(t, "a complete count", func() error {
				counts, err := c.Client().Count(t.Context(), client.CountRequest{Query: "line"})
				if err != nil || counts.Summary.Status != api.Complete {
					return os.ErrDeadlineExceeded
				}
				if counts.Total != saved {
					t.Fatalf("counted %d lines of %d", counts.Total, saved)
				}
				return nil
			})
			if moved := strings.Count(c.Nodes[0].Output(), "moved a replica's folder back"); moved != 2 {
				t.Errorf("%d folders were moved back", moved)
			}
		})
	}
}
