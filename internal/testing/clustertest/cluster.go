// Package clustertest runs real clusters for tests:
//
//	c := clustertest.Start(t, clustertest.Options{Nodes: 4})
//	c.Nodes[0].Kill()
//	c.Nodes[0].Wipe()
//	c.Nodes[0].Start()
//	c.WaitHealthy()
//
// Everything stops when the test ends, or its process dies. A test that fails
// prints the end of each member's log.
package clustertest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/server/local"
)

// Patience bounds every wait. It only ends a test that has hung, so it allows
// for a small and busy machine.
const Patience = 3 * time.Minute

// Options describe a cluster. The zero value is 3 nodes and 1 gateway.
type Options struct {
	Nodes, Shards, Gateways, Zones int
	// Args are more arguments for "up", such as --stall or --demo.
	Args []string
	// Env reaches every member, as in "SHARDLIGHT_REPLACE_AFTER=3s".
	Env []string
	// Restart lets "up" restart members. By default that is left to the test.
	Restart bool
	// InMemory keeps the members' directories off the disk. Control moves replicas
	// away from slow fsyncs, so a test that expects them to stay needs this.
	InMemory bool
	// Program replaces Binary, for the members and for Cluster.Run.
	Program string
}

// Cluster is a running "shardlight up".
type Cluster struct {
	Dir                       string
	Gateways, Nodes, Controls []*Member
	// Up is the process of "up" itself.
	Up *Member

	t       testing.TB
	options Options
	client  *client.Client
}

// Start returns once every shard can be written and read.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	program := cmp.Or(options.Program, Binary(t))
	AwaitTurn(t) // before it takes ports
	options.Nodes, options.Gateways = cmp.Or(options.Nodes, 3), cmp.Or(options.Gateways, 1)
	c := &Cluster{Dir: filepath.Join(dataDir(t, options.InMemory), "cluster"), t: t, options: options}
	args := []string{
		"up", "--dir", c.Dir, "--base-port", strconv.Itoa(Ports(t, local.Ports(options.Nodes, options.Gateways))),
		"--nodes", strconv.Itoa(options.Nodes), "--gateways", strconv.Itoa(options.Gateways),
		"--shards", strconv.Itoa(cmp.Or(options.Shards, options.Nodes)), "--zones", strconv.Itoa(cmp.Or(options.Zones, 1)),
	}
	if !options.Restart {
		args = append(args, "--no-restart")
	}
	c.Up = NewMember(t, "up", slices.Concat(args, options.Args)...)
	c.Up.Argv[0], c.Up.Env = program, options.Env
	c.Reopen()
	return c
}

// Stop stops every member, as Ctrl-C would.
func (c *Cluster) Stop() {
	c.t.Helper()
	c.Up.Stop()
	for _, m := range c.Members() {
		m.Stop() // those that the test started
	}
}

// Reopen starts "up" again on the same directory, and refreshes the members.
func (c *Cluster) Reopen() {
	c.t.Helper()
	var old int
	if len(c.Controls) > 0 {
		if stale, err := local.ReadManifest(c.Dir); err == nil {
			old = stale.Controls[0].PID
		}
	}
	c.Up.Start()
	var manifest *local.Manifest
	Eventually(c.t, "the cluster to be ready", func() (err error) {
		if !c.Up.Running() {
			ShowLogs(c.t, c.Dir)
			c.t.Fatal("up has stopped")
		}
		manifest, err = local.ReadManifest(c.Dir)
		if err == nil && manifest.Controls[0].PID == old {
			return errors.New("the manifest is the last run's")
		}
		return err
	})
	adopt := func(members []*local.Member) (adopted []*Member) {
		for _, m := range members {
			m.Env = append(m.Env, c.options.Env...)
			adopted = append(adopted, adoptMember(c.t, m))
		}
		return adopted
	}
	c.Gateways, c.Nodes, c.Controls = adopt(manifest.Gateways), adopt(manifest.Nodes), adopt(manifest.Controls)
	c.client = c.Gateways[0].Client()
}

// Members lists every member.
func (c *Cluster) Members() []*Member { return slices.Concat(c.Controls, c.Nodes, c.Gateways) }

// Member returns the member of that name, such as "n0", "g0" or "c0".
func (c *Cluster) Member(name string) *Member {
	c.t.Helper()
	for _, m := range c.Members() {
		if m.Name == name {
			return m
		}
	}
	c.t.Fatalf("there is no member named %q", name)
	return nil
}

// NewNode returns one more node for the cluster, which the caller may Start.
func (c *Cluster) NewNode(name string, args ...string) *Member {
	c.t.Helper()
	m := newMemberIn(c.t, dataDir(c.t, c.options.InMemory), name)
	m.Argv = slices.Concat(m.Argv, []string{
		"node", "--name", name, "--machine", name, "--zone", "z0", "--dir", m.Dir,
		"--listen", Address(Ports(c.t, 2)), "--control", c.Controls[0].Flag("--control"),
	}, args)
	m.Env = c.Nodes[0].Env
	c.Nodes = append(c.Nodes, m)
	return m
}

// URL returns the first gateway's.
func (c *Cluster) URL() string { return c.Gateways[0].URL }

// Client returns a client of the first gateway.
func (c *Cluster) Client() *client.Client { return c.client }

// Status returns what the first gateway says of the cluster.
func (c *Cluster) Status() *api.Cluster {
	c.t.Helper()
	return c.WaitFor("a status", func(*api.Cluster) bool { return true })
}

// WaitFor returns the first status that meets a condition.
func (c *Cluster) WaitFor(what string, condition func(*api.Cluster) bool) (status *api.Cluster) {
	c.t.Helper()
	Eventually(c.t, what, func() (err error) {
		status, err = c.client.Cluster(c.t.Context())
		if err != nil || condition(status) {
			return err
		}
		var text bytes.Buffer
		_ = diagnose.Print(&text, status, false) // a buffer cannot fail
		return errors.New(text.String())
	})
	return status
}

// WaitHealthy waits until every shard has 3 replicas that are up and caught up.
func (c *Cluster) WaitHealthy() *api.Cluster {
	c.t.Helper()
	return c.WaitFor("every shard to be healthy", func(s *api.Cluster) bool { return s.Healthy })
}

// Run runs a client command against the first gateway, with the program that "up" has.
func (c *Cluster) Run(args ...string) Result {
	c.t.Helper()
	return run(c.t, c.Up.Argv[0], []string{"SHARDLIGHT_URL=" + c.URL()}, args...)
}

// Result is how a command ended.
type Result struct {
	Stdout, Stderr string
	Code           int
}

// Run runs the program to its end, with more environment.
func Run(t testing.TB, env []string, args ...string) Result {
	t.Helper()
	return run(t, Binary(t), env, args...)
}

func run(t testing.TB, program string, env []string, args ...string) Result {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(cmd.Environ(), env...), &stdout, &stderr
	if err := cmd.Run(); cmd.ProcessState == nil || ctx.Err() != nil {
		t.Fatalf("shardlight %q: %v\n%s", args, err, &stderr)
	}
	checkForRaces(t, "the command", stderr.String())
	return Result{stdout.String(), stderr.String(), cmd.ProcessState.ExitCode()}
}

// Eventually calls check until it returns nil, and fails the test after Patience.
func Eventually(t testing.TB, what string, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(Patience); ; time.Sleep(50 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s: %v", what, err)
		}
	}
}
