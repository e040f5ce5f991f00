package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/tools/internal/procs"
)

func init() {
	experiments = append(experiments, experiment{[]string{"ship"}, layout{nodes: 3, shards: 3}, 0, time.Second, (*trial).shipCosts})
}

// fileFormats write a batch as a program would log it.
var fileFormats = []struct {
	name   string
	append func(*gen.Batch, []byte) []byte
}{
	{"JSON", (*gen.Batch).AppendJSON},
	{"logfmt", func(b *gen.Batch, text []byte) []byte {
		for _, r := range b.Records {
			text = fmt.Appendf(text, "time=%s msg=%q", time.Unix(0, r.Time).UTC().Format(time.RFC3339Nano), r.Message)
			for _, f := range r.Fields {
				text = fmt.Appendf(text, " %s=%q", f.Name, f.Value)
			}
			text = append(text, '\n')
		}
		return text
	}},
	{"text", func(b *gen.Batch, text []byte) []byte {
		for _, r := range b.Records {
			text = fmt.Appendf(text, "%s INFO %q %q\n", time.Unix(0, r.Time).UTC().Format("2006-01-02 15:04:05,000"), r.Message, r.Fields)
		}
		return text
	}},
}

// shipCosts measures "shardlight ship" on large files, and following one host's log.
func (t *trial) shipCosts(ctx context.Context) error {
	if t.system.name == peer {
		return nil
	}
	path := filepath.Join(t.in.dir, "app.log")
	args := func(state string) []string {
		return []string{"ship", "--url", t.in.cluster.Gateways[0].URL, "--state", filepath.Join(t.in.dir, state), "--time-zone", "UTC", path}
	}
	var total int64
	for _, format := range fileFormats {
		var text []byte
		lines := t.eachBatch(2e6, func(b *gen.Batch) { text = format.append(b, text) })
		if err := os.WriteFile(path, text, 0o600); err != nil {
			return err
		}
		cmd, began := exec.CommandContext(ctx, t.in.binary, args(format.name)...), time.Now()
		if output, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		cpu := cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
		t.note(figure{"ship", format.name + ": thousand lines a second", float64(lines) / time.Since(began).Seconds() / 1e3, goal{}})
		t.note(figure{"ship", format.name + ": CPU-s a million lines", cpu.Seconds() / float64(lines) * 1e6, goal{most: 2}})
		total += lines
	}

	file, err := os.Create(path)
	if err != nil {
		return err
	}
	pid, err := t.in.spawn("ship", nil, append(args("follow"), "--follow")...)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	lines, err := t.follow(ctx, file, procs.Member{PID: pid})
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return t.in.await(ctx, func() error { return t.expectLines(ctx, total+lines) })
}

// follow logs 300 lines a second, in 50 writes.
func (t *trial) follow(ctx context.Context, file *os.File, ship procs.Member) (lines int64, _ error) {
	const every = 20 * time.Millisecond
	logs := gen.New(gen.Config{Seed: t.plan.Logs.Seed, Rate: 300, Senders: 1, Slot: every, Shape: t.shape, RealLogs: t.realLogs})
	process := procs.Cluster{Nodes: []procs.Member{ship}}
	time.Sleep(time.Second) // starting up is not the point
	began, cpu, pace := time.Now(), process.CPU(), time.Tick(every)
	for batch := range logs.Batches(began, began.Add(t.duration)) {
		if _, err := file.Write(batch.AppendJSON(nil)); err != nil || ctx.Err() != nil {
			return 0, errors.Join(err, ctx.Err())
		}
		lines += int64(len(batch.Records))
		<-pace
	}
	t.note(figure{"ship", "following: % of a core", 100 * (process.CPU() - cpu).Seconds() / time.Since(began).Seconds(), goal{most: 1}})
	t.note(figure{"ship", "following: peak MB", float64(procs.PeakMemory(process.Nodes)) / 1e6, goal{most: 30}})
	return lines, nil
}
