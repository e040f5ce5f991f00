package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// shard is a cluster of one shard, and the lines that it has acknowledged.
type shard struct {
	*clustertest.Cluster
	t       *testing.T
	a, b, c *clustertest.Member
	start   time.Time
	saved   int
}

func startShard(t *testing.T) *shard {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 1})
	s := &shard{Cluster: c, t: t, a: c.Nodes[0], b: c.Nodes[1], c: c.Nodes[2], start: time.Now().Add(-20 * time.Minute)}
	s.save(1000)
	return s
}

// control acts on all of control. While it is paused no replica moves, so the
// test decides who holds what.
func (s *shard) control(act func(*clustertest.Member)) {
	for _, m := range s.Controls {
		act(m)
	}
}

// save stores more lines, which go "line 0", "line 1" and so on.
func (s *shard) save(lines int) {
	s.t.Helper()
	var body bytes.Buffer
	for i := s.saved; i < s.saved+lines; i++ {
		fmt.Fprintf(&body, `{"time":%q,"message":"line %d"}`+"\n", client.Time(s.start.Add(time.Duration(i)*time.Millisecond)), i)
	}
	clustertest.Eventually(s.t, "lines are saved", func() error {
		_, err := s.Client().Ingest(s.t.Context(), client.IngestRequest{Body: body.Bytes(), Key: fmt.Sprint(s.saved)})
		return err
	})
	s.saved += lines
}

// search fails the test if an answer is complete and wrong.
func (s *shard) search(timeout time.Duration) *api.Summary {
	s.t.Helper()
	lines, summary, err := s.Client().SearchAll(s.t.Context(), client.SearchRequest{Query: "line", Timeout: timeout})
	if err != nil {
		s.t.Fatal(err)
	}
	if summary.Status == api.Complete {
		for i, l := range lines {
			if l.Message != fmt.Sprint("line ", i) {
				s.t.Fatalf("a complete answer has %q at %d", l.Message, i)
			}
		}
		if len(lines) != s.saved {
			s.t.Fatalf("a complete answer has %d lines of %d", len(lines), s.saved)
		}
	}
	return summary
}

func (s *shard) expectComplete() {
	s.t.Helper()
	clustertest.Eventually(s.t, "a complete answer", func() error {
		if summary := s.search(20 * time.Second); summary.Status != api.Complete {
			return fmt.Errorf("%+v", summary)
		}
		return nil
	})
}

func (s *shard) expectMissing() {
	s.t.Helper()
	for range 3 {
		if summary := s.search(500 * time.Millisecond); summary.Status != api.Partial || len(summary.Missing) != 1 {
			s.t.Fatalf("want shard 0 missing, got %+v", summary)
		}
	}
}

// awaitLog waits until a node has logged some text a number of times.
func (s *shard) awaitLog(m *clustertest.Member, text string, times int) {
	s.t.Helper()
	clustertest.Eventually(s.t, text, func() error {
		if got := strings.Count(m.Output(), text); got < times {
			return fmt.Errorf("logged %d times of %d", got, times)
		}
		return nil
	})
}

// restart starts a node and waits until it is proven.
func (s *shard) restart(m *clustertest.Member) {
	s.t.Helper()
	proofs := strings.Count(m.Output(), "replica is proven")
	m.Start()
	s.awaitLog(m, "replica is proven", proofs+1)
}

// awaitEveryLine waits until a node holds them, as a member. A restart would fetch them too, but control may drop the node meanwhile.
func (s *shard) awaitEveryLine(m *clustertest.Member) {
	s.t.Helper()
	clustertest.Eventually(s.t, m.Name+" to hold every line", func() error {
		if got := m.Metrics()["shardlight_replica_lines"]; got != float64(s.saved) {
			return fmt.Errorf("it has %v of %d", got, s.saved)
		}
		return nil
	})
	s.WaitHealthy() // On a crowded machine the shard may have formed without it.
}

func TestEveryReplicaPaused(t *testing.T) {
	s := startShard(t)
	resume := s.PauseShard(0)
	s.expectMissing()
	resume()
	s.expectComplete()
}

func TestStaleReplicaBesideAPausedOne(t *testing.T) {
	s := startShard(t)
	s.control((*clustertest.Member).Pause)
	s.c.Pause()
	s.save(50_000)
	s.Gateways[0].Kill() // and with it the writes that wait for c
	s.Gateways[0].Start()
	clustertest.Eventually(t, "the gateway is back", func() error {
		_, err := s.Client().Count(t.Context(), client.CountRequest{})
		return err
	})
	s.expectComplete()

	s.a.Pause()
	s.b.Pause()
	s.c.Resume()
	s.expectMissing()
	s.b.Resume()
	s.expectComplete()
}

func TestRestartedReplicaBesideAPausedOne(t *testing.T) {
	s := startShard(t)
	s.control((*clustertest.Member).Pause)
	s.c.Kill()
	s.save(1000)
	s.a.Pause()
	s.c.Start()
	s.expectComplete()
	s.save(1000)
}

func TestRebootedReplicaBesideAPausedOne(t *testing.T) {
	s := startShard(t)
	s.control((*clustertest.Member).Pause)
	s.c.Kill()
	s.save(1000)
	s.a.Pause()
	s.c.Argv = append(s.c.Argv, "--run-dir=") // Its receipts have gone.
	s.c.Start()
	time.Sleep(2 * time.Second) // With one it would be proven by now.
	s.expectMissing()
	s.a.Resume()
	s.expectComplete()
}

// In each case the lines of the second save are on a and b alone, until a's disk
// is hurt. So a and c must not answer without b, and must once they have had it.
func TestHurtDisk(t *testing.T) {
	for name, hurt := range map[string]func(s *shard, rollBack func()){
		"empty":           func(s *shard, _ func()) { s.a.Wipe() },
		"old":             func(_ *shard, rollBack func()) { rollBack() },
		"flipped log":     func(s *shard, _ func()) { flipBit(s.t, s.a.Dir, "log", 0.001) },
		"flipped segment": func(s *shard, _ func()) { flipBit(s.t, s.a.Dir, "*.seg", 0.3) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startShard(t)
			s.control((*clustertest.Member).Pause)
			s.a.Stop()
			rollBack := s.a.Snapshot()
			s.restart(s.a)
			s.c.Kill()
			s.save(70_000) // enough to seal a segment
			clustertest.Eventually(t, "a segment", func() error { return listsASegment(t, s.a.Dir) })

			s.a.Kill()
			hurt(s, rollBack)
			s.b.Pause()
			s.a.Start()
			s.c.Start()
			s.control((*clustertest.Member).Resume)
			clustertest.Eventually(t, "the damage to be read", func() error { // or it would add to a later fault
				s.expectMissing()
				if name == "flipped segment" && !strings.Contains(s.a.Output(), "replica is damaged") {
					return errors.New("it is not logged")
				}
				return nil
			})

			s.b.Resume()
			s.WaitHealthy()
			s.expectComplete()
			s.c.Pause()
			s.expectComplete()
			s.c.Resume()
			s.WaitHealthy()
			s.b.Pause()
			s.expectComplete()
		})
	}
}

func TestTwoEmptyDisksNeedTheOperator(t *testing.T) {
	s := startShard(t)
	s.control((*clustertest.Member).Pause)
	s.c.Kill()
	s.save(1000)
	for _, m := range []*clustertest.Member{s.a, s.b} {
		m.Kill()
		m.Wipe()
	}
	for _, m := range s.Nodes {
		m.Start()
	}
	s.control((*clustertest.Member).Resume)
	clustertest.Eventually(t, "status names the way out", func() error {
		if out := s.Run("status").Stdout; !strings.Contains(out, "accept-loss") {
			return fmt.Errorf("status says %s", out)
		}
		return nil
	})
	s.expectMissing()
}

func TestRestartWhileAPeerIsDead(t *testing.T) {
	s := startShard(t)
	before := s.WaitHealthy().Shards[0].Epoch
	s.c.Kill()
	s.WaitFor("a pair", func(c *api.Cluster) bool { return c.Shards[0].Epoch >= before+2 })
	s.save(1000)
	s.a.Kill()
	s.a.Wipe()
	s.restart(s.a)
	s.expectComplete()
	s.save(1000)
	s.c.Start()
	s.WaitHealthy()
	s.b.Pause()
	s.expectComplete()
}

func TestMovedReplicaDeletesItsFilesLast(t *testing.T) {
	s := startShard(t)
	d := s.NewNode("n3")
	d.Start()
	clustertest.Eventually(t, "the drain is taken", func() error {
		if r := s.Run("admin", "drain", s.c.Name); r.Code != 0 {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
	s.awaitLog(s.c, "deleted a replica", 1)
	if now := s.WaitHealthy().Shards[0]; !slices.Contains(now.Replicas, "n3") || !strings.Contains(d.Output(), "replica is proven") {
		t.Fatalf("the files went while the shard was %+v", now)
	}
	if left, _ := os.ReadDir(filepath.Join(s.c.Dir, "shards")); len(left) > 0 {
		t.Errorf("left behind: %v", left)
	}
	s.a.Pause()
	s.expectComplete()
}

func findFile(dir, pattern string) (string, error) {
	paths, _ := filepath.Glob(filepath.Join(dir, "shards", "0", pattern))
	if len(paths) == 0 {
		return "", fs.ErrNotExist
	}
	return paths[0], nil
}

// listsASegment returns nil once a replica's log lists a segment. Until then, a restart would not use the segment's file.
func listsASegment(t *testing.T, dir string) error {
	copied := t.TempDir()
	if err := os.CopyFS(copied, os.DirFS(filepath.Join(dir, "shards", "0"))); err != nil {
		return err
	}
	shared := store.NewShared(store.SharedConfig{Manual: true})
	defer shared.Close()
	s, err := shared.Open(copied, nil)
	if err != nil {
		return err
	}
	defer s.Close()
	if _, ok := s.SegmentAfter(0); !ok {
		return errors.New("the log lists none")
	}
	return s.Damage() // A salvage takes unlisted files too.
}

// flipBit damages a replica's file, some way through it.
func flipBit(t *testing.T, dir, pattern string, at float64) {
	path, err := findFile(dir, pattern)
	if err != nil {
		t.Fatal(err)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	data[int(at*float64(len(data)))] ^= 4
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestAFolderThatIsDeletedUnderARunningNodeIsRefilled(t *testing.T) {
	s := startShard(t)
	s.control((*clustertest.Member).Pause)
	s.c.Pause()
	s.a.Pause()
	proofs := strings.Count(s.a.Output(), "replica is proven")
	if err := os.RemoveAll(filepath.Join(s.a.Dir, "shards")); err != nil {
		t.Fatal(err)
	}
	s.a.Resume()
	line := []byte(`{"time":"2020-01-01T00:00:00Z","message":"on one disk"}`)
	if _, err := s.Client().Ingest(t.Context(), client.IngestRequest{Body: line, Key: "k"}); err == nil {
		t.Fatal("a deleted log confirmed a line")
	}
	s.c.Resume()
	s.awaitLog(s.a, "replica is proven", proofs+1)
	s.awaitLog(s.a, "will be refilled", 1)
	clustertest.Eventually(t, "a new log", func() error { _, err := findFile(s.a.Dir, "log"); return err })
	s.expectComplete()
}
