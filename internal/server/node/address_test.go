package node_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// otherCluster starts a second cluster, whose lines also match the searches of a shard.
func otherCluster(t *testing.T) *clustertest.Cluster {
	c := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 1})
	c.Save(clustertest.Record{"time": client.Time(time.Now().Add(-time.Minute)), "message": "line from elsewhere"})
	return c
}

func setFlag(m *clustertest.Member, name, value string) {
	m.Argv[slices.Index(m.Argv, name)+1] = value
}

// hostName stands in for a name in DNS. New connections go to where it points at
// that moment, and old ones stay where they are.
type hostName struct {
	addr     string
	pointsTo atomic.Value
}

func newHostName(t *testing.T, pointsTo string) *hostName {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	name := &hostName{addr: listener.Addr().String()}
	name.pointsTo.Store(pointsTo)
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go name.forward(near)
		}
	}()
	return name
}

func (h *hostName) forward(near net.Conn) {
	defer near.Close()
	far, err := net.Dial("tcp", h.pointsTo.Load().(string))
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(far, near) // either end may hang up
		far.Close()
	}()
	_, _ = io.Copy(near, far)
}

func isReady(t *testing.T, m *clustertest.Member) bool {
	reply, err := http.Get(m.StatusURL() + "/ready")
	if err != nil {
		t.Fatal(err)
	}
	reply.Body.Close()
	return reply.StatusCode == http.StatusOK
}

func TestAnotherClustersNodeAtADeadNodesAddress(t *testing.T) {
	s := startShard(t)
	other := otherCluster(t)
	s.control((*clustertest.Member).Pause)
	stranger := other.Nodes[0]
	stranger.Stop()
	s.a.Kill()
	setFlag(stranger, "--listen", s.a.Flag("--listen"))
	stranger.Start()
	other.WaitFor("the stranger to serve", func(c *api.Cluster) bool { return c.Healthy && c.Nodes[0].Address == s.a.Flag("--listen") })
	for range 20 {
		s.expectComplete()
	}
	s.save(100)

	// Now only the stranger could answer.
	s.b.Pause()
	s.c.Pause()
	s.expectMissing()
	s.awaitLog(s.Gateways[0], "found node 1 of cluster "+other.Status().ID, 1)
	lines, _, err := other.Client().SearchAll(t.Context(), client.SearchRequest{Query: "line"})
	if err != nil || len(lines) != 1 {
		t.Fatalf("the other cluster has %d lines: %v", len(lines), err)
	}
}

func TestAnotherClustersControlAtADeadMembersAddress(t *testing.T) {
	s := startShard(t)
	other := otherCluster(t)
	name := newHostName(t, s.Controls[0].Flag("--listen"))
	s.a.Stop()
	setFlag(s.a, "--control", name.addr)
	s.restart(s.a)
	s.WaitHealthy()

	name.pointsTo.Store(other.Controls[0].Flag("--listen"))
	clustertest.KillAll(s.Controls)
	clustertest.Eventually(t, "the node to pass the stranger over", func() error {
		if !s.a.Running() {
			t.Fatal("the node has exited")
		}
		if !strings.Contains(s.a.Output(), "is a member of another cluster") {
			return io.EOF
		}
		return nil
	})
	s.expectComplete()
}

func TestNodesRestartOnEachOthersAddresses(t *testing.T) {
	s := startShard(t)
	var names []*hostName
	for i, m := range s.Nodes {
		m.Stop()
		names = append(names, newHostName(t, s.Nodes[(i+1)%3].Flag("--listen")))
		m.Argv = append(m.Argv, "--advertise", names[i].addr)
	}
	for _, m := range s.Nodes {
		m.Start()
	}
	s.WaitFor("the names to be known", func(c *api.Cluster) bool {
		return c.Nodes[0].Address == names[0].addr && c.Nodes[1].Address == names[1].addr && c.Nodes[2].Address == names[2].addr
	})
	s.expectMissing()
	for i, m := range s.Nodes {
		names[i].pointsTo.Store(m.Flag("--listen"))
	}
	s.WaitHealthy()
	s.expectComplete()
}

func TestANodeIsNotReadyUntilItsPeersReachIt(t *testing.T) {
	s := startShard(t)
	name := newHostName(t, clustertest.Address(clustertest.Ports(t, 1)))
	s.a.Stop()
	s.a.Argv = append(s.a.Argv, "--advertise", name.addr)
	s.restart(s.a)
	if isReady(t, s.a) {
		t.Error("the node is ready")
	}
	if r := s.Run("status", "--wait", "3s"); r.Code != 3 {
		t.Errorf("status --wait gave %+v", r)
	}
	name.pointsTo.Store(s.a.Flag("--listen"))
	s.WaitHealthy()
	clustertest.Eventually(t, "the node to be ready", func() error {
		if !isReady(t, s.a) {
			return io.EOF
		}
		return nil
	})
}

func TestOneMachineNeverAcknowledgesAlone(t *testing.T) {
	s := startShard(t)
	s.WaitHealthy()
	// Control would drop a node that is slow to restart, and rightly never add it again on that machine.
	for _, m := range s.Controls {
		m.Pause()
	}
	s.b.Stop()
	setFlag(s.b, "--machine", s.a.Flag("--machine"))
	s.b.Start()
	s.awaitLog(s.b, `"started"`, 2)
	for _, m := range s.Controls {
		m.Resume()
	}
	status := s.WaitFor("the new machine", func(c *api.Cluster) bool {
		return c.Nodes[1].Machine == c.Nodes[0].Machine && len(c.Shards[0].Replicas) == 3 && !strings.Contains(c.Shards[0].Detail, s.b.Name)
	})
	if status.Healthy || !strings.Contains(fmt.Sprint(status.Problems), "one machine") {
		t.Errorf("status says %+v", status)
	}
	s.save(100)

	s.c.Kill()
	s.WaitFor("the loss to show", func(c *api.Cluster) bool { return !c.Nodes[2].Up })
	hasty := http.Client{Timeout: 3 * time.Second}
	reply, err := hasty.Post(s.URL()+"/api/v1/ingest", "text/plain", strings.NewReader("unsafe\n"))
	if err == nil {
		reply.Body.Close()
		if reply.StatusCode < 400 {
			t.Fatal("one machine acknowledged a line")
		}
	}
	if s.Status().Shards[0].Available {
		t.Error("status says that the shard can be written")
	}
	s.c.Start()
	s.save(100)
	s.expectComplete()
}

func TestRetentionGoesOnWhenAllNodesNameOneMachine(t *testing.T) {
	s := startShard(t)
	s.WaitHealthy()
	clustertest.Eventually(t, "the retention to be set", func() error {
		if r := s.Run("admin", "retention", "10s", "--yes"); r.Code != 0 {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
	// A node that is slow to start may be dropped from the shard, and is then not added again, so its proof is not awaited.
	for _, n := range []*clustertest.Member{s.b, s.c} {
		n.Stop()
		setFlag(n, "--machine", s.a.Flag("--machine"))
	}
	s.b.Start()
	s.c.Start()
	s.WaitFor("one machine", func(c *api.Cluster) bool {
		return c.Nodes[1].Machine == c.Nodes[0].Machine && c.Nodes[2].Machine == c.Nodes[0].Machine
	})
	since := s.Status().Horizon
	s.WaitFor("the horizon to advance", func(c *api.Cluster) bool { return c.Horizon.Sub(since) > 3*time.Second })
}
