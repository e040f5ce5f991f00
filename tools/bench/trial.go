package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/tools/internal/drive"
	"github.com/shardlight/shardlight/tools/internal/oracle"
	"github.com/shardlight/shardlight/tools/internal/report"
)

// A system has settled once it uses less than idleCores, plus a little for each
// node, for a second. The trial goes on regardless after settleWork times as
// long as the work before took, or after maxSettle.
const (
	idleCores     = 0.1
	idleNodeCores = 0.02
	settleWork    = 10
	maxSettle     = 2 * time.Minute
)

// trial is one experiment on one system.
type trial struct {
	*options
	shape    gen.Shape
	system   system
	results  *results
	progress io.Writer

	in     *instance
	plan   drive.Plan
	record drive.Record
	mix    *drive.Mix // of the jobs that run alone
	// What the backfill sent and cost, with the merges that followed it.
	lines    int64
	loadCPU  time.Duration
	loadTime time.Duration
	// figures count only once every answer has proved right.
	figures []figure
}

func (t *trial) note(f figure) { t.figures = append(t.figures, f) }

func (t *trial) say(format string, args ...any) {
	fmt.Fprintf(t.progress, "%s %s, %s: %s\n", time.Now().Format(time.TimeOnly), t.system.name, t.shape, fmt.Sprintf(format, args...))
}

func (t *trial) run(ctx context.Context, e experiment, dir string, epoch time.Time, seed uint64) error {
	if err := os.Mkdir(dir, 0o755); err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	t.in = &instance{layout: e.layout, binary: t.system.binary, dir: dir, basePort: t.basePort}
	defer t.in.stop()
	if err := t.start(ctx); err != nil {
		return err
	}
	if e.layout.fleetNodes {
		e.history, e.lines = t.history, t.shardRate*float64(e.layout.shards)*t.history.Seconds()
	}
	t.plan = drive.Plan{Logs: t.logs(e, seed), Epoch: epoch, History: e.history, Duration: t.duration}
	if e.lines > 0 {
		if err := t.load(ctx); err != nil {
			return err
		}
		t.say("%v: loaded %d lines in %.1f s", e.targets, t.lines, t.loadTime.Seconds())
	}
	if err := e.measure(t, ctx); err != nil {
		return err
	}
	t.in.stop()
	if err := t.verify(ctx); err != nil {
		return err
	}
	t.results.add(t.shape, t.system.name, t.figures)
	return nil
}

func (t *trial) start(ctx context.Context) error {
	t.in.exited = make(chan error, 1)
	return t.system.start(ctx, t.in)
}

func (t *trial) logs(e experiment, seed uint64) gen.Config {
	logs := gen.Workload(t.shape, e.lines*t.scale/e.history.Seconds())
	logs.Seed, logs.RealLogs = seed, t.realLogs
	logs = gen.New(logs).Config()
	// A request is at least a batch, so small requests need short slots.
	if batchLines := logs.Rate / float64(logs.Senders-logs.SmallSenders); float64(2*t.requestLines) < batchLines {
		logs.Slot = time.Duration(float64(time.Second) * float64(t.requestLines) / batchLines)
	}
	return logs
}

func (t *trial) load(ctx context.Context) error {
	began, cpu := time.Now(), t.in.cluster.CPU()
	backfill := drive.Backfill{Connections: max(32, runtime.GOMAXPROCS(0)), RequestLines: t.requestLines, Progress: func(lines int64) { t.say("%d lines", lines) }}
	// A backfill retries for ever, so a process that ends must stop it.
	alive, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func(exited <-chan error) {
		select {
		case err := <-exited:
			stop(err)
		case <-alive.Done():
		}
	}(t.in.exited)
	ledger, lines, err := backfill.Run(alive, t.in.store, t.plan)
	if err != nil {
		return cmp.Or(context.Cause(alive), err)
	}
	t.record.Ledgers, t.lines, t.loadTime = []oracle.Ledger{ledger}, lines, time.Since(began)
	t.settle(ctx, t.loadTime)
	t.loadCPU = t.in.cluster.CPU() - cpu
	return ctx.Err()
}

// settle waits for the merges that follow some work, given how long that took.
func (t *trial) settle(ctx context.Context, work time.Duration) {
	idle := time.Duration((idleCores + idleNodeCores*float64(len(t.in.cluster.Nodes))) * float64(time.Second))
	patience := min(t.in.flushTime+settleWork*work, maxSettle)
	for ended := time.Now(); ctx.Err() == nil; {
		before := t.in.cluster.CPU()
		time.Sleep(time.Second)
		if t.in.cluster.CPU()-before < idle && time.Since(ended) > t.in.flushTime {
			break
		}
		if time.Since(ended) > patience {
			t.say("still busy %v after the load", patience.Round(time.Second))
			break
		}
	}
}

// verify has the oracle judge every answer. It runs once the system has stopped.
func (t *trial) verify(ctx context.Context) error {
	answers := t.record.Answers()
	tallies, lines, err := oracle.Pass{Slack: t.in.lag}.Run(ctx, t.record.Ledgers, answers)
	if err != nil {
		return err
	}
	result := report.New(t.record, nil)
	result.Judge(answers, tallies, lines)
	t.say("%d answers checked, %d wrong", result.Checked, len(result.Wrong))
	for reason, n := range result.Misses {
		t.say("missed %d: %s", n, reason)
	}
	return result.Err()
}

// ask runs one job, which must be complete.
func (t *trial) ask(ctx context.Context, job *drive.Job) error {
	job.Due = time.Now().UnixNano()
	job.Run(ctx, t.in.store)
	for _, a := range job.Answers {
		if a.Status != oracle.Complete {
			return fmt.Errorf("%s was %s: %s", drive.RequestText(&a.Question), a.Status, a.Detail)
		}
	}
	return nil
}
