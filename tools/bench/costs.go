package main

import (
	"context"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/tools/internal/drive"
	"github.com/shardlight/shardlight/tools/internal/procs"
)

// patience is the deadline of a job that runs alone.
const patience = 10 * time.Minute

// fullScans are the kinds of query that no index need help.
var fullScans = []string{"substring", "expression"}

// costs measures one shard's work: the CPU and disk of its load, and then jobs one at a time.
func (t *trial) costs(ctx context.Context) (err error) {
	t.note(figure{"ingest", "CPU-µs a line, all copies", t.loadCPU.Seconds() / float64(t.lines) * 1e6, goal{ratio: t.byShape(1, 0.7, 1.2, 1)}})
	t.note(figure{"ingest", "thousand lines a second", float64(t.lines) / t.loadTime.Seconds() / 1e3, goal{}})
	if err := t.expectLines(ctx, t.lines); err != nil {
		return err
	}
	t.mix, err = drive.NewMix(t.plan, drive.Traffic{Timeout: patience})
	if err != nil {
		return err
	}
	if err := t.searchCosts(ctx); err != nil {
		return err
	}
	if t.in.shardlight != nil {
		if err := t.coldJobs(ctx); err != nil {
			return err
		}
	}
	t.in.stop()
	var bytes int64
	err = t.in.eachFile(func(_ string, info fs.FileInfo) error {
		bytes += info.Size()
		return nil
	})
	// These are the goals for the newest day, which is not yet stored densely.
	t.note(figure{"disk", "bytes a line, a copy", float64(bytes) / float64(t.lines) / float64(t.in.copies), goal{ratio: t.byShape(1.4, 1.1, 2, 2)}})
	return err
}

func (t *trial) searchCosts(ctx context.Context) error {
	if t.in.shardlight != nil { // so that nothing is left decoded by the load
		if _, err := t.in.restartNodes(ctx, false); err != nil {
			return err
		}
		t.settle(ctx, t.loadTime)
	}
	const pastedTimes = 4 // they vary most
	pasted := drive.Traffic{Kinds: []string{gen.Pasted}, Window: halfHour}
	cpu, _, err := t.askNew(ctx, pasted, pastedTimes*t.jobsEach)
	if err != nil {
		return err
	}
	t.note(figure{"CPU-ms", "a pasted query", cpu, goal{most: t.byShape(2, 3, 6, 10)}})
	for _, window := range slices.Compact([]time.Duration{halfHour, max(halfHour, t.plan.History)}) {
		if err := t.kindCosts(ctx, window); err != nil {
			return err
		}
	}
	if t.in.shardlight == nil {
		return nil
	}
	pasted.Fields = true
	cpu, _, err = t.askNew(ctx, pasted, t.jobsEach)
	t.note(figure{"CPU-ms", "a pasted query, whole page", cpu, goal{}})
	return err
}

// kindCosts measures each kind of query over one window.
func (t *trial) kindCosts(ctx context.Context, window time.Duration) error {
	over := fmt.Sprintf("%g min", window.Minutes())
	var logSum, kinds float64
	var waits []float64
	for _, kind := range gen.QueryKinds() {
		cpu, kindWaits, err := t.askNew(ctx, drive.Traffic{Kinds: []string{kind}, Window: window}, t.jobsEach)
		if err != nil {
			return err
		}
		if len(kindWaits) == 0 {
			continue
		}
		want := goal{}
		if !slices.Contains(fullScans, kind) {
			want, waits = goal{ratio: 1, versus: clickHouse}, append(waits, kindWaits...)
		}
		t.note(figure{"CPU-ms", over + ": " + kind, cpu, want})
		logSum, kinds = logSum+math.Log(cpu), kinds+1
	}
	t.note(figure{"CPU-ms", over + ": geometric mean", math.Exp(logSum / kinds), goal{ratio: 0.05, versus: clickHouse}})
	if window > halfHour {
		t.note(figure{"long", over + ", words and filters: median, ms", median(waits), goal{}})
		t.note(figure{"long", over + ", words and filters: worst, ms", slices.Max(waits), goal{most: t.byShape(200, 200, 500, 500)}})
	}
	return nil
}

// askNew runs up to n jobs, in turn, whose queries have never been asked. It returns their
// mean CPU over all processes, and each one's wait, in milliseconds. A kind with only
// a handful of queries keeps some for the next call.
func (t *trial) askNew(ctx context.Context, traffic drive.Traffic, n int) (cpu float64, waits []float64, err error) {
	const fewQueries = 3
	if kind := traffic.Kinds[0]; kind == "phrase" || kind == "busy-order" && t.shape == gen.Real {
		n = min(n, fewQueries)
	}
	traffic.Timeout = patience
	t.mix.Traffic = traffic
	var jobs []*drive.Job
	for tries := 0; len(jobs) < n && tries < 20*n; tries++ {
		if job := t.mix.Next(t.plan.Epoch); job.New {
			jobs = append(jobs, &job)
		}
	}
	t.record.Jobs = append(t.record.Jobs, jobs...)
	before := t.in.cluster.CPU()
	for _, job := range jobs {
		if err := t.ask(ctx, job); err != nil {
			return 0, nil, err
		}
		waits = append(waits, milliseconds(job.Wait()))
	}
	return milliseconds(t.in.cluster.CPU()-before) / float64(len(jobs)), waits, nil
}

// coldJobs times jobs over all of history, each just after a restart with no file in the page cache.
func (t *trial) coldJobs(ctx context.Context) error {
	over := fmt.Sprintf("%g min, cold disk: ", t.plan.History.Minutes())
	var starts []float64
	var peak int64
	for _, job := range []struct {
		kind string
		want goal
	}{{gen.RareID, goal{most: 300}}, {gen.Pasted, goal{most: 1000}}} {
		var waits []float64
		for range max(1, t.jobsEach/6) {
			took, err := t.in.restartNodes(ctx, true)
			if err != nil {
				return err
			}
			_, wait, err := t.askNew(ctx, drive.Traffic{Kinds: []string{job.kind}, Window: t.plan.History}, 1)
			if err != nil {
				return err
			}
			starts, waits = append(starts, took.Seconds()), append(waits, wait...)
			peak = max(peak, procs.PeakMemory(t.in.cluster.Nodes))
		}
		t.note(figure{"long", over + job.kind + ", ms", median(waits), job.want})
	}
	t.note(figure{"long", over + "start, s", median(starts), goal{most: 2}})
	t.note(figure{"long", over + "node's peak MB", float64(peak >> 20), goal{most: 1536}})
	return nil
}
