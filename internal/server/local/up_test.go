package local_test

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
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/server/local"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func expectNoneLeft(t *testing.T, c *clustertest.Cluster) {
	t.Helper()
	for _, m := range c.Members() {
		if m.Running() {
			t.Errorf("%s outlived up", m.Name)
		}
	}
}

func setFlag(m *clustertest.Member, name string, value int) {
	m.Argv[slices.Index(m.Argv, name)+1] = strconv.Itoa(value)
}

func TestStopAndReopen(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Gateways: 2})
	if c.URL() != "http://127.0.0.1:"+c.Up.Flag("--base-port") {
		t.Errorf("up serves %s", c.URL())
	}
	clustertest.Eventually(t, "the warning, which follows the manifest", func() error {
		if said := c.Up.Output(); !strings.Contains(said, "one machine") {
			return fmt.Errorf("up said:\n%s", said)
		}
		return nil
	})
	for range 20 {
		if _, err := c.Gateways[1].Client().Ingest(t.Context(), client.IngestRequest{Body: []byte("kept\n")}); err != nil {
			t.Fatal(err)
		}
	}
	id := c.Status().ID
	reopen := func(how string) {
		t.Helper()
		c.Reopen()
		if got := c.Run("count", "--timeout", "1m", "kept"); got.Stdout != "20\n" || got.Code != 0 || c.Status().ID != id {
			t.Fatalf("%s: %+v", how, got)
		}
	}

	c.Nodes[0].Pause()
	c.Up.Stop()
	expectNoneLeft(t, c)
	if _, err := local.ReadManifest(c.Dir); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the manifest is still there: %v", err)
	}
	reopen("after SIGTERM")

	c.Nodes[0].Pause()
	c.Up.Kill()
	for _, m := range c.Members() {
		m.WaitExit()
	}
	reopen("after SIGKILL")

	c.Up.Stop()
	setFlag(c.Up, "--base-port", clustertest.Ports(t, local.Ports(4, 2)))
	setFlag(c.Up, "--nodes", 4)
	reopen("on other ports, with another node")
	c.WaitFor("the new node to join", func(s *api.Cluster) bool { return len(s.Nodes) == 4 })
}

func TestRestartsDeadMembers(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Restart: true, Args: []string{"--demo"}})
	c.Nodes[1].Kill()
	clustertest.Eventually(t, "the manifest to name a new process", func() error {
		m, err := local.ReadManifest(c.Dir)
		if err == nil && m.Nodes[1].PID == c.Nodes[1].PID {
			return errors.New("it names the old one")
		}
		return err
	})
	c.WaitHealthy()
	clustertest.Eventually(t, "the demo's logs", func() error {
		if got := c.Run("search", "--newest", "5", "level:error 88-4123"); got.Code != 0 || !strings.Contains(got.Stdout, "88-4123") {
			return fmt.Errorf("%+v", got)
		}
		return nil
	})
}

func TestTheDemoFeedsItsPastOnce(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Args: []string{"--demo"}})
	pastEnd := client.Time(time.Now().Add(-time.Minute))
	countPast := func() string {
		now := client.Time(time.Now())
		clustertest.Eventually(t, "the demo to reach the present", func() error {
			if got := c.Run("search", "--newest", "1", "--from", now, "--to", "2200-01-01", "88-4123"); got.Stdout == "" {
				return fmt.Errorf("%+v", got)
			}
			return nil
		})
		return c.Run("count", "--from", "1h", "--to", pastEnd, "--timeout", "1m").Stdout
	}
	before := countPast()
	c.Stop()
	c.Reopen()
	if after := countPast(); after != before || len(before) < len("100000") {
		t.Errorf("the past had %q lines, and has %q after a restart", before, after)
	}
}

func TestRefusals(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 4})
	port := clustertest.Ports(t, local.Ports(3, 1))
	taken, err := net.Listen("tcp", clustertest.Address(port+14))
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	for want, args := range map[string][]string{
		"in use by another":     {"--dir", c.Dir},
		"created with 4 shards": {"--dir", c.Dir, "--shards", "5"},
		"has 4 nodes":           {"--dir", c.Dir, "--nodes", "3"},
		"from 3 to 1000":        {"--nodes", "2"},
		"cannot be 0":           {"--shards", "0"},
		"--zones must":          {"--zones", "4"},
		"--stall":               {"--stall", "often"},
		"must leave room":       {"--base-port", "65530"},
		"choose others with":    {},
	} {
		args = append([]string{"up", "--dir", filepath.Join(t.TempDir(), "d"), "--base-port", strconv.Itoa(port)}, args...)
		if got := clustertest.Run(t, nil, args...); got.Code != 1 || !strings.Contains(got.Stderr, want) {
			t.Errorf("%q: got %+v, want %q", args, got, want)
		}
	}
	if _, err := local.ReadManifest(c.Dir); err != nil {
		t.Errorf("a refused up disturbed the running one: %v", err)
	}
}
