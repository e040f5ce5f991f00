package main

import (
	"context"
	"math"
	"time"

	"github.com/shardlight/shardlight/tools/internal/drive"
	"github.com/shardlight/shardlight/tools/internal/oracle"
	"github.com/shardlight/shardlight/tools/internal/procs"
)

// experiment loads a fresh cluster with lines spread over history, and measures it.
// On fleetNodes, the flags give the lines and the history.
type experiment struct {
	targets []string
	layout  layout
	lines   float64
	history time.Duration
	measure func(*trial, context.Context) error
}

const halfHour = 30 * time.Minute

var experiments = []experiment{
	{[]string{"stalls"}, layout{nodes: 12, shards: 12, stall: true}, 12 * 250e3, halfHour,
		func(t *trial, ctx context.Context) error { return t.mainJob(ctx, "stalls", goal{}, goal{ratio: 0.1}) }},
	{[]string{"calm"}, layout{nodes: 3, shards: 3}, 3 * 3.6e6, halfHour,
		func(t *trial, ctx context.Context) error {
			return t.mainJob(ctx, "calm", goal{ratio: 0.2}, goal{ratio: 0.2})
		}},
	{[]string{"job"}, layout{nodes: 3, shards: 3, stall: true, fleetNodes: true}, 0, 0, (*trial).jobs},
	{[]string{"costs"}, layout{nodes: 3, shards: 1, fleetNodes: true}, 0, 0, (*trial).costs},
	{[]string{"export"}, layout{nodes: 3, shards: 3}, 50e6, halfHour, (*trial).export},
}

// mainJob times the lines and histogram alone, which the peer answers too.
func (t *trial) mainJob(ctx context.Context, target string, p50, p99 goal) error {
	result, err := t.live(ctx, drive.Traffic{})
	overall := result.Overall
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
	t.note(figure{"export", "thousand lines a second", float64(a.Lines) / job.Wait().Seconds() / 1e3, goal{leastRatio: 5}})
	t.note(figure{"export", "first line, ms", milliseconds(time.Duration(a.FirstByte - a.Sent)), goal{most: 200}})
	t.note(figure{"export", "gateway's peak MB", float64(procs.PeakMemory(front) >> 20), goal{most: 512}})
	return nil
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1e3 }
