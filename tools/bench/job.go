package main

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/tools/internal/drive"
	"github.com/shardlight/shardlight/tools/internal/procs"
	"github.com/shardlight/shardlight/tools/internal/report"
)

const longShare = 0.2

// byShape picks the goal for the trial's shape. The values are for plain, container, real and untidy lines.
// Mixed lines have the goals of real ones.
func (t *trial) byShape(values ...float64) float64 {
	shape := t.shape
	if shape == gen.Mixed {
		shape = gen.Real
	}
	i := slices.Index([]gen.Shape{gen.Fleet, gen.Container, gen.Real, gen.Untidy}, shape)
	if i < 0 {
		return 0
	}
	return values[i]
}

// jobs times the main job on three of the fleet's nodes: alone, beside long jobs, and beside tails.
func (t *trial) jobs(ctx context.Context) error {
	p99 := goal{most: t.byShape(20, 20, 20, 35)}
	bare, err := t.live(ctx, drive.Traffic{})
	if err != nil {
		return err
	}
	t.noteJobs("lines and histogram", bare.Kinds[report.ShortJobs], p99)

	alone, err := t.live(ctx, drive.Traffic{Fields: true})
	if err != nil {
		return err
	}
	usual := alone.Kinds[report.ShortJobs]
	t.noteJobs("whole page", usual, p99)
	t.note(figure{"job", "whole page: cores a node", alone.Overall.Roles["node"].Cores / float64(len(t.in.cluster.Nodes)), goal{}})

	mixed, err := t.live(ctx, drive.Traffic{Fields: true, LongShare: longShare})
	if err != nil {
		return err
	}
	t.noteBeside("beside long jobs", mixed.Kinds[report.ShortJobs], usual, goal{most: 35})
	t.noteJobs("the long jobs", mixed.Kinds[report.LongJobs], goal{most: 250})

	if t.tails > 0 {
		err = t.jobsBesideTails(ctx, usual)
	}
	t.note(figure{"job", "node's peak MB", float64(procs.PeakMemory(t.in.cluster.Nodes) >> 20), goal{}})
	return err
}

// live runs the mix open loop while lines keep coming, and then moves the plan on.
func (t *trial) live(ctx context.Context, traffic drive.Traffic, beside ...func(context.Context) error) (*report.Report, error) {
	traffic.Window, traffic.Timeout = halfHour, t.in.timeout
	run := drive.Live{Feed: true, Cluster: t.in.cluster, Searches: drive.Searches{Traffic: traffic, Rate: t.searchRate, Detail: 1}}
	t.plan.Start = time.Now().Add(500 * time.Millisecond)
	var others errgroup.Group
	for _, work := range beside {
		others.Go(func() error { return work(ctx) })
	}
	record, err := run.Run(ctx, t.in.store, t.plan)
	err = cmp.Or(err, others.Wait())
	t.record.Add(record)
	t.plan.Epoch, t.plan.History = t.plan.Epoch.Add(t.plan.Duration), t.plan.History+t.plan.Duration
	return report.New(record, nil), err
}

func (t *trial) noteJobs(name string, jobs *report.Jobs, p99 goal) {
	if jobs != nil {
		t.note(figure{"job", name + ": complete, %", percent(jobs.Complete, jobs.Jobs), goal{least: 100}})
		t.note(figure{"job", name + ": p50, ms", jobs.P50, goal{}})
		t.note(figure{"job", name + ": p99, ms", jobs.P99, p99})
	}
}

// noteBeside compares jobs with the usual ones, unless those failed too.
func (t *trial) noteBeside(name string, jobs, usual *report.Jobs, p99 goal) {
	t.noteJobs(name, jobs, p99)
	if jobs != nil && usual != nil && usual.P99 < milliseconds(t.in.timeout) {
		t.note(figure{"job", name + ": p99, times the usual", jobs.P99 / usual.P99, goal{most: 2}})
	}
}

func percent(part, whole int) float64 { return 100 * float64(part) / float64(max(1, whole)) }

func (t *trial) jobsBesideTails(ctx context.Context, usual *report.Jobs) error {
	const timely, lastLines = time.Second, 2 * time.Second
	tails, err := t.in.shardlight.StartTails(ctx, t.plan, t.tails)
	if err != nil {
		return err
	}
	small := t.plan
	small.Logs.Seed, small.Logs.Rate = ^small.Logs.Seed, 1
	small.Logs.Senders, small.Logs.SmallSenders = t.smallSenders+1, t.smallSenders
	earlier := len(t.record.Ledgers)
	result, err := t.live(ctx, drive.Traffic{Fields: true}, func(ctx context.Context) error {
		small.Start = t.plan.Start
		ledger, err := drive.Feed(ctx, t.in.store, small)
		t.record.Ledgers = append(t.record.Ledgers, ledger)
		return err
	})
	sleep.For(ctx, lastLines)
	delivered, stopErr := tails.Stop(ctx, t.record.Ledgers[earlier:])
	if err := cmp.Or(err, stopErr); err != nil {
		return err
	}
	t.record.Jobs = append(t.record.Jobs, &drive.Job{Kind: drive.TailKind, Due: t.plan.Start.UnixNano(), Answers: delivered.Answers})
	t.noteBeside("beside tails", result.Kinds[report.ShortJobs], usual, goal{})
	inTime := slices.DeleteFunc(slices.Clone(delivered.Delays), func(delay time.Duration) bool { return delay > timely })
	t.note(figure{"job", "tails: lines owed", float64(delivered.Owed), goal{}})
	t.note(figure{"job", "tails: delivered, %", percent(len(delivered.Delays), int(delivered.Owed)), goal{}})
	t.note(figure{"job", "tails: delivered within 1 s, %", percent(len(inTime), int(delivered.Owed)), goal{least: 100}})
	return nil
}
