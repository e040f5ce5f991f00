package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/tools/internal/drive"
	"github.com/shardlight/shardlight/tools/internal/procs"
)

// options are the flags of the commands that talk to a cluster.
type options struct {
	access      drive.Access
	tokenFile   string
	clusterFile string
	out         string
	clock       string
	lead        time.Duration // of that clock over this machine's
	plan        drive.Plan
	skip        time.Duration
	burst       drive.Surge
	backfill    drive.Backfill
	live        drive.Live
}

func (o *options) commonFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&o.access.URLs, "url", nil, "gateways, separated by commas")
	flags.StringVar(&o.clusterFile, "cluster", "", "a local cluster.json: gives the gateways, and the processes to measure")
	flags.StringVar(&o.tokenFile, "token-file", "", "a file holding the token (default $SHARDLIGHT_TOKEN)")
	flags.StringVar(&o.access.CAFile, "ca-file", "", "the authority that signed the gateways' certificates")
	flags.BoolVar(&o.access.Compress, "compress", false, "send lines as zstd")
	flags.StringVar(&o.access.AcceptEncoding, "accept-encoding", "zstd", `for replies: "identity" is never compressed, and "zstd,identity;q=0" over loopback too`)
	flags.IntVar(&o.access.Datasets, "datasets", 0, "deal the connections that send among this many datasets, named d0, d1 and so on")
	flags.StringVar(&o.out, "out", "", "the directory for records")

	logs := &o.plan.Logs
	flags.Uint64Var(&logs.Seed, "seed", 0, "picks the logs and the searches")
	flags.Float64Var(&logs.Rate, "rate", 2000, "lines a second, in history and live, over all parts")
	flags.IntVar(&logs.Senders, "senders", 0, "live connections, at most 4000 (default: one for each 300 lines a second)")
	flags.Func("shape", fmt.Sprintf("the `kind` of line: %v (default plain)", gen.AllShapes), func(name string) (err error) {
		logs.Shape, err = gen.ParseShape(name)
		return err
	})
	flags.StringVar(&logs.RealLogs, "real-logs", os.Getenv(gen.RealLogsVariable), "the directory of *.log files that --shape real replays")
	flags.BoolVar(&logs.BadClocks, "bad-clocks", true, "put some hosts minutes behind, and one a year ahead")
	flags.IntVar(&logs.SmallSenders, "small-senders", -1, "of the senders, those with 1 to 10 lines a second; -1 is one for each 600 lines a second")
	flags.DurationVar(&o.plan.History, "history", 30*time.Minute, "how much the backfill covers")
}

// partFlags are for the commands that several processes run together.
func (o *options) partFlags(flags *pflag.FlagSet) {
	unixFlag(flags, &o.plan.Epoch, "epoch", "where history ends on the logs' clock")
	partFlag(flags, &o.plan.Part)
	flags.StringVar(&o.clock, "clock", "", "the gateway by whose clock every part runs (default: the first of --url)")
}

func (o *options) startFlag(flags *pflag.FlagSet) {
	unixFlag(flags, &o.plan.Start, "start", "when the live run begins")
}

func (o *options) durationFlag(flags *pflag.FlagSet) {
	flags.DurationVar(&o.plan.Duration, "duration", time.Minute, "how long the live run lasts")
}

func (o *options) scheduleFlags(flags *pflag.FlagSet) {
	o.startFlag(flags)
	flags.DurationVar(&o.skip, "skip", 0, "the total duration of the earlier live runs on this history")
}

func (o *options) backfillFlags(flags *pflag.FlagSet) {
	flags.IntVar(&o.backfill.Connections, "connections", 4*runtime.GOMAXPROCS(0), "backfill requests in flight")
	flags.IntVar(&o.backfill.RequestLines, "request-lines", 2000, "lines in a backfill request, roughly")
}

func (o *options) liveFlags(flags *pflag.FlagSet) {
	o.durationFlag(flags)
	surgeFlag(flags, &o.burst, "burst", "multiply the lines")
}

func (o *options) searchFlags(flags *pflag.FlagSet) {
	s, floods := &o.live.Searches, &o.live.Floods
	flags.Float64Var(&s.Rate, "searches", 50, "jobs a second, over all parts")
	surgeFlag(flags, &s.Surge, "search-burst", "multiply the jobs")
	flags.StringSliceVar(&s.Kinds, "kinds", nil, fmt.Sprint("only these kinds of job: ", gen.QueryKinds()))
	flags.BoolVar(&s.Outage, "outage", false, "the outage mix: add dashboards, alert rules, links, narrowing searches, and a sender that asks for its own lines")
	flags.DurationVar(&s.Window, "window", 30*time.Minute, "how far back a search looks")
	flags.Float64Var(&s.LongShare, "long-share", 0.2, "the share of jobs that cover all of --history, if it is longer than --window")
	flags.BoolVar(&s.Fields, "fields", true, "also list field names and values in each job, as the page does")
	flags.IntVar(&s.Newest, "newest", 500, "lines a job; with 12, each of three shards sends about what it would among 600")
	flags.DurationVar(&s.Timeout, "timeout", 2*time.Second, "each request's deadline")
	flags.Float64Var(&s.Detail, "detail", 1, "the share of 500-line answers that record each line's fingerprint")
	flags.IntVar(&floods.Fast, "floods", 0, "readers that export old lines again and again")
	flags.IntVar(&floods.Slow, "slow-readers", 0, "readers that do so at --slow-rate")
	flags.Float64Var(&floods.Lines, "flood-lines", 50e6, "lines in one export, if history has that many")
	flags.IntVar(&floods.SlowBytesPerSecond, "slow-rate", 64<<10, "a slow reader's bytes a second")
}

func (o *options) faultFlags(flags *pflag.FlagSet) {
	faults := &o.live.Faults
	plan := func(text string, fault *procs.Fault, times ...any) error {
		var names string
		err := scan(text, append(times, &names)...)
		fault.Members = strings.Split(names, ",")
		faults.Planned = append(faults.Planned, *fault)
		return err
	}
	flags.Func("kill", "`AT:NAMES`, such as 20s:n3,n4 or 20s:zone=z1: kill those members (repeatable)", func(text string) error {
		var fault procs.Fault
		return plan(text, &fault, &fault.At)
	})
	flags.Func("wipe", "`AT:NAMES`: kill those nodes and delete their replicas (repeatable)", func(text string) error {
		fault := procs.Fault{Wipe: true}
		return plan(text, &fault, &fault.At)
	})
	flags.Func("pause", "`AT:FOR:NAMES`: stop those members for a while (repeatable)", func(text string) error {
		var fault procs.Fault
		if err := plan(text, &fault, &fault.At, &fault.For); err != nil || fault.For > 0 {
			return err
		}
		return errors.New("a pause must last some time")
	})
	o.pausesFlag(flags)
}

func (o *options) pausesFlag(flags *pflag.FlagSet) {
	faults := &o.live.Faults
	flags.Func("pauses", "`SHARE:FOR`, such as 0.01:500ms: each node spends that share of its time in such pauses", func(text string) error {
		if err := scan(text, &faults.PausedShare, &faults.PauseFor); err != nil || faults.PausedShare < 1 && faults.PauseFor > 0 {
			return err
		}
		return errors.New("the share must be below 1, and a pause must last some time")
	})
}

// connect checks the options, and reaches the cluster.
func (o *options) connect(ctx context.Context) (*drive.HTTPStore, error) {
	if logs := o.plan.Logs; logs.Rate <= 0 || logs.Senders < 0 || o.plan.History < 0 {
		return nil, errors.New("--rate must be above 0, and --senders and --history cannot be negative")
	}
	if logs := &o.plan.Logs; logs.SmallSenders < 0 {
		logs.SmallSenders = gen.Workload(logs.Shape, logs.Rate).SmallSenders
		if logs.Senders > 0 {
			logs.SmallSenders = min(logs.SmallSenders, logs.Senders/2)
		}
	}
	if _, err := drive.NewMix(o.plan, o.live.Searches.Traffic); err != nil {
		return nil, err
	}
	if o.clusterFile != "" {
		cluster, err := procs.ReadCluster(o.clusterFile)
		if err != nil {
			return nil, err
		}
		o.live.Cluster = cluster
		if len(o.access.URLs) == 0 {
			o.access.URLs = cluster.URLs()
		}
	}
	if len(o.access.URLs) == 0 {
		return nil, errors.New("give --url or --cluster")
	}
	o.access.Token = os.Getenv("SHARDLIGHT_TOKEN")
	if o.tokenFile != "" {
		token, err := os.ReadFile(o.tokenFile)
		if err != nil {
			return nil, err
		}
		o.access.Token = strings.TrimSpace(string(token))
	}
	store, err := drive.Shardlight(o.access)
	// A feeder's token may allow ingest alone.
	if err != nil || o.live.Searches.Window == 0 {
		return store, err
	}
	return store, o.aimFaults(ctx, store)
}

// aimFaults turns zones into their nodes' names.
func (o *options) aimFaults(ctx context.Context, store *drive.HTTPStore) error {
	layout, err := store.Describe(ctx)
	if err != nil {
		return fmt.Errorf("asking for the cluster's layout: %w", err)
	}
	faults := o.live.Faults
	if o.live.Cluster == nil {
		if len(faults.Planned) > 0 || faults.PausedShare > 0 {
			return errors.New("faults need --cluster")
		}
		return nil
	}
	for i, fault := range faults.Planned {
		var names []string
		for _, name := range fault.Members {
			before := len(names)
			for _, node := range layout.Nodes {
				if name == "zone="+node.Zone {
					names = append(names, node.Name)
				}
			}
			if len(names) == before {
				names = append(names, name)
			}
		}
		faults.Planned[i].Members = names
	}
	return faults.Check(o.live.Cluster)
}

// livePlan places the live run, and its burst, on the logs' clock.
func (o *options) livePlan() drive.Plan {
	plan := o.plan
	plan.Epoch, plan.History = plan.Epoch.Add(o.skip), plan.History+o.skip
	from := plan.Epoch.Add(o.burst.At)
	plan.Logs.Burst = gen.Burst{From: from, To: from.Add(o.burst.For), Factor: o.burst.Factor}
	return plan
}

func (o *options) save(job string, record drive.Record) error {
	name := fmt.Sprintf("%s-%d-%d-%d", job, cmp.Or(o.plan.Start, o.plan.Epoch).Unix(), o.plan.Logs.Seed, o.plan.Part.Index)
	return drive.WriteFile(filepath.Join(o.out, name+drive.RecordSuffix), record)
}
