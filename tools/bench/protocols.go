package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
	"github.com/shardlight/shardlight/tools/internal/oracle"
)

// protocol is one way to send the same lines.
type protocol struct {
	name   string
	encode func([]line.Record) []byte
	// dial returns a sender, or nil if the system lacks the protocol.
	dial func(in *instance, isPeer bool) (sender, error)
}

// peerPaths has no entry for OTLP as JSON, which the peer refuses.
var peerPaths = map[string]string{
	"json":          "/insert/jsonline?_msg_field=message&_time_field=time&_stream_fields=service,level",
	"bulk":          "/insert/elasticsearch/_bulk?_msg_field=message&_time_field=@timestamp&_stream_fields=service,level",
	"otlp-protobuf": "/insert/opentelemetry/v1/logs?_stream_fields=service,severity_text",
	"loki-protobuf": "/insert/loki/api/v1/push?_stream_fields=service,level&disable_message_parsing=1",
	"loki-json":     "/insert/loki/api/v1/push?_stream_fields=service,level&disable_message_parsing=1",
}

func init() {
	var protocols []protocol
	for _, p := range intaketest.Protocols {
		protocols = append(protocols, protocol{p.Name, p.Encode, func(in *instance, isPeer bool) (sender, error) {
			switch {
			case !isPeer:
				return newPoster(in.cluster.Gateways[0].URL+p.Path, p.ContentType), nil
			case peerPaths[p.Name] != "":
				return newPoster(in.cluster.Nodes[0].URL+peerPaths[p.Name], p.ContentType), nil
			}
			return nil, nil
		}})
	}
	protocols = append(protocols, protocol{"otlp-grpc", grpcMessage, dialGRPC},
		protocol{"syslog", syslogFrames, dialSyslog}, protocol{"relp", relpFrames, dialRELP})

	// Each has a fresh cluster, so that none pays for merging another's lines.
	for _, p := range protocols {
		experiments = append(experiments, experiment{[]string{"protocols", p.name}, layout{nodes: 3, shards: 1}, 0, time.Second,
			func(t *trial, ctx context.Context) error { return t.protocolCost(ctx, p) }})
		if p.name == "json" || p.name == "syslog" || p.name == "relp" {
			experiments = append(experiments, experiment{[]string{"trickle"}, layout{nodes: 3, shards: 1}, 0, time.Second,
				func(t *trial, ctx context.Context) error { return t.trickleCost(ctx, p) }})
		}
	}
}

// eachBatch yields about that many lines, which end at the epoch.
func (t *trial) eachBatch(lines float64, visit func(*gen.Batch)) (total int64) {
	const senders = 100
	rate := float64(senders * t.requestLines)
	logs := gen.New(gen.Config{Seed: t.plan.Logs.Seed, Rate: rate, Senders: senders, Shape: t.shape, RealLogs: t.realLogs})
	from := t.plan.Epoch.Add(-time.Duration(max(1, lines*t.scale/rate)) * time.Second)
	for batch := range logs.Batches(from, t.plan.Epoch) {
		if len(batch.Records) > 0 {
			visit(batch)
			total += int64(len(batch.Records))
		}
	}
	return total
}

func (t *trial) protocolCost(ctx context.Context, p protocol) error {
	var senders []sender
	for range runtime.GOMAXPROCS(0) {
		s, err := p.dial(t.in, t.system.name == peer)
		if s == nil || err != nil {
			return err
		}
		defer s.close()
		senders = append(senders, s)
	}
	var bodies [][]byte
	lines := t.eachBatch(2e6, func(b *gen.Batch) { bodies = append(bodies, slices.Clone(p.encode(b.Records))) })
	queue := make(chan []byte, len(bodies))
	for _, body := range bodies {
		queue <- body
	}
	close(queue)

	began, cpu := time.Now(), t.in.cluster.CPU()
	group, sending := errgroup.WithContext(ctx)
	for _, s := range senders {
		group.Go(func() error {
			for body := range queue {
				if err := s.send(sending, body); err != nil {
					return err
				}
			}
			return s.close()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	took := time.Since(began)
	t.settle(ctx, took)
	t.note(figure{p.name, "CPU-s a million lines", (t.in.cluster.CPU() - cpu).Seconds() / float64(lines) * 1e6, goal{}})
	t.note(figure{p.name, "thousand lines a second", float64(lines) / took.Seconds() / 1e3, goal{}})
	return t.expectLines(ctx, lines)
}

// trickleCost has hosts log 300 lines a second each. Syslog and RELP send each
// as it is written, and JSON a second's at a time.
func (t *trial) trickleCost(ctx context.Context, p protocol) error {
	const hosts, rate = 100, 300
	config := gen.Config{Seed: t.plan.Logs.Seed, Rate: hosts * rate, Senders: hosts, Slot: time.Second, Shape: t.shape, RealLogs: t.realLogs}
	if p.name != "json" {
		config.Slot /= rate
	}
	logs, began, cpu := gen.New(config), time.Now(), t.in.cluster.CPU()
	var lines atomic.Int64
	group, sending := errgroup.WithContext(ctx)
	for host := range hosts {
		s, err := p.dial(t.in, t.system.name == peer)
		if s == nil || err != nil {
			return errors.Join(err, group.Wait())
		}
		group.Go(func() (err error) {
			var batch gen.Batch
			for slot := logs.SlotAt(began); slot < logs.SlotAt(began.Add(t.duration)) && err == nil; slot++ {
				time.Sleep(time.Until(time.Unix(0, logs.Due(host, slot))))
				batch.Reset()
				logs.Append(&batch, host, slot)
				if len(batch.Records) > 0 {
					lines.Add(int64(len(batch.Records)))
					err = cmp.Or(sending.Err(), s.send(sending, p.encode(batch.Records)))
				}
			}
			return errors.Join(err, s.close())
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	t.settle(ctx, t.duration)
	t.note(figure{p.name, "trickle: CPU-s a million lines", (t.in.cluster.CPU() - cpu).Seconds() / float64(lines.Load()) * 1e6, goal{}})
	return t.expectLines(ctx, lines.Load())
}

func (t *trial) expectLines(ctx context.Context, want int64) error {
	q := oracle.Question{Count: true, From: t.plan.Epoch.AddDate(-10, 0, 0).UnixNano(), To: time.Now().AddDate(2, 0, 0).UnixNano(), Timeout: time.Minute}
	if a := t.in.store.Ask(ctx, q, 0); a.Status != oracle.Complete || a.Lines != want {
		return fmt.Errorf("%d lines were sent, and a count that was %s found %d %s", want, a.Status, a.Lines, a.Detail)
	}
	return nil
}
