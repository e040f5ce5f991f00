package intake_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

const sampleSecond = 1799143200 * int64(time.Second)

// preciseLines are equal but for their times, which a real clock gave. Each comes twice.
func preciseLines(seed uint64, pairs int) (records []line.Record) {
	random, at := rand.New(rand.NewPCG(seed, 0)), sampleSecond
	for range pairs {
		at += 1 + random.Int64N(int64(50*time.Millisecond))
		records = append(records, line.Record{Time: at, Message: "m"}, line.Record{Time: at, Message: "m"})
	}
	return records
}

// paddedLines are dated to the second, with tie-breakers.
func paddedLines(lines int, step time.Duration) (records []line.Record) {
	for i := range int64(lines) {
		records = append(records, line.Record{Time: sampleSecond + i*int64(step), Message: "m"})
	}
	return records
}

var textLines = intaketest.Protocol{Name: "text", Path: ingestPath, ContentType: "text/plain", Encode: func(records []line.Record) (b []byte) {
	for _, r := range records {
		b = fmt.Appendf(b, "%s INFO %s\n", time.Unix(0, r.Time).UTC().Format(time.RFC3339Nano), r.Message)
	}
	return b
}}

// Each request goes to a gateway that has heard of no other, as after a lost reply or a kill.
func TestOnlyAPreciseRequestFromTheSameSenderIsARetry(t *testing.T) {
	type request struct {
		protocol, body               int
		token, secret, tenant, query string
		deletes                      int
	}
	protocols := append(slices.Clone(intaketest.Protocols), textLines)
	const precise = 2
	bodies := [][]line.Record{preciseLines(1, 20), preciseLines(2, 20), sample, paddedLines(40, 0), paddedLines(40, 1), paddedLines(40, time.Millisecond)}
	rapid.Check(t, func(rt *rapid.T) {
		store, layout := new(intaketest.Store), new(shardmap.Map)
		saved, want := map[request]bool{}, 0
		r := request{protocol: rapid.IntRange(0, len(protocols)-1).Draw(rt, "protocol")}
		for range 12 {
			either := func(text string) string {
				return rapid.SampledFrom([]string{"", text + "a", text + "b"}).Draw(rt, text)
			}
			switch rapid.IntRange(0, 7).Draw(rt, "change") {
			case 1:
				r.body = rapid.IntRange(0, len(bodies)-1).Draw(rt, "body")
			case 2:
				r.token = either("name ")
			case 3:
				r.secret = either("Bearer ")
			case 4:
				r.tenant = either("team-")
			case 5:
				r.query = rapid.SampledFrom([]string{"", "?zone=UTC", "?sent_at=2027-01-05T10:00:00Z"}).Draw(rt, "query")
			case 6:
				r.deletes++
				layout.Deletions = append(layout.Deletions, shardmap.Deletion{At: int64(r.deletes)})
			}
			g := &gateway{t: t, store: store, service: intake.New(intake.Config{
				Writer: store, Token: func(string) string { return r.token }, Map: func() *shardmap.Map { return layout },
			})}
			p := protocols[r.protocol]
			if r.body >= precise || !saved[r] {
				want += len(bodies[r.body])
			}
			saved[r] = true
			w := g.post(p.Path+r.query, string(p.Encode(bodies[r.body])), "Content-Type", p.ContentType, "Authorization", r.secret, "X-Scope-OrgID", r.tenant)
			if got := len(store.Records()); w.Code/100 != 2 || got != want {
				rt.Fatalf("%s, %+v: got %d, and %d lines are stored, want %d", p.Name, r, w.Code, got, want)
			}
		}
	})
}

func TestAPreciseRequestOutlivesTheGatewayThatRefusedIt(t *testing.T) {
	f := newFleet(t)
	first, second := f.start(), f.start()
	// The trace has no time of its own.
	body := string(textLines.Encode(preciseLines(1, 20))) + "\tat pay\n"
	first.refuseAt(ingestPath, body, true, ingest.ErrBusy)
	f.kill(first)
	second.expect(second.post(ingestPath, body), http.StatusOK, "", 41)
}

func TestEqualChunksOfAPreciseRequestAreAllKept(t *testing.T) {
	g := newGateway(t)
	const repeats = 100
	body := strings.Repeat(string(textLines.Encode(preciseLines(1, 20))), repeats) + strings.Repeat("a\n", 60_000)
	for range 2 {
		g.expect(g.post(ingestPath, body), http.StatusOK, "", 40*repeats+60_000)
	}
}

func TestATieBetweenPreciseRequestsKeepsTheirOrder(t *testing.T) {
	g, all := newGateway(t), preciseLines(1, 200)[1:]
	var want []string
	for i := range all {
		all[i].Message = fmt.Sprint(i)
		want = append(want, all[i].Message)
	}
	for records := range slices.Chunk(all, 40) {
		g.post(ingestPath, string(intaketest.Protocols[0].Encode(records)))
	}
	if got := g.store.Messages(); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestAPreciseRequestWaitsForTheListOfDeletes(t *testing.T) {
	g := newGateway(t)
	g.service = intake.New(intake.Config{Writer: g.store, Map: func() *shardmap.Map { return nil }, Now: func(context.Context) (int64, error) { return sampleSecond, nil }})
	g.expect(g.post(ingestPath, string(textLines.Encode(preciseLines(1, 20)))), http.StatusServiceUnavailable, "", 0)
}

// The store here takes what a real writer would hold until the fence opens.
func TestAPreciseRequestKeepsItsKeyAtAFenceThatStaysShut(t *testing.T) {
	g, layout := newGateway(t), &shardmap.Map{Shards: make([]shardmap.Shard, 2)}
	g.service = intake.New(intake.Config{Writer: g.store, Map: func() *shardmap.Map { return layout }})
	layout.BeginGrowth(make([]shardmap.Shard, 1))
	layout.SearchNewShards()
	records := preciseLines(1, 40)
	layout.FenceOldShards(records[40].Time)
	earlier, later := string(textLines.Encode(records[:40])), string(textLines.Encode(records[40:]))
	g.expect(g.post(ingestPath, earlier), http.StatusOK, "", 40)
	g.expect(g.post(ingestPath, earlier), http.StatusOK, "", 40)
	g.expect(g.post(ingestPath, later), http.StatusOK, "", 80)
	g.expect(g.post(ingestPath, later), http.StatusOK, "", 80)
	layout.OpenNewShards(nil)
	g.expect(g.post(ingestPath, later), http.StatusOK, "", 80)
}

func TestAPreciseRequestKeepsItsKeyAtAFenceThatOpens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		records := preciseLines(1, 40)[:40]
		time.Sleep(time.Until(time.Unix(0, records[0].Time))) // Text that is dated decades ahead would not keep its times.
		newFenced := func() *shardmap.Map {
			layout := &shardmap.Map{Shards: make([]shardmap.Shard, 2)}
			layout.BeginGrowth(make([]shardmap.Shard, 1))
			layout.SearchNewShards()
			layout.FenceOldShards(records[0].Time)
			return layout
		}
		g, fenced, open, opensAt := newGateway(t), newFenced(), newFenced(), time.Now().Add(time.Second)
		open.OpenNewShards(nil)
		g.service = intake.New(intake.Config{Writer: g.store, Map: func() *shardmap.Map {
			if time.Now().Before(opensAt) {
				return fenced
			}
			return open
		}})
		body := string(textLines.Encode(records))
		g.expect(g.post(ingestPath, body), http.StatusOK, "", 40)
		time.Sleep(time.Second)
		g.expect(g.post(ingestPath, body), http.StatusOK, "", 40)
	})
}

// With coarse times, a retry and a second event are the same bytes at the same moments.
func TestACoarseRetryThatNoGatewayKnowsOfIsStoredTwice(t *testing.T) {
	f := newFleet(t)
	first, second := f.start(), f.start()
	first.refuseAt(ingestPath, timed, true, ingest.ErrBusy)
	f.kill(first)
	second.expect(second.post(ingestPath, timed), http.StatusOK, "", 2)
	second.expect(second.post(ingestPath, timed), http.StatusOK, "", 3) // as after a lost reply
}
