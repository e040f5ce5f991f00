package procs

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/testing/process"
)

// Fault kills members at some time after the start, or with For set, pauses them that long.
type Fault struct {
	At, For time.Duration
	Members []string
	Wipe    bool // a killed node also loses its replicas
}

// Faults is what goes wrong during a run.
type Faults struct {
	Planned []Fault
	// Each node, by itself, spends PausedShare of its time in pauses of PauseFor.
	PausedShare float64
	PauseFor    time.Duration
}

// Event is a planned fault that happened.
type Event struct {
	Unix int64
	What string
}

// Check refuses faults that name no member of the cluster.
func (f Faults) Check(c *Cluster) error {
	for _, fault := range f.Planned {
		for _, name := range fault.Members {
			if _, ok := c.member(name); !ok {
				return fmt.Errorf("the cluster has no member %q", name)
			}
		}
	}
	return nil
}

// Run measures the cluster while it suffers the faults.
func (c *Cluster) Run(ctx context.Context, faults Faults, start time.Time, duration time.Duration, seed uint64) ([]Sample, []Event, error) {
	const lastSample = 100 * time.Millisecond
	ctx, cancel := context.WithDeadline(ctx, start.Add(duration+lastSample))
	defer cancel()
	samples := make(chan []Sample)
	go func() { samples <- c.watch(ctx, start) }()
	events, err := faults.run(ctx, c, start, seed)
	return <-samples, events, err
}

// run returns once ctx has ended or the faults are over. It leaves no member paused.
func (f Faults) run(ctx context.Context, c *Cluster, start time.Time, seed uint64) (events []Event, err error) {
	var mu sync.Mutex
	var group errgroup.Group
	for _, fault := range f.Planned {
		group.Go(func() error {
			if !sleep.Until(ctx, start.Add(fault.At)) {
				return nil
			}
			what := "kill "
			if fault.For > 0 {
				what = fmt.Sprintf("pause %v ", fault.For)
			} else if fault.Wipe {
				what = "wipe "
			}
			mu.Lock()
			events = append(events, Event{time.Now().Unix(), what + strings.Join(fault.Members, " ")})
			mu.Unlock()
			var each errgroup.Group
			current := c.current()
			for _, name := range fault.Members {
				m, _ := current.member(name)
				each.Go(func() error {
					if fault.Wipe {
						return m.wipe()
					}
					return m.strike(ctx, fault.For)
				})
			}
			return each.Wait()
		})
	}
	if f.PausedShare > 0 {
		for i, m := range c.Nodes {
			group.Go(func() error {
				random := rand.New(rand.NewPCG(seed, uint64(i)))
				meanGap := float64(f.PauseFor) * (1 - f.PausedShare) / f.PausedShare
				for at := start; sleep.Until(ctx, at.Add(time.Duration(random.ExpFloat64()*meanGap))); at = time.Now() {
					if !m.running() {
						m, _ = c.current().member(m.Name)
					}
					_ = m.strike(ctx, f.PauseFor) // a planned fault may have killed it
				}
				return nil
			})
		}
	}
	err = group.Wait()
	return events, err
}

// wipe kills a node and deletes its replicas. It moves them aside while the node
// is stopped, since "up" starts a dead one again at once.
func (m Member) wipe() error {
	if !m.running() {
		return fmt.Errorf("%s is not running as process %d", m.Name, m.PID)
	}
	shards, aside := filepath.Join(m.Dir, "shards"), filepath.Join(m.Dir, "wiped")
	p := process.Find(m.PID)
	return errors.Join(p.Pause(), os.Rename(shards, aside), p.Kill(), os.RemoveAll(aside))
}

// strike pauses the member, or kills it if pause is 0.
func (m Member) strike(ctx context.Context, pause time.Duration) error {
	if !m.running() {
		return fmt.Errorf("%s is not running as process %d", m.Name, m.PID)
	}
	p := process.Find(m.PID)
	if pause == 0 {
		return p.Kill()
	}
	if err := p.Pause(); err != nil {
		return err
	}
	sleep.For(ctx, pause)
	return p.Resume()
}
