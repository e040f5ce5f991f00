package node_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/read/search"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// saveWithoutC leaves more lines on a and b alone. No gateway remembers them afterwards.
func (s *shard) saveWithoutC(lines int) {
	s.t.Helper()
	s.c.Kill()
	s.save(lines)
	s.forgetWrites()
}

// forgetWrites restarts the gateway without its stored marks, as it is otherwise a witness of what it saved.
func (s *shard) forgetWrites() {
	s.t.Helper()
	s.Gateways[0].Kill()
	if err := os.RemoveAll(s.marksPath()); err != nil {
		s.t.Fatal(err)
	}
	s.startGateway()
}

func (s *shard) marksPath() string { return filepath.Join(s.Gateways[0].Dir, "marks") }

func (s *shard) startGateway() {
	s.t.Helper()
	s.Gateways[0].Start()
	clustertest.Eventually(s.t, "the gateway is back", func() error {
		_, err := s.Client().Count(s.t.Context(), client.CountRequest{From: "2020-01-01T00:00:00Z", To: "2020-01-02T00:00:00Z"})
		return err
	})
}

// awaitStranded searches until status names the way out. No answer may be complete and wrong meanwhile.
func (s *shard) awaitStranded() {
	s.t.Helper()
	s.awaitProblem("accept-loss")
	s.expectMissing()
}

func (s *shard) acceptLoss() {
	s.t.Helper()
	clustertest.Eventually(s.t, "the loss is accepted", func() error {
		if r := s.Run("admin", "accept-loss", "--yes"); !strings.Contains(r.Stdout, "will start over") {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
}

func (s *shard) awaitLines(request client.SearchRequest, want int, status api.Status) (summary *api.Summary) {
	s.t.Helper()
	clustertest.Eventually(s.t, fmt.Sprint(want, " lines, ", status), func() error {
		lines, got, err := s.Client().SearchAll(s.t.Context(), request)
		summary = got
		if err == nil && (len(lines) != want || got.Status != status) {
			return fmt.Errorf("%d lines, %+v", len(lines), got)
		}
		return err
	})
	return summary
}

func TestAHalvedLogIsDamage(t *testing.T) {
	s := startShard(t)
	s.control((*clustertest.Member).Pause)
	s.c.Kill()
	for range 50 {
		s.save(400)
	}
	s.forgetWrites()
	clustertest.KillAll([]*clustertest.Member{s.a, s.b})
	path, err := findFile(s.a.Dir, "log")
	data, readErr := os.ReadFile(path)
	if err = errors.Join(err, readErr); err != nil {
		t.Fatal(err)
	}
	if err := os.Truncate(path, int64(len(strings.TrimRight(string(data), "\x00"))/2)); err != nil {
		t.Fatal(err)
	}
	s.b.Wipe()
	for _, m := range s.Nodes {
		m.Start()
	}
	s.control((*clustertest.Member).Resume)
	s.awaitStranded()
}

// expectMissingWithoutControl is for nodes that have just started. It asks for a fixed range, since the gateway must refuse
// a relative one until it has heard enough clocks. Every answer must be partial, until three searches have reached a replica.
func (s *shard) expectMissingWithoutControl() {
	s.t.Helper()
	request := client.SearchRequest{Query: "line", From: client.Time(s.start), To: client.Time(s.start.Add(time.Hour)), Timeout: 4 * time.Second}
	unheard := []string{scatter.ReasonUnreachable, scatter.ReasonDisconnected, scatter.ReasonSilent, search.ReasonUnvouched}
	for range 3 {
		clustertest.Eventually(s.t, "a search to reach a replica", func() error {
			_, summary, err := s.Client().SearchAll(s.t.Context(), request)
			if err != nil || summary.Status != api.Partial || len(summary.Missing) != 1 {
				s.t.Fatalf("want shard 0 missing, got %+v, %v", summary, err)
			}
			if reason := summary.Missing[0].Reason; slices.Contains(unheard, reason) {
				return errors.New(reason)
			}
			return nil
		})
	}
}

// In each case one kind of member alone knows that a and b have been further than their disks.
func TestTwoOldDisksAreNoticed(t *testing.T) {
	copyDisks := func(s *shard) (rollBack func()) {
		s.a.Pause()
		s.b.Pause()
		backA, backB := s.a.Snapshot(), s.b.Snapshot()
		s.a.Resume()
		s.b.Resume()
		return func() {
			clustertest.KillAll([]*clustertest.Member{s.a, s.b})
			backA()
			backB()
			for _, m := range s.Nodes {
				m.Start()
			}
		}
	}
	t.Run("by control", func(t *testing.T) {
		s := startShard(t)
		before := s.WaitHealthy().Shards[0].Epoch
		rollBack := copyDisks(s)
		s.c.Kill()
		s.WaitFor("a pair", func(c *api.Cluster) bool { return c.Shards[0].Epoch >= before+2 })
		s.saveWithoutC(1000)
		rollBack()
		s.awaitStranded()
	})
	t.Run("by the gateway", func(t *testing.T) {
		s := startShard(t)
		s.control((*clustertest.Member).Pause)
		rollBack := copyDisks(s)
		s.c.Kill()
		s.save(1000)
		rollBack()
		s.expectMissingWithoutControl()
		s.control((*clustertest.Member).Resume)
		s.awaitStranded()
	})
	for name, end := range map[string]func(*shard){
		"by a gateway that was stopped": func(s *shard) { s.Gateways[0].Stop() },
		"by a gateway that was killed": func(s *shard) {
			clustertest.Eventually(s.t, "the marks are stored", func() error { _, err := os.Stat(s.marksPath()); return err })
			s.Gateways[0].Kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startShard(t)
			s.forgetWrites()
			s.control((*clustertest.Member).Pause)
			rollBack := copyDisks(s)
			s.c.Kill()
			s.save(1000)
			end(s)
			rollBack()
			s.startGateway()
			s.expectMissingWithoutControl()
			s.control((*clustertest.Member).Resume)
			s.awaitStranded()
		})
	}
}

// giveUpAAndB accepts the loss of 1,000 more lines, which are on a and b alone. Those two are paused.
func (s *shard) giveUpAAndB() {
	s.t.Helper()
	s.control((*clustertest.Member).Pause)
	s.c.Stop()
	s.restart(s.c) // Two nodes may have saved the first lines without c, and its proof fetches them.
	s.saveWithoutC(1000)
	s.a.Pause()
	s.b.Pause()
	s.c.Start()
	s.NewNode("n3").Start()
	s.NewNode("n4").Start()
	s.control((*clustertest.Member).Resume)
	s.WaitFor("the new nodes", func(c *api.Cluster) bool { return len(c.Nodes) == 5 })
	s.acceptLoss()
	s.WaitHealthy()
}

func TestADeleteIsRefusedWhileAGivenUpNodeMayHoldItsLines(t *testing.T) {
	s := startShard(t)
	s.giveUpAAndB()
	if r := s.Run("admin", "acknowledge", "--yes"); r.Code != 0 {
		t.Fatalf("%+v", r)
	}
	all := client.SearchRequest{Query: "line"}
	s.awaitLines(all, 1000, api.Complete)
	deleteAll := []string{"admin", "delete", "line", "--from", "1h", "--yes", "--forget-query"}
	if r := s.Run(deleteAll...); r.Code == 0 || !strings.Contains(r.Stderr, "given up") {
		t.Fatalf("beside given-up nodes: %+v", r)
	}
	s.a.Resume()
	s.b.Resume()
	clustertest.Eventually(t, "the delete is taken", func() error {
		if r := s.Run(deleteAll...); r.Code != 0 {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
	s.awaitLines(all, 0, api.Complete)
}

func TestWhatAGivenUpNodeHoldsIsKept(t *testing.T) {
	s := startShard(t)
	s.giveUpAAndB()
	all := client.SearchRequest{Query: "line"}
	s.awaitLines(all, 1000, api.Partial)
	if out := s.Run("status").Stdout; !strings.Contains(out, "with the disk as it is") {
		t.Errorf("status says %s", out)
	}

	s.a.Resume()
	s.b.Resume()
	s.awaitLines(all, 2000, api.Partial)
	s.awaitLog(s.a, "deleted a replica", 1)
	s.awaitLog(s.b, "deleted a replica", 1)
	if r := s.Run("admin", "acknowledge", "--yes"); r.Code != 0 {
		t.Fatalf("%+v", r)
	}
	s.expectComplete()
}

// tailRound returns the first round of a tail.
func (s *shard) tailRound(cursor string) (first client.Round) {
	s.t.Helper()
	err := s.Client().Tail(s.t.Context(), client.TailRequest{Query: "*", Cursor: cursor}, func(r client.Round) error {
		first = r
		if r.Interrupted != nil || len(r.Missing) > 0 {
			return nil
		}
		return context.Canceled
	})
	if !errors.Is(err, context.Canceled) {
		s.t.Fatal(err)
	}
	return first
}

func TestALossCoversEveryTimeUntilItIsAcknowledged(t *testing.T) {
	s := startShard(t)
	if r := s.Run("admin", "acknowledge"); r.Code != 0 || !strings.Contains(r.Stdout, "Nothing was changed") {
		t.Errorf("with no loss: %+v", r)
	}
	s.awaitLines(client.SearchRequest{Query: "line"}, 1000, api.Complete)
	cursor := s.tailRound("").Cursor
	s.control((*clustertest.Member).Pause)
	s.start = time.Now().Add(5 * time.Hour) // a sender in the wrong zone
	s.saveWithoutC(10)
	for _, m := range []*clustertest.Member{s.a, s.b} {
		m.Kill()
		m.Wipe()
	}
	for _, m := range s.Nodes {
		m.Start()
	}
	s.control((*clustertest.Member).Resume)
	s.acceptLoss()
	s.WaitHealthy()

	all := client.SearchRequest{Query: "line"}
	ahead := client.SearchRequest{Query: "line", From: client.Time(s.start), To: client.Time(s.start.Add(time.Hour))}
	s.awaitLines(all, 1000, api.Partial)
	if _, summary, err := s.Client().SearchAll(t.Context(), ahead); err != nil || summary.Status != api.Partial {
		t.Errorf("where the lost lines were dated: %+v, %v", summary, err)
	}
	if r := s.Run("count", "line"); !strings.Contains(r.Stderr, "PARTIAL answer, 1 of 1 shards") {
		t.Errorf("a count says %+v", r)
	}
	resumed := s.tailRound(cursor)
	if !slices.ContainsFunc(resumed.Gaps, func(g api.Gap) bool { return strings.Contains(g.Reason, "accepted a loss") }) {
		t.Errorf("a resumed tail has the gaps %+v", resumed.Gaps)
	}
	if gaps := s.tailRound(resumed.Cursor).Gaps; len(gaps) > 0 {
		t.Errorf("the gap comes again: %+v", gaps)
	}

	if r := s.Run("admin", "acknowledge"); r.Code != 1 || !strings.Contains(r.Stderr, "may lack lines saved before") {
		t.Fatalf("without --yes: %+v", r)
	}
	s.expectMissing()
	if r := s.Run("admin", "acknowledge", "--yes"); r.Code != 0 {
		t.Fatalf("%+v", r)
	}
	if hints := s.awaitLines(all, 1000, api.Complete).Hints; len(hints) != 1 || !strings.Contains(hints[0].Message, "may lack lines") {
		t.Errorf("an answer that covers the loss has the hints %+v", hints)
	}
	if hints := s.awaitLines(ahead, 0, api.Complete).Hints; len(hints) != 0 {
		t.Errorf("a later range has the hints %+v", hints)
	}
}
