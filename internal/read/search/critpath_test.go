package search

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/admit"
	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// delays has a time for each part that it names. On the fake clock nothing else takes any.
type delays map[string]time.Duration

func microseconds(ms float64) time.Duration {
	return time.Duration(math.Round(ms*1000)) * time.Microsecond
}

// partsOf also checks that the parts add up to a total.
func partsOf(t *testing.T, parts []api.PathPart, totalMS float64) delays {
	t.Helper()
	got, sum := delays{}, time.Duration(0)
	for _, part := range parts {
		got[part.Name] = microseconds(part.MS)
		sum += got[part.Name]
	}
	if sum != microseconds(totalMS) {
		t.Errorf("the parts %v add up to %v, and not to %v ms", got, sum, totalMS)
	}
	return got
}

func pathOf(t *testing.T, s api.Summary) delays {
	t.Helper()
	for _, round := range s.Stats.Path.Rounds {
		partsOf(t, round.Parts, round.MS)
	}
	return partsOf(t, s.Stats.Path.Parts, s.Stats.ElapsedMS)
}

// planted puts delays in the way of a call. It is the call's Asker and Sink, and the nodes' Job.
type planted struct {
	delays
	answered []line.ShardID
	reply    bytes.Buffer
}

func (p *planted) Request(line.ShardID) msg.Request {
	time.Sleep(p.delays["sending"])
	return &msg.ListFields{}
}

func (p *planted) Reply(shard line.ShardID, _ msg.Reply) error {
	time.Sleep(p.delays["merging"])
	p.answered = append(p.answered, shard)
	return nil
}

func (*planted) Excluded(line.ShardID) {}
func (*planted) Begin(Head)            {}
func (*planted) Close()                {}

func (p *planted) Send(part []byte, last bool) error {
	if !last {
		time.Sleep(p.delays["writing"])
	}
	p.reply.Write(part)
	return nil
}

func (p *planted) Step() (msg.Reply, error) {
	time.Sleep(p.delays["work"])
	return new(msg.Lines), nil
}

// plantedLinks delays what reaches a node, and what its relay passes on.
type plantedLinks struct {
	wire.Handler
	delays
}

func (p plantedLinks) Handle(c *wire.Conn, id uint64, m msg.Message) {
	if _, relayed := m.(*msg.Relayed); relayed {
		time.Sleep(p.delays["network"])
		p.Handler.Handle(c, id, m)
		time.Sleep(p.delays["relay_in"])
		return
	}
	if _, request := m.(msg.Request); request {
		time.Sleep(p.delays["relay_in"] + p.delays["relay_network"]) // A fake connection does not wait for its flush.
	}
	p.Handler.Handle(c, id, m)
}

// config describes 12 shards, in sectors of 12 nodes.
func (p *planted) config() rigConfig {
	return rigConfig{
		shards: 12, perMachine: 4, config: Config{Tree: fanout.Tree{SectorSize: 12}},
		stall: serve.Stall{Probability: 1, For: p.delays["queue"]},
		wrap:  func(h wire.Handler) wire.Handler { return plantedLinks{h, p.delays} },
		jobs:  func(msg.Request, *store.Snapshot, replica.LogMapping, query.Pause) serve.Job { return p },
	}
}

// run asks some shards in each round, and waits for the first of them alone.
func (p *planted) run(t *testing.T, r *rig, rounds ...[]line.ShardID) api.Summary {
	t.Helper()
	request := Request{Name: "search", Form: url.Values{"trace": {"true"}}, Budget: scatter.Budget{Arrival: fanout.Now()}}
	time.Sleep(p.delays["request"])
	if d := p.delays["admission"]; d > 0 {
		other, err := r.service.admission.enter(t.Context(), admit.Request{Shards: 1, LeastBytes: DefaultMemoryBytes, Arrival: fanout.Now(), Patience: time.Second})
		if err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(d, other.leave)
	}
	refusal := r.service.Run(t.Context(), request, p, func(c *Call) error {
		if err := c.Admit(1, false); err != nil {
			return err
		}
		c.Fanout.Use(p)
		for _, shards := range rounds {
			p.answered = nil
			c.Fanout.Ask(shards...)
			for !slices.Contains(p.answered, shards[0]) {
				if err := c.Wait(c.Budget.Deadline()); err != nil {
					return err
				}
			}
		}
		if err := c.Flush(); err != nil {
			return err
		}
		return c.Finish(new(c.Fanout.Summary(0, func(line.ShardID) string { return "" })))
	})
	if refusal != nil {
		t.Fatal(refusal.Err)
	}
	_, summary := r.parse(p.reply.Bytes())
	if took := fanout.Now() - request.Budget.Arrival; took != microseconds(summary.Stats.ElapsedMS) {
		t.Errorf("the call took %v, and its summary says %v ms", took, summary.Stats.ElapsedMS)
	}
	return summary
}

func delayBarriers(r *rig, delay func(line.ShardID) time.Duration) {
	r.setBarrier(func(_ int, shard line.ShardID, pass func(replica.Verdict)) {
		time.AfterFunc(delay(shard), func() { pass(replica.Verdict{}) })
	})
}

func TestADelayShowsWhereItWasPlanted(t *testing.T) {
	all, cases := delays{}, map[string]delays{}
	for i, place := range strings.Fields("request admission sending network relay_in relay_network barrier queue work merging writing") {
		all[place] = time.Duration(101+10*i) * time.Microsecond
		cases[place] = delays{place: all[place]}
	}
	cases["relay_in"]["relay_network"] = time.Microsecond // or the reply would race the flush
	cases["everywhere"] = all
	for name, want := range cases {
		t.Run(name, func(t *testing.T) {
			p := &planted{delays: want}
			onFakeClock(t, p.config(), func(t *testing.T, r *rig) {
				delayBarriers(r, func(line.ShardID) time.Duration { return want["barrier"] })
				if diff := cmp.Diff(want, pathOf(t, p.run(t, r, []line.ShardID{5}))); diff != "" {
					t.Error(diff)
				}
			})
		})
	}
}

func TestALaterRoundIsOnePartAndIsDividedApart(t *testing.T) {
	round := delays{"network": 300 * time.Microsecond, "work": 500 * time.Microsecond}
	p := &planted{delays: round}
	onFakeClock(t, p.config(), func(t *testing.T, r *rig) {
		s := p.run(t, r, []line.ShardID{5}, []line.ShardID{7}, []line.ShardID{5})
		want := maps.Clone(round)
		want["later_rounds"] = 1600 * time.Microsecond
		if diff := cmp.Diff(want, pathOf(t, s)); diff != "" {
			t.Error(diff)
		}
		rounds := s.Stats.Path.Rounds
		if len(rounds) != 3 || rounds[0].Reason != "" || rounds[1].Reason != "next_step" || rounds[1].Shard != 7 || rounds[1].Relay == "" {
			t.Fatalf("%+v", rounds)
		}
		if diff := cmp.Diff(round, partsOf(t, rounds[1].Parts, rounds[1].MS)); diff != "" {
			t.Error(diff)
		}
	})
}

func TestAReplyThatWaitsForCompanyShowsIt(t *testing.T) {
	const quick = 200 * time.Microsecond
	every := make([]line.ShardID, 36)
	for i := range every {
		every[i] = line.ShardID(i)
	}
	for _, c := range []struct {
		name       string
		sectorSize int
		asked      []line.ShardID
		want       delays
	}{
		{"in a relay", 12, []line.ShardID{0, 3}, delays{"barrier": quick, "relay_held": time.Millisecond}},
		{"in the gateway", 1, every, delays{"barrier": quick, "wakeup": time.Millisecond - quick}},
	} {
		t.Run(c.name, func(t *testing.T) {
			p := new(planted)
			config := p.config()
			config.shards, config.config.Tree.SectorSize = len(every), c.sectorSize
			onFakeClock(t, config, func(t *testing.T, r *rig) {
				r.setBarrier(func(_ int, shard line.ShardID, pass func(replica.Verdict)) {
					if shard == 0 {
						time.AfterFunc(quick, func() { pass(replica.Verdict{}) })
					}
				})
				if diff := cmp.Diff(c.want, pathOf(t, p.run(t, r, c.asked))); diff != "" {
					t.Error(diff)
				}
			})
		})
	}
}

func TestThePathGoesThroughTheLastShardToAnswer(t *testing.T) {
	onFakeClock(t, rigConfig{shards: 6}, func(t *testing.T, r *rig) {
		r.fill(5, "a line")
		delayBarriers(r, func(shard line.ShardID) time.Duration { return time.Duration(100+(shard+2)%6*10) * time.Microsecond })
		s := r.count("trace", true).Summary
		if diff := cmp.Diff(delays{"barrier": 150 * time.Microsecond}, pathOf(t, s)); diff != "" || s.Stats.Path.Rounds[0].Shard != 3 {
			t.Errorf("%+v: %s", s.Stats.Path, diff)
		}
		if r.count().Summary.Stats.Path != nil {
			t.Error("a path came without trace=true")
		}
	})
}

func TestTheWaitForAHedgeOrForNobodyIsOnThePath(t *testing.T) {
	const barrier = 100 * time.Microsecond
	onFakeClock(t, rigConfig{shards: 6}, func(t *testing.T, r *rig) {
		r.fill(5, "a line")
		var swallow atomic.Int64
		r.setBarrier(func(_ int, shard line.ShardID, pass func(replica.Verdict)) {
			if shard != 2 || swallow.Add(-1) < 0 {
				time.AfterFunc(barrier, func() { pass(replica.Verdict{}) })
			}
		})
		swallow.Store(1)
		s := r.count("trace", true).Summary
		won := s.Stats.Shards[2].Attempts[0]
		if diff := cmp.Diff(delays{"hedge": microseconds(won.StartMS), "barrier": barrier}, pathOf(t, s)); diff != "" || s.Stats.Path.Rounds[0].Node != won.Node {
			t.Errorf("%+v: %s", s.Stats.Path, diff)
		}

		swallow.Store(math.MaxInt64)
		s = r.count("trace", true, "timeout", "2s").Summary
		if diff := cmp.Diff(delays{"barrier": barrier, "unanswered": microseconds(s.Stats.ElapsedMS) - barrier}, pathOf(t, s)); diff != "" || s.Status != api.Partial {
			t.Errorf("%s: %s", s.Status, diff)
		}
	})
}

func TestLaterRoundsSayWhyTheyWereNeeded(t *testing.T) {
	for _, c := range []struct {
		reason, endpoint string
		lines, lineBytes int
		params           []any
	}{
		{"lines", "search", 600, 10, []any{"newest", 500}},
		{"bytes", "search", 20, 30_000, []any{"newest", 10}},
		{"values", "count", 9000, 10, []any{"by", "v"}},
		{"hints", "search", 5, 10, []any{"q", "nosuchfield:x"}},
		{"next_step", "search", 5, 10, []any{"q", "v:in(* | fields v)"}},
	} {
		t.Run(c.reason, func(t *testing.T) {
			config := rigConfig{shards: 6, wrap: func(h wire.Handler) wire.Handler {
				return plantedLinks{h, delays{"relay_network": 10 * time.Microsecond}}
			}}
			onFakeClock(t, config, func(t *testing.T, r *rig) {
				records := make([]line.Record, c.lines)
				for i := range records {
					value := line.Field{Name: "v", Value: fmt.Sprintf("%0200d", i)}
					records[i] = line.Record{Time: at(i), Message: strings.Repeat("x", c.lineBytes), Fields: []line.Field{value}}
				}
				for chunk := range slices.Chunk(records, 1000) {
					r.save(chunk, 4, 4)
				}
				_, body := r.get(c.endpoint, append(c.params, "trace", true)...)
				var reply struct{ Summary api.Summary }
				if err := json.Unmarshal(body[bytes.LastIndexByte(body[:len(body)-1], '\n')+1:], &reply); err != nil || reply.Summary.Stats.Path == nil {
					t.Fatalf("%.300s: %v", body, err)
				}
				rounds := reply.Summary.Stats.Path.Rounds
				if pathOf(t, reply.Summary)["later_rounds"] == 0 || rounds[1].Reason != c.reason {
					t.Errorf("%+v", rounds)
				}
			})
		})
	}
}

func TestTheMetricsAndTheLogHaveThePath(t *testing.T) {
	p := &planted{delays: delays{"work": 700 * time.Microsecond}}
	var log bytes.Buffer
	registry, config := prometheus.NewRegistry(), p.config()
	config.config.Metrics, config.config.SlowAfter = registry, time.Millisecond
	config.config.Log = slog.New(slog.NewJSONHandler(&log, &slog.HandlerOptions{Level: slog.LevelWarn}))
	onFakeClock(t, config, func(t *testing.T, r *rig) { p.run(t, r, []line.ShardID{5}, []line.ShardID{5}) })
	for _, want := range []string{`"path":{"work_ms":0.7,"later_rounds_ms":0.7,"rounds":["0.7 ms: shard 5 on n`, `, for next_step"]}`} {
		if !strings.Contains(log.String(), want) {
			t.Errorf("the log lacks %s: %s", want, &log)
		}
	}
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	got := delays{}
	for _, family := range families {
		for _, m := range family.GetMetric() {
			name := strings.TrimPrefix(family.GetName(), "shardlight_search_")
			if sum := m.GetHistogram().GetSampleSum(); sum > 0 {
				got[name+" "+m.GetLabel()[0].GetValue()] = microseconds(1000 * sum)
			}
		}
	}
	work := p.delays["work"]
	want := delays{"seconds search": 2 * work, "path_seconds work": work, "path_seconds later_rounds": work, "later_round_seconds next_step": work}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
}

// BenchmarkReportingAPath is the cost of one summary's path in a trace, and of a call's path in the metrics.
func BenchmarkReportingAPath(b *testing.B) {
	r := critpath.New(0)
	for now := time.Duration(0); now < 2*time.Second; now += time.Second {
		origin := r.Begin(now + 1234)
		r.Sent(origin, now+12345)
		r.Waited(critpath.Unanswered, now+12345, now+time.Second)
		r.Took(&critpath.Answer{
			Origin: origin, Node: "node-17", Relay: "node-4", Asked: now + 1234, Arrived: now + 123456789,
			NodeTimes:  msg.NodeTimes{Barrier: 1234567, Queue: 12345, Work: 2345678, CPU: 2123456},
			RelayTimes: msg.RelayTimes{In: 12345, RoundTrip: 12345678, Held: 123456},
		}, 0, now+time.Second)
	}
	b.Run("trace", func(b *testing.B) {
		var out output
		for b.Loop() {
			if _, err := out.encode(r.Report()); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("metrics", func(b *testing.B) {
		m := newMetrics(nil, new(Service))
		for b.Loop() {
			m.observePath(r)
		}
	})
}
