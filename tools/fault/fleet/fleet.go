// Package fleet runs a slice of the fleet on one machine: fewer nodes, each with
// the fleet's depth and rates, over TLS and a delayed network. tools/load sends
// the traffic and checks the answers, while this package plays the faults.
package fleet

import (
	"context"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/tools/fault/rig"
)

// Config describes a run.
type Config struct {
	Dir, Shardlight, Load      string
	Nodes, ShardRate, Searches int
	Machines                   int
	RoundTrip                  time.Duration
	Stretch                    float64
	Seed                       uint64
}

type run struct {
	Config
	cluster *rig.Cluster
	client  *client.Client
	out     io.Writer
	start   time.Time // of the live run
}

// Run needs a process that was started with rig.Isolation. It fails if any answer is wrong.
func Run(ctx context.Context, c Config, out io.Writer) error {
	cluster, err := rig.Start(rig.Config{
		Program: c.Shardlight, Dir: c.Dir, Nodes: c.Nodes, Shards: c.Nodes, Zones: 3, Machines: c.Machines, ReplaceAfter: 30 * time.Second,
		Isolated: true, RealDisks: true, OneWay: c.RoundTrip / 2, GatewayThreads: 8,
		NodeArgs: []string{"--stall", "0.01:500ms"},
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	r := &run{Config: c, cluster: cluster, out: out}
	access, err := cluster.Access()
	if err != nil {
		return err
	}
	r.client, err = client.New(access)
	if err != nil {
		return err
	}
	if err := r.awaitHealth(ctx); err != nil {
		return err
	}
	logs := slices.Concat(cluster.AccessFlags(), flags(
		"out", r.records(), "seed", c.Seed, "epoch", time.Now().Unix(), "rate", c.Nodes*c.ShardRate))
	fmt.Fprintln(out, "seed", c.Seed)
	if err := r.load(ctx, out, "backfill", logs, []string{"--compress"}); err != nil {
		return err
	}
	phases := r.timetable()
	if err := r.live(ctx, logs, phases); err != nil {
		return err
	}
	if err := r.awaitHealth(ctx); err != nil {
		return err
	}
	cluster.Close() // the check wants the cores
	report := flags("out", c.Dir)
	for _, p := range phases {
		report = append(report, flags("phase", fmt.Sprintf("%s:%v:%v", p.name, p.at, p.length))...)
	}
	return r.load(ctx, out, "report", []string{r.records()}, report)
}

func (r *run) live(ctx context.Context, logs []string, phases []phase) error {
	const settle = 15 * time.Second // for the backfill's last merges
	r.start = time.Now().Add(settle).Truncate(time.Second)
	last := phases[len(phases)-1]
	burst := phases[slices.IndexFunc(phases, func(p phase) bool { return p.name == burstPhase })]
	schedule := flags("start", r.start.Unix(), "duration", last.at+last.length)
	traffic := slices.Concat(logs, schedule, flags("burst", fmt.Sprintf("%v:%v:3", burst.at, burst.length)))

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.load(ctx, io.Discard, "feed", traffic) })
	group.Go(func() error { return r.load(ctx, io.Discard, "search", traffic, flags("searches", r.Searches)) })
	members := processFlags(r.cluster.Members)
	group.Go(func() error { return r.load(ctx, io.Discard, "watch", schedule, members, flags("out", r.records())) })
	group.Go(func() error { return r.play(ctx, phases) })
	return group.Wait()
}

func (r *run) records() string { return filepath.Join(r.Dir, "records") }

// load runs one command of tools/load.
func (r *run) load(ctx context.Context, out io.Writer, command string, args ...[]string) error {
	cmd := exec.CommandContext(ctx, r.Load, append([]string{command}, slices.Concat(args...)...)...)
	cmd.Stdout, cmd.Stderr = out, r.out
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setsid: true}
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("load %s: %w", command, err)
	}
	return nil
}

// flags takes names and values in turn.
func flags(pairs ...any) (args []string) {
	for pair := range slices.Chunk(pairs, 2) {
		args = append(args, fmt.Sprintf("--%v=%v", pair[0], pair[1]))
	}
	return args
}

func processFlags(members []*rig.Member) (args []string) {
	for _, m := range members {
		args = append(args, flags(m.Role+"s", m.PID())...)
	}
	return args
}

// awaitHealth returns once every shard has three replicas up and caught up.
func (r *run) awaitHealth(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	for sleep.For(ctx, 250*time.Millisecond) {
		state, err := r.client.Cluster(ctx)
		if err == nil && len(state.Shards) > 0 && !slices.ContainsFunc(state.Shards, func(s api.ShardStatus) bool { return !s.Healthy }) {
			return nil
		}
	}
	return fmt.Errorf("waiting for every shard to be healthy: %w", ctx.Err())
}
