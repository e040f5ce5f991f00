// Package local runs a whole cluster on one machine, each member in its own
// process. It is "shardlight up".
package local

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// Config describes a local cluster. A number left at 0 is as it was when the
// directory was last used, or has its default.
type Config struct {
	Dir                            string
	Nodes, Shards, Gateways, Zones int
	BasePort                       int
	NoRestart                      bool
	Stall                          string // passed to the nodes
	RemotesDir                     string // passed to the gateways
	Demo                           bool
	Out                            io.Writer // must be safe for concurrent use
}

// Up runs the cluster until ctx ends, and returns once every member has stopped.
func Up(ctx context.Context, c Config) (err error) {
	c.Dir, err = filepath.Abs(c.Dir)
	if err == nil && c.RemotesDir != "" {
		c.RemotesDir, err = filepath.Abs(c.RemotesDir)
	}
	if err != nil {
		return err
	}
	last, err := c.resolve()
	if err != nil {
		return err
	}
	lock, err := vfs.LockDir(c.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	manifestPath := filepath.Join(c.Dir, ManifestFile)
	if err := os.Remove(manifestPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	defer os.Remove(manifestPath)
	program, err := os.Executable()
	if err != nil {
		return err
	}
	manifest := c.plan(program)
	if err := c.checkPorts(); err != nil {
		return err
	}
	if err := c.prepare(last, manifest); err != nil {
		return err
	}
	fmt.Fprintf(c.Out, "Starting %d nodes with %d shards in %s\n", c.Nodes, c.Shards, c.Dir)

	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ready, started := make(chan struct{}), time.Now()
	wg.Go(func() {
		if c.awaitReady(ctx, manifest) {
			close(ready)
		}
	})
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	return newSupervisor(&c, manifest).run(ctx, ready, func() {
		c.announce(manifest.Gateways, time.Since(started))
		if c.Demo {
			wg.Go(func() { c.feedDemo(ctx, manifest.Gateways[0].URL) })
		}
	})
}

func (c *Config) announce(gateways []*Member, took time.Duration) {
	first := gateways[0]
	fmt.Fprintf(c.Out, "Ready in %.1f s.\n\n", took.Seconds())
	for _, g := range gateways {
		fmt.Fprintf(c.Out, "  Web page and API   %s\n", g.URL)
	}
	fmt.Fprintf(c.Out, "  OTLP over gRPC     %s\n  Syslog over TCP    %s\n  RELP               %s\n  Members' logs      %s\n\n",
		first.OTLPGRPC, first.Syslog, first.RELP, filepath.Dir(first.Log))
	url := ""
	if c.BasePort != DefaultBasePort {
		url = " --url " + first.URL
	}
	if c.Demo {
		fmt.Fprintf(c.Out, "Try: shardlight search%s --newest 500 'level:error 88-4123'\n", url)
	} else {
		fmt.Fprintf(c.Out, "Send a file: shardlight ship%s FILE\n", url)
	}
	fmt.Fprintln(c.Out, "All three replicas of every shard are on this one machine, and are lost with it.\nPress Ctrl-C to stop.")
}
