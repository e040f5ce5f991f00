package main

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/shardlight/shardlight/tools/internal/oracle"
)

// fleetNodeEnv gives a Go program the 2 cores and 4 GB of one of the fleet's machines.
var fleetNodeEnv = []string{"GOMAXPROCS=2", "GOMEMLIMIT=4GiB"}

// restartNodes starts Shardlight's nodes afresh, as the fleet runs them: "up" would
// give each a share of this machine. If cold, their files leave the page cache
// first. It returns the time from their start to a complete answer.
func (in *instance) restartNodes(ctx context.Context, cold bool) (time.Duration, error) {
	for _, node := range in.cluster.Nodes {
		if err := node.Stop(ctx); err != nil {
			return 0, err
		}
	}
	if cold {
		if err := in.eachFile(evict); err != nil {
			return 0, err
		}
	}
	in.exited = make(chan error, 1) // the old one has those nodes' ends
	began := time.Now()
	for i := range in.cluster.Nodes {
		node := &in.cluster.Nodes[i]
		// The "up" of an older --baseline sizes its nodes' caches, and the fleet uses the default.
		if at := slices.Index(node.Argv, "--cache-mib"); at >= 0 {
			node.Argv = slices.Delete(node.Argv, at, at+2)
		}
		pid, err := in.spawn(node.Name, slices.Concat(node.Env, fleetNodeEnv), node.Argv[1:]...)
		if err != nil {
			return 0, err
		}
		node.PID = pid
	}
	err := in.await(ctx, func() error {
		a := in.store.Ask(ctx, oracle.Question{Count: true, From: 1e18, To: 1e18 + 1, Timeout: 200 * time.Millisecond}, 0)
		if a.Status != oracle.Complete {
			return fmt.Errorf("a count was %s: %s", a.Status, a.Detail)
		}
		return nil
	})
	return time.Since(began), err
}

// evict drops a file from the page cache.
func evict(path string, _ fs.FileInfo) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := file.Sync(); err != nil {
		return err
	}
	return dropPages(file)
}
