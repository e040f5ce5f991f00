package control_test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func waitToLog(t *testing.T, m *clustertest.Member, text string, times int) {
	t.Helper()
	clustertest.Eventually(t, m.Name+" to log "+text, func() error {
		if strings.Count(m.Output(), text) < times {
			return errors.New("it has not")
		}
		return nil
	})
}

func TestMinorityReturnsAsLearner(t *testing.T) {
	c, l := start(t, clustertest.Options{})
	before := c.Status()
	m := c.Member(before.Controller)
	m.Kill()
	rollBack := m.Snapshot()
	c.WaitFor("another controller", func(s *api.Cluster) bool { return s.Healthy && s.Controller != "" && s.Controller != m.Name })
	mustRun(t, c, 0, "admin", "retention", "30d", "--yes")

	rejoins := strings.Count(m.Output(), "as a learner")
	for _, damage := range []func(){func() {}, m.Wipe, rollBack} {
		damage()
		m.Start()
		rejoins++
		waitToLog(t, m, "as a learner", rejoins)
		after := c.WaitFor("it to vote", diagnose.Settled)
		if after.ID != before.ID || after.Retention == "" || len(after.Controls) != 3 {
			t.Fatalf("got %+v", after)
		}
		m.Kill()
	}
	l.check()
}

func TestReplaceAControlMachine(t *testing.T) {
	c, l := start(t, clustertest.Options{})
	if out := mustRun(t, c, 1, "admin", "remove-control", "c2"); !strings.Contains(out, "stop it first") {
		t.Errorf("removing a running member: %s", out)
	}
	c.Controls[2].Kill()
	c.WaitFor("c2 to be missed", says("c2 is down"))
	mustRun(t, c, 0, "admin", "remove-control", "c2")

	addr := clustertest.Address(clustertest.Ports(t, 3))
	list := strings.Join([]string{c.Controls[0].Flag("--listen"), c.Controls[1].Flag("--listen"), addr}, ",")
	newcomer := clustertest.NewMember(t, "c3", "control", "--name", "c3", "--listen", addr, "--control", list)
	newcomer.Argv = append(newcomer.Argv, "--dir", newcomer.Dir)
	newcomer.Start()
	for _, m := range c.Controls[:2] {
		c.WaitFor("three members to vote, and no other to be missed", func(s *api.Cluster) bool { return diagnose.Settled(s) && len(s.Controls) == 3 })
		m.Stop()
		m.Argv = append(m.Argv[:slices.Index(m.Argv, "--control")], "--control", list)
		m.Start()
	}
	if s := c.WaitFor("control to settle", diagnose.Settled); len(s.Controls) != 3 || s.Controls[2].Name != "c3" {
		t.Errorf("got %+v", s.Controls)
	}
	l.check()
}

func TestGrowControlToFive(t *testing.T) {
	c, l := start(t, clustertest.Options{})
	port := clustertest.Ports(t, 6)
	added := []string{clustertest.Address(port), clustertest.Address(port + 3)}
	list := c.Controls[0].Flag("--control") + "," + strings.Join(added, ",")
	for i, addr := range added {
		name := fmt.Sprint("c", 3+i)
		m := clustertest.NewMember(t, name, "control", "--name", name, "--listen", addr, "--control", list)
		m.Argv = append(m.Argv, "--dir", m.Dir)
		m.Start()
	}
	settled := func(s *api.Cluster) bool { return len(s.Controls) == 5 && diagnose.Settled(s) }
	for _, m := range c.Controls {
		c.WaitFor("five members to vote", settled)
		m.Stop()
		m.Argv = append(m.Argv[:slices.Index(m.Argv, "--control")], "--control", list)
		m.Start()
	}
	c.WaitFor("five members to vote", settled)
	clustertest.KillAll(c.Controls[:2])
	c.WaitFor("the other three to go on", func(s *api.Cluster) bool { return s.Healthy && s.Controller > "c1" })
	mustRun(t, c, 0, "admin", "retention", "30d", "--yes")
	l.check()
}

func TestAllControlDown(t *testing.T) {
	c, l := start(t, clustertest.Options{Nodes: 4})
	id := c.Status().ID
	for _, m := range c.Controls {
		m.Kill()
	}
	l.check()
	c.WaitFor("status to say so", says("cannot reach a controller"))

	for _, m := range []*clustertest.Member{c.Nodes[0], c.Gateways[0]} {
		for _, damage := range []func(){func() {}, m.Wipe} {
			m.Kill()
			damage()
			m.Start()
			c.WaitHealthy()
			l.check()
		}
	}

	// Alone, or with another like it, an emptied member must found nothing.
	for _, m := range c.Controls[:2] {
		m.Wipe()
		waits := strings.Count(m.Output(), "waiting for more")
		m.Start()
		waitToLog(t, m, "waiting for more", waits+1)
	}
	time.Sleep(3 * time.Second) // two elections' worth
	if s := c.Status(); s.Controller != "" {
		t.Fatalf("%s became the controller", s.Controller)
	}
	c.Controls[2].Start()
	if s := c.WaitFor("control to recover", diagnose.Settled); s.ID != id {
		t.Errorf("cluster %s became %s", id, s.ID)
	}
	l.check()

	clustertest.KillAll(c.Controls)
	for _, m := range c.Controls {
		m.Wipe()
		m.Start()
	}
	if s := c.WaitFor("control to recover from nothing", diagnose.Settled); s.ID != id {
		t.Errorf("cluster %s became %s", id, s.ID)
	}
	l.check()
}

func TestControlRolledBackRecoversFromNodes(t *testing.T) {
	c, l := start(t, clustertest.Options{Nodes: 4})
	var rollBacks []func()
	for _, m := range c.Controls {
		m.Kill()
		rollBacks = append(rollBacks, m.Snapshot())
	}
	for _, m := range c.Controls {
		m.Start()
	}
	c.WaitFor("control to return", diagnose.Settled)
	mustRun(t, c, 0, "admin", "drain", "n2")
	before := c.WaitFor("n2 to drain", says("admin remove n2"))

	for _, m := range c.Controls {
		m.Kill()
	}
	for i, m := range c.Controls {
		rollBacks[i]()
		m.Start()
	}
	l.underLoad(func() {
		after := c.WaitFor("control to recover", func(s *api.Cluster) bool { return diagnose.Settled(s) && s.Version > before.Version })
		if nodeIn(after, "n2").State != "draining" || !slices.Equal(epochs(after), epochs(before)) {
			t.Errorf("before: %+v\nafter: %+v", before, after)
		}
	})
}

// Two members have data, which is a majority, and yet no two can vote together.
func TestControlWithNoTwoDisksAlike(t *testing.T) {
	c, l := start(t, clustertest.Options{})
	id := c.Status().ID
	restartAll := func(damage func()) {
		clustertest.KillAll(c.Controls)
		damage()
		for _, m := range c.Controls {
			m.Start()
		}
		if s := c.WaitFor("control to recover", diagnose.Settled); s.ID != id {
			t.Fatalf("cluster %s became %s", id, s.ID)
		}
	}
	var rollBack func()
	restartAll(func() {
		rollBack = c.Controls[0].Snapshot()
		c.Controls[1].Wipe()
		c.Controls[2].Wipe()
	})
	restartAll(func() {
		rollBack()
		c.Controls[1].Wipe()
	})
	l.check()
}

// The member finds no leader, and so starts from its old disk. Then the leader,
// which remembers a longer log there, wakes.
func TestOldDiskMeetsAWakingLeader(t *testing.T) {
	c, l := start(t, clustertest.Options{})
	leader := c.Member(c.Status().Controller)
	others := slices.DeleteFunc(slices.Clone(c.Controls), func(m *clustertest.Member) bool { return m == leader })
	old, third := others[0], others[1]
	old.Pause()
	rollBack := old.Snapshot()
	old.Resume()
	for days := range 5 {
		mustRun(t, c, 0, "admin", "retention", fmt.Sprint(30+days, "d"), "--yes")
	}
	leader.Pause()
	old.Kill()
	rollBack()
	old.Start()
	host, port, _ := net.SplitHostPort(old.Flag("--listen"))
	number, _ := strconv.Atoi(port)
	clustertest.Eventually(t, "its etcd to start", func() error {
		conn, err := net.Dial("tcp", net.JoinHostPort(host, strconv.Itoa(number+2)))
		if err == nil {
			conn.Close()
		}
		return err
	})
	third.Pause()
	leader.Resume()
	time.Sleep(time.Second) // ten of the leader's heartbeats
	third.Resume()
	if s := c.WaitFor("control to settle", diagnose.Settled); s.Retention != "816h0m0s" {
		t.Errorf("the retention is %s", s.Retention)
	}
	t.Log("started over:", strings.Contains(old.Output(), "starting over"))
	l.check()
}

func TestEtcdThatCrashedIsDiscarded(t *testing.T) {
	c, l := start(t, clustertest.Options{})
	clustertest.KillAll(c.Controls)
	m := c.Controls[0]
	const crash = "panic: removed all voters\n\ngoroutine 171 [running]:\ngo.etcd.io/raft/v3.(*raft).applyConfChange(...)\n"
	if err := os.WriteFile(filepath.Join(m.Dir, "crash"), []byte(crash), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, m := range c.Controls {
		m.Start()
	}
	c.WaitFor("control to return", diagnose.Settled)
	waitToLog(t, m, "discarding its data", 1)
	waitToLog(t, m, "as a learner", 1)
	l.check()
}

func TestPausedControlStartsNoRepairs(t *testing.T) {
	c, l := start(t, clustertest.Options{Nodes: 6})
	before := c.Status()
	for _, m := range c.Controls {
		m.Pause()
	}
	l.underLoad(func() { time.Sleep(10 * time.Second) }) // longer than it takes to drop and replace a node
	for _, m := range c.Controls {
		m.Resume()
	}
	c.WaitFor("control to return", diagnose.Settled)

	paused := c.Member(c.Status().Controller)
	paused.Pause()
	c.WaitFor("another controller", func(s *api.Cluster) bool { return s.Healthy && s.Controller != "" && s.Controller != paused.Name })
	paused.Resume()
	if after := c.WaitFor("it to return", diagnose.Settled); !slices.Equal(epochs(after), epochs(before)) {
		t.Errorf("epochs went from %v to %v", epochs(before), epochs(after))
	}
}

// To the controller, this is what being cut off from every member looks like.
func TestUnheardControllerHandsOver(t *testing.T) {
	c, l := start(t, clustertest.Options{Nodes: 6})
	before := c.Status()
	members := slices.Concat(c.Gateways, c.Nodes)
	for _, m := range members {
		m.Pause()
	}
	controller := c.Member(before.Controller)
	waitToLog(t, controller, "no longer the controller", strings.Count(controller.Output(), "elected controller"))
	for _, m := range members {
		m.Resume()
	}
	if after := c.WaitFor("the members to return", diagnose.Settled); !slices.Equal(epochs(after), epochs(before)) {
		t.Errorf("epochs went from %v to %v", epochs(before), epochs(after))
	}
	l.check()
}

func TestDirectoriesRefuseAnotherCluster(t *testing.T) {
	c, _ := start(t, clustertest.Options{})
	other := clustertest.Start(t, clustertest.Options{})
	other.Stop()

	refuses := func(place, owner *clustertest.Member, want string) {
		t.Helper()
		place.Stop()
		if result := clustertest.Run(t, nil, append(place.Argv[1:], "--dir", owner.Dir)...); result.Code != 1 || !strings.Contains(result.Stderr, want) {
			t.Errorf("%s in the directory of %s: %+v", place.Name, owner.Name, result)
		}
	}
	refuses(c.Member("c1"), other.Member("c1"), "belongs to cluster")
	refuses(c.Member("n1"), other.Member("n1"), "belongs to cluster")
	refuses(c.Member("g0"), other.Member("g0"), "belongs to cluster")
	refuses(c.Member("n1"), other.Member("n2"), "belongs to node n2")
	refuses(c.Member("n1"), c.Member("c1"), "belongs to the control member")
}

func TestTwoNodesCannotShareAName(t *testing.T) {
	c, l := start(t, clustertest.Options{})
	twins := []*clustertest.Member{c.NewNode("n0"), c.NewNode("n1", "--advertise", c.Nodes[1].Flag("--listen"))}
	l.underLoad(func() {
		for _, twin := range twins {
			twin.Start()
		}
		for _, twin := range twins {
			twin.WaitExit()
		}
	})
	for i, twin := range twins {
		if !strings.Contains(twin.Output(), "its own --name") || nodeIn(c.Status(), twin.Name).Address != c.Nodes[i].Flag("--listen") {
			t.Errorf("got %s", twin.Output())
		}
	}
}
