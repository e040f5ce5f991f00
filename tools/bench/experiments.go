package main

import (
	"context"
	"io/fs"
	"math"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/tools/internal/drive"
	"github.com/shardlight/shardlight/tools/internal/oracle"
	"github.com/shardlight/shardlight/tools/internal/procs"
	"github.com/shardlight/shardlight/tools/internal/report"
)

// experiment loads a fresh cluster with lines spread over history, and measures it.
type experiment struct {
	targets []string
	layout  layout
	lines   float64
	history time.Duration
	measure func(*trial, context.Context) error
}

const halfHour = 30 * time.Minute

var experiments = []experiment{
	{[]string{"T1"}, layout{nodes: 12, shards: 12, stall: true}, 12 * 250e3, halfHour,
		func(t *trial, ctx context.Context) error { return t.mainJob(ctx, "T1", goal{}, goal{ratio: 0.1}) }},
	{[]string{"T2"}, layout{nodes: 3, shards: 3}, 3 * 3.6e6, halfHour,
		func(t *trial, ctx context.Context) error {
			return t.mainJob(ctx, "T2", goal{ratio: 0.2}, goal{ratio: 0.2})
		}},
	{[]string{"T3", "T4", "T5"}, layout{nodes: 3, shards: 1}, 5e6, halfHour, (*trial).costs},
	{[]string{"T6"}, layout{nodes: 3, shards: 1}, 172.8e6, 24 * time.Hour, (*trial).wholeDay},
	{[]string{"T7"}, layout{nodes: 3, shards: 3}, 50e6, halfHour, (*trial).export},
}

// mainJob runs the whole mix open loop, while lines keep coming at history's rate.
func (t *trial) mainJob(ctx context.Context, target string, p50, p99 goal) error {
	live := drive.Live{Feed: true, Cluster: t.in.cluster, Searches: drive.Searches{
		Traffic: drive.Traffic{Window: halfHour, Timeout: t.in.timeout}, Rate: t.searchRate, Detail: 1,
	}}
	t.plan.Start = time.Now().Add(100 * time.Millisecond)
	record, err := live.Run(ctx, t.in.store, t.plan)
	t.record.Add(record)
	overall := report.New(record, nil).Overall
	jobs := overall.Jobs
	t.note(figure{target, "p50, ms", jobs.P50, p50})
	t.note(figure{target, "p99, ms", jobs.P99, p99})
	t.note(figure{target, "worst, ms", jobs.Worst, goal{}})
	t.note(figure{target, "complete, %", 100 * float64(jobs.Complete) / float64(max(1, jobs.Jobs)), goal{}})
	t.note(figure{target, "cores in use", overall.Roles["gateway"].Cores + overall.Roles["node"].Cores + overall.Roles["control"].Cores, goal{}})
	if jobs.ShardRequests > 0 {
		t.note(figure{target, "hedges, % of shard requests", 100 * float64(jobs.Hedges) / float64(jobs.ShardRequests), goal{}})
	}
	return err
}

// costs measures the CPU of each kind of job, and what the load cost in CPU and disk.
func (t *trial) costs(ctx context.Context) error {
	if t.wants("T3") {
		if err := t.searchCosts(ctx); err != nil {
			return err
		}
	}
	// Whatever is wanted, a count shows that the lines were all stored.
	jobs, err := t.draw("histogram", 1)
	if err != nil {
		return err
	}
	jobs[0].Answers[0].Filter = nil
	if err := t.ask(ctx, jobs[0]); err != nil {
		return err
	}
	t.note(figure{"T4", "ingest CPU-s a million lines", t.loadCPU.Seconds() / float64(t.lines) * 1e6, goal{ratio: 0.5}})
	t.note(figure{"T4", "thousand lines a second", float64(t.lines) / t.loadTime.Seconds() / 1e3, goal{}})

	t.in.stop()
	var bytes int64
	err = t.in.eachFile(func(_ string, info fs.FileInfo) error {
		bytes += info.Size()
		return nil
	})
	t.note(figure{"T5", "disk bytes a line, a copy", float64(bytes) / float64(t.lines) / float64(t.in.copies), goal{ratio: 0.8}})
	return err
}

func (t *trial) searchCosts(ctx context.Context) error {
	const jobsAtOnce = 2
	logSum := 0.0
	for _, kind := range drive.Kinds() {
		jobs, err := t.draw(kind, t.jobsEach)
		if err != nil {
			return err
		}
		var group errgroup.Group
		group.SetLimit(jobsAtOnce)
		before := t.in.cluster.CPU()
		for _, job := range jobs {
			group.Go(func() error { return t.ask(ctx, job) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
		each := milliseconds(t.in.cluster.CPU()-before) / float64(len(jobs))
		t.note(figure{"T3", "CPU-ms a job: " + kind, each, goal{ratio: 0.5}})
		logSum += math.Log(each)
	}
	t.note(figure{"T3", "CPU-ms a job: geometric mean", math.Exp(logSum / float64(len(drive.Kinds()))), goal{ratio: 0.1}})
	return nil
}

// wholeDay times rare orders over all of history, just after a restart.
func (t *trial) wholeDay(ctx context.Context) error {
	const searches = 11
	for _, cache := range []string{"warm", "cold"} {
		jobs, err := t.draw("rare-order", searches)
		if err != nil {
			return err
		}
		t.in.stop()
		want := goal{most: 200}
		if cache == "cold" {
			want = goal{}
			if err := t.in.eachFile(evict); err != nil {
				return err
			}
		}
		if err := t.start(ctx); err != nil {
			return err
		}
		var waits []float64
		for _, job := range jobs {
			if err := t.ask(ctx, job); err != nil {
				return err
			}
			waits = append(waits, milliseconds(job.Wait()))
		}
		t.note(figure{"T6", cache + " page cache: first job, ms", waits[0], want})
		t.note(figure{"T6", cache + " page cache: median of the next 10, ms", median(waits[1:]), want})
		t.note(figure{"T6", cache + " page cache: node's peak MB", float64(procs.PeakMemory(t.in.cluster.Nodes) >> 20), goal{most: 1024}})
	}
	return nil
}

// export reads every line in order, after a restart that resets the peaks of memory.
func (t *trial) export(ctx context.Context) error {
	t.in.stop()
	if err := t.start(ctx); err != nil {
		return err
	}
	job := &drive.Job{Kind: drive.FloodKind, Answers: []oracle.Answer{{Question: drive.Export(t.plan, math.Inf(1))}}}
	t.record.Jobs = append(t.record.Jobs, job)
	if err := t.ask(ctx, job); err != nil {
		return err
	}
	a := job.Answers[0]
	front := t.in.cluster.Gateways
	if len(front) == 0 {
		front = t.in.cluster.Nodes
	}
	t.note(figure{"T7", "thousand lines a second", float64(a.Lines) / job.Wait().Seconds() / 1e3, goal{ratio: 5}})
	t.note(figure{"T7", "first line, ms", milliseconds(time.Duration(a.FirstByte - a.Sent)), goal{most: 200}})
	t.note(figure{"T7", "gateway's peak MB", float64(procs.PeakMemory(front) >> 20), goal{most: 512}})
	return nil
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

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1e3 }
