package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/shardlight/shardlight/tools/internal/drive"
	"github.com/shardlight/shardlight/tools/internal/procs"
)

// The systems' names.
const (
	ours       = "shardlight"
	baseline   = "baseline"
	peer       = "victorialogs"
	clickHouse = "clickhouse"
)

const (
	stallShare = 0.01
	stallFor   = 500 * time.Millisecond
	// startTimeout allows for opening a day's data from a cold disk.
	startTimeout = 2 * time.Minute
)

type system struct {
	name, binary string
	// start fills in the instance. If it fails, the caller stops what it began.
	start func(ctx context.Context, in *instance) error
}

// takesPartIn leaves the peers out of what they have no way to do.
func (s system) takesPartIn(e experiment) bool {
	switch s.name {
	case peer:
		return !slices.Contains(e.targets, "job")
	case clickHouse:
		return slices.Contains(e.targets, "costs")
	}
	return true
}

// layout is the cluster that an experiment needs.
type layout struct {
	nodes, shards int
	stall         bool
	// fleetNodes gives each node 2 cores and default flags.
	fleetNodes bool
}

// instance is a running system.
type instance struct {
	layout
	binary, dir string
	basePort    int

	store drive.Store
	// shardlight is the same store, or nil if it is a peer.
	shardlight *drive.HTTPStore
	cluster    *procs.Cluster
	copies     int
	// timeout is a search's deadline, and lag how long an acknowledged line may stay unseen.
	timeout, lag time.Duration
	// flushTime passes before everything acknowledged is on disk.
	flushTime time.Duration

	exited chan error
	stops  []func()
}

func (in *instance) stop() {
	for _, stop := range slices.Backward(in.stops) {
		stop()
	}
	in.stops = nil
}

// spawn starts the binary, with its output in a log that a failure quotes.
func (in *instance) spawn(name string, env []string, args ...string) (pid int, err error) {
	path := filepath.Join(in.dir, name+".log")
	log, err := os.Create(path)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	cmd := exec.Command(in.binary, args...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), env...), log, log
	if err := cmd.Start(); err != nil {
		return 0, err
	}
	done, exited := make(chan struct{}), in.exited
	go func() {
		defer close(done)
		_ = cmd.Wait() // the state says the same
		text, _ := os.ReadFile(path)
		select {
		case exited <- fmt.Errorf("%s ended with %v:\n%s", name, cmd.ProcessState, text[max(0, len(text)-1000):]):
		default:
		}
	}()
	in.stops = append(in.stops, func() {
		_ = cmd.Process.Signal(syscall.SIGTERM) // it may have ended already
		kill := time.AfterFunc(time.Minute, func() { _ = cmd.Process.Kill() })
		<-done
		kill.Stop()
	})
	return cmd.Process.Pid, nil
}

// spawnServer is spawn, and then waits until the program listens at an address.
func (in *instance) spawnServer(ctx context.Context, name, address string, env []string, args ...string) (pid int, err error) {
	// Otherwise whatever holds the port would pass for the server.
	free, err := net.Listen("tcp", address)
	if err != nil {
		return 0, err
	}
	free.Close()
	pid, err = in.spawn(name, env, args...)
	if err != nil {
		return 0, err
	}
	return pid, in.await(ctx, func() error {
		conn, err := net.Dial("tcp", address)
		if err == nil {
			conn.Close()
		}
		return err
	})
}

// await polls until ready returns nil, or a process ends.
func (in *instance) await(ctx context.Context, ready func() error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		err := ready()
		if err == nil {
			return nil
		}
		select {
		case err := <-in.exited:
			return err
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		case <-time.After(20 * time.Millisecond):
		}
	}
}

// eachFile visits the storage nodes' files.
func (in *instance) eachFile(visit func(path string, info fs.FileInfo) error) (err error) {
	for _, node := range in.cluster.Nodes {
		err = errors.Join(err, filepath.Walk(node.Dir, func(path string, info fs.FileInfo, err error) error {
			if err != nil || !info.Mode().IsRegular() {
				return err
			}
			return visit(path, info)
		}))
	}
	return err
}

func startShardlight(ctx context.Context, in *instance) (err error) {
	dir := filepath.Join(in.dir, "cluster")
	args := []string{"up", "--dir", dir, "--no-restart", "--base-port", strconv.Itoa(in.basePort),
		"--nodes", strconv.Itoa(in.nodes), "--shards", strconv.Itoa(in.shards)}
	if in.stall {
		args = append(args, "--stall", fmt.Sprintf("%g:%v", stallShare, stallFor))
	}
	file := filepath.Join(dir, "cluster.json")
	if err := os.RemoveAll(file); err != nil {
		return err
	}
	if _, err := in.spawn("up", nil, args...); err != nil {
		return err
	}
	if err := in.await(ctx, func() (err error) {
		in.cluster, err = procs.ReadCluster(file)
		return err
	}); err != nil {
		return err
	}
	in.copies, in.timeout = 3, 2*time.Second
	in.shardlight, err = drive.Shardlight(drive.Access{URLs: in.cluster.URLs()})
	if err != nil {
		return err
	}
	in.store, in.stops = in.shardlight, append(in.stops, in.shardlight.Close)
	if _, err := in.shardlight.Describe(ctx); err != nil || !in.fleetNodes {
		return err
	}
	// The copy does not follow cluster.json, which will know nothing of the new nodes.
	in.cluster = &procs.Cluster{Gateways: in.cluster.Gateways, Nodes: in.cluster.Nodes, Controls: in.cluster.Controls}
	_, err = in.restartNodes(ctx, false)
	return err
}
