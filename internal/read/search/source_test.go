package search

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

func (r *rig) postRound(body []byte) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	ask := func(*Call, msg.ListFields) Names { return emptyNames{} }
	r.service.Source(ask).ServeHTTP(w, httptest.NewRequest(http.MethodPost, msg.SourcePath, bytes.NewReader(body)))
	return w
}

// emptyNames stands in for package explore's.
type emptyNames struct{}

func (emptyNames) Request(line.ShardID) msg.Request    { return new(msg.Count) }
func (emptyNames) Reply(line.ShardID, msg.Reply) error { return nil }
func (emptyNames) Excluded(line.ShardID)               {}
func (emptyNames) Result() (*msg.FieldNames, func(line.ShardID) string) {
	return new(msg.FieldNames), func(line.ShardID) string { return "" }
}

func roundOf(request msg.Request) *msg.SourceRequest {
	return &msg.SourceRequest{Name: "us", AllDatasets: true, Budget: 10 * time.Minute, Request: request}
}

func (r *rig) round(request *msg.SourceRequest) *msg.SourceReply {
	r.t.Helper()
	w := r.postRound(request.Encode())
	reply, err := msg.DecodeSourceReply(w.Body.Bytes())
	if err != nil || w.Code != http.StatusOK {
		r.t.Fatalf("%d %.300q: %v", w.Code, w.Body, err)
	}
	return reply
}

func encodedPlan(t fatal, q string) query.Encoded {
	plan, err := syntax.MustParse(q).Encode()
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func scanOfAll(plan query.Encoded) *msg.Scan {
	return &msg.Scan{Plan: plan, Start: line.FirstKey(at(0)), End: line.FirstKey(at(1e9)), Lines: 10_000, Bytes: 1 << 20}
}

func linesIn(t fatal, data []byte) (lines []api.Line) {
	for len(data) > 0 {
		body := data[line.KeySize+4:][:binary.BigEndian.Uint32(data[line.KeySize:])]
		var l api.Line
		if err := json.Unmarshal(body, &l); err != nil {
			t.Fatal(err)
		}
		lines, data = append(lines, l), data[line.KeySize+4+len(body):]
	}
	return lines
}

// fillUsers saves batches of lines with uneven users. Some batches are diverted, and some of those are at home too.
func (r *rig) fillUsers(random *rand.Rand, batches, users int) {
	for range batches {
		records := make([]line.Record, 1+random.IntN(200))
		for i := range records {
			user := fmt.Sprint("u", random.IntN(1+random.IntN(users)))
			records[i] = line.Record{Time: at(random.IntN(5000)), Message: "paid " + strings.Repeat("x", random.IntN(300)), Fields: []line.Field{{Name: "user", Value: user}}[:min(random.IntN(20), 1)]}
		}
		home, other := random.IntN(len(r.stores)), random.IntN(len(r.stores))
		r.save(records, home, slices.Compact([][]int{{home}, {home}, {other}, {home, other}}[random.IntN(4)])...)
	}
}

func (r *rig) linesByUser() map[string]uint64 {
	counts := map[string]uint64{}
	for _, l := range r.lines {
		if user, ok := query.ValueOf(&l.Record, "user"); ok {
			counts[user]++
		}
	}
	return counts
}

func TestAClusterGivesEachLineOnceUnderAnyCredit(t *testing.T) {
	seed := rand.Uint64()
	random, r := rand.New(rand.NewPCG(seed, 0)), newRig(t, rigConfig{shards: 5})
	r.fillUsers(random, 20, 50)
	for _, descending := range []bool{false, true} {
		scan, want := scanOfAll(encodedPlan(t, "paid")), r.allIDs()
		if scan.Descending = descending; descending {
			scan.Start, scan.End = scan.End, scan.Start
			slices.Reverse(want)
		}
		var got []api.Line
		for done := false; !done; {
			scan.Lines, scan.Bytes = 1+random.IntN(300), 1<<random.IntN(18)
			reply := r.round(roundOf(scan))
			frame := reply.Reply.(*msg.Lines)
			lines := linesIn(t, frame.Data)
			stalled := len(lines) == 0 && !frame.Done
			if len(reply.Missing) > 0 || len(lines) > scan.Lines || len(frame.Data) > scan.Bytes && (!scan.Overdraw || len(lines) > 1) || stalled && (scan.Overdraw || frame.NextBytes <= scan.Bytes) {
				t.Fatalf("seed %d: %+v got %d lines in %d bytes, and lacks %v", seed, scan, len(lines), len(frame.Data), reply.Missing)
			}
			got, done, scan.Start, scan.Overdraw = append(got, lines...), frame.Done, frame.Watermark, stalled
		}
		if !slices.Equal(gotIDs(got), want) || got[0].Cluster != "us" {
			t.Errorf("seed %d: got %d lines from %q, want %d", seed, len(got), got[0].Cluster, len(want))
		}
	}
}

func rowsOf(t fatal, table msg.Table) map[string]uint64 {
	rows := map[string]uint64{}
	err := table.Rows(new([]msg.Cell), func(value []byte, present bool, cells []msg.Cell) {
		for i := 0; present && i < len(cells); i++ {
			rows[string(value)] += cells[i].Count
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	return rows
}

func TestAClustersCountsAreExactOrSayHowShortTheyAre(t *testing.T) {
	seed := rand.Uint64()
	random, r := rand.New(rand.NewPCG(seed, 0)), newRig(t, rigConfig{shards: 4})
	r.fillUsers(random, 30, 2000)
	want := r.linesByUser()
	for i := range 24 {
		count := &msg.Count{From: at(0), To: at(1e9), By: "user", Step: int64(i%2) * int64(time.Second), Bytes: 1 << (i / 2 * 2)}
		if i%3 == 0 {
			count.Only = []string{"u0", "u7", "nobody"}
		}
		reply := r.round(roundOf(count)).Reply.(*msg.Counts)
		got := rowsOf(t, reply.Table)
		for user, lines := range want {
			listed, wanted := got[user] > 0, count.Only == nil || slices.Contains(count.Only, user)
			if listed && (got[user] != lines || !wanted) || !listed && wanted && lines > reply.MaxUndercount {
				t.Fatalf("seed %d: %+v gives %s %d of its %d lines, short by %d at most", seed, count, user, got[user], lines, reply.MaxUndercount)
			}
		}
		if reply.Total != uint64(len(r.lines)) || len(reply.Diverted) > 0 || count.Only == nil && len(got) > 1 && len(reply.Table) > count.Bytes {
			t.Fatalf("seed %d: %+v gives %d of %d lines, in %d bytes", seed, count, reply.Total, len(r.lines), len(reply.Table))
		}
		if reply.MaxUndercount > 0 {
			count.Bytes = reply.NeedBytes
			if all := r.round(roundOf(count)).Reply.(*msg.Counts); all.MaxUndercount > 0 || !maps.Equal(rowsOf(t, all.Table), want) {
				t.Fatalf("seed %d: the %d bytes that were said to be needed are too few", seed, count.Bytes)
			}
		}
	}
}

func TestAClustersPagesHaveEachCellOnce(t *testing.T) {
	seed := rand.Uint64()
	random, r := rand.New(rand.NewPCG(seed, 0)), newRig(t, rigConfig{shards: 4, pagerBytes: 64 << 10})
	r.fillUsers(random, 30, 5000)
	const q = "user:* | stats count(), distinct(message) by user"
	plan, _ := agg.NewPlan(syntax.MustParse(q).Plan)
	count := &msg.Count{Plan: encodedPlan(t, q), Aggregate: msg.CountStates, From: at(0), To: at(1e9), Step: int64(time.Second)}
	got, page := map[string]uint64{}, &count.Page
	for page.From != agg.LastPlace {
		page.To, page.Bytes = agg.Place{Hash: min(page.From.Hash+1+random.Uint64N(agg.Hashes/2), agg.Hashes)}, 1<<random.IntN(18)
		reply := r.round(roundOf(count))
		counts := reply.Reply.(*msg.Counts)
		err := plan.EachCell(counts.States, func(cell agg.EncodedCell) error {
			user, _ := agg.FirstOfKey(cell.Key)
			got[user] += cell.Lines
			return nil
		})
		if err != nil || len(reply.Missing) > 0 || page.To.Before(counts.Next) || page.Later && !page.From.Before(counts.Next) {
			t.Fatalf("seed %d: %+v ends at %v, and lacks %v (%v)", seed, page, counts.Next, reply.Missing, err)
		}
		page.From, page.Later = counts.Next, true
	}
	if !maps.Equal(got, r.linesByUser()) {
		t.Errorf("seed %d: the pages have %d users of %d, or wrong counts", seed, len(got), len(r.linesByUser()))
	}
}

// everyKindOfRound has a request of each kind that may come from another cluster.
func everyKindOfRound(t fatal) map[string]msg.Request {
	count := func(q string, aggregate msg.Aggregate) *msg.Count {
		return &msg.Count{Plan: encodedPlan(t, q), Aggregate: aggregate, From: at(0), To: at(1e9), Bytes: 1 << 20, Page: msg.CellPage{To: agg.LastPlace, Bytes: 1 << 20}}
	}
	ranked, sorted := count("*", msg.CountStates), syntax.MustParse("* | sort by user").Lines()
	sorted.Ranking = &query.Ranking{Lines: 10, Bytes: 1 << 20}
	ranked.Plan, _ = sorted.Encode()
	return map[string]msg.Request{
		"scan": scanOfAll(""), "count": count("*", msg.CountLines), "states": count("* | stats max(ms) by user", msg.CountStates), "ranked": ranked,
		"templates": count("*", msg.CountTemplates), "several": &msg.Several{Parts: []msg.Request{count("*", msg.CountLines), scanOfAll("")}},
	}
}

func TestAClusterNamesTheShardThatItDidWithout(t *testing.T) {
	for how, barrier := range map[string]barrier{
		"silent": func(_ int, shard line.ShardID, pass func(replica.Verdict)) {
			if shard != 2 {
				pass(replica.Verdict{})
			}
		},
		"unproven": func(_ int, shard line.ShardID, pass func(replica.Verdict)) {
			pass(replica.Verdict{Refusal: map[line.ShardID]msg.Reason{2: msg.ReasonAlone}[shard]})
		},
	} {
		onFakeClock(t, rigConfig{shards: 4}, func(t *testing.T, r *rig) {
			r.fill(10, "paid")
			r.setBarrier(barrier)
			rounds := everyKindOfRound(t)
			delete(rounds, "templates") // Their cache has a timer, which no bubble may share.
			for kind, request := range rounds {
				round, began := roundOf(request), time.Now()
				round.Budget = time.Second
				reply := r.round(round)
				if len(reply.Missing) != 1 || reply.Missing[0].Shard != 2 || (len(reply.Silent) == 1) != (how == "silent") || time.Since(began) > round.Budget {
					t.Errorf("%s, with a shard %s: after %v it lacks %+v, and %v are silent", kind, how, time.Since(began), reply.Missing, reply.Silent)
				}
			}
		})
	}
}

// noRecounts is a node that never answers a count by itself.
type noRecounts struct{ wire.Handler }

func (h noRecounts) Handle(c *wire.Conn, id uint64, m msg.Message) {
	if _, counts := m.(*msg.Count); !counts {
		h.Handler.Handle(c, id, m)
	}
}

func TestAClustersLinesDoNotWaitLongForItsCounts(t *testing.T) {
	onFakeClock(t, rigConfig{shards: 2, wrap: func(h wire.Handler) wire.Handler { return noRecounts{h} }}, func(t *testing.T, r *rig) {
		records := make([]line.Record, 1500)
		for i := range records {
			records[i] = line.Record{Time: at(i), Message: "paid", Fields: fieldsOf("user", fmt.Sprintf("%01000d", i))}
		}
		r.save(records, 0, 0)
		scan, all := scanOfAll(""), msg.Count{From: at(0), To: at(1e9), Bytes: 1 << 20}
		byUser := all
		scan.Lines, byUser.By = 5, "user"
		began := time.Now()
		reply := r.round(roundOf(&msg.Several{Parts: []msg.Request{&byUser, &all, scan}}))
		parts := reply.Reply.(*msg.SeveralReplies).Parts
		_, putOff := parts[0].(*msg.ReadRefused)
		if total := parts[1].(*msg.Counts).Total; !putOff || total != 1500 || len(linesIn(t, parts[2].(*msg.Lines).Data)) != 5 || len(reply.Missing) > 0 || time.Since(began) > 2*partPatience {
			t.Errorf("after %v the values are a %T, the total is %d, and it lacks %v", time.Since(began), parts[0], total, reply.Missing)
		}
	})
}

func TestAClusterDoesNotAskASilentShardAgain(t *testing.T) {
	r := newRig(t, rigConfig{shards: 4})
	r.fill(10, "paid")
	r.setBarrier(func(_ int, shard line.ShardID, pass func(replica.Verdict)) {
		if shard == 2 {
			t.Error("the shard was asked")
		}
		pass(replica.Verdict{})
	})
	for kind, request := range everyKindOfRound(t) {
		round := roundOf(request)
		round.Without = []line.ShardID{2, 99}
		if reply := r.round(round); len(reply.Missing) != 1 || reply.Missing[0].Shard != 2 {
			t.Errorf("%s lacks %+v", kind, reply.Missing)
		}
	}
}

func TestAClusterReadsOnlyWhatBothSidesAllow(t *testing.T) {
	access := settings.Access{Read: []string{line.DefaultDataset, "gone"}}
	r := newRig(t, rigConfig{shards: 2, config: Config{Access: func(context.Context) settings.Access { return access }}})
	r.fill(5, "paid")
	for _, c := range []struct {
		datasets      line.DatasetList
		named         bool
		status, lines int
	}{{"default,payments", false, 200, 10}, {"default,payments", true, 403, 0}, {"payments", false, 200, 0}, {"gone", true, 200, 0}, {"", false, 200, 0}} {
		round := roundOf(scanOfAll(""))
		round.AllDatasets, round.Datasets, round.NamesDatasets = false, c.datasets, c.named
		if status := r.postRound(round.Encode()).Code; status != c.status {
			t.Errorf("%+v: got %d", c, status)
		} else if status == http.StatusOK {
			if frame := r.round(round).Reply.(*msg.Lines); len(linesIn(t, frame.Data)) != c.lines || !frame.Done {
				t.Errorf("%+v: got %d lines", c, len(linesIn(t, frame.Data)))
			}
		}
	}
}

func TestAClusterRefusesWhatNoGatewaySends(t *testing.T) {
	r := newRig(t, rigConfig{shards: 2})
	r.fill(5, "paid")
	all := msg.CellPage{To: agg.LastPlace}
	leading, ceilings := all, all
	leading.Leading.Groups, ceilings.Ceilings = 3, true
	misnamed := roundOf(scanOfAll(""))
	misnamed.Name = `u"s`
	bodies := [][]byte{nil, []byte("q=error"), misnamed.Encode(), make([]byte, msg.MaxSourceBytes+1)}
	for _, request := range []msg.Request{
		&msg.Tail{}, &msg.Several{}, &msg.Scan{}, scanOfAll("no plan"), &msg.ListFields{},
		&msg.Several{Parts: []msg.Request{scanOfAll(""), &msg.Count{}}}, &msg.Several{Parts: slices.Repeat([]msg.Request{&msg.Count{}}, 1000)},
		&msg.Count{Step: -1}, &msg.Count{From: 2, To: 1}, &msg.Count{Aggregate: 99}, &msg.Count{Omit: make([]line.BatchRef, 1)},
		&msg.Count{From: math.MinInt64, Compare: 1}, &msg.Count{Aggregate: msg.CountSamples, Samples: 2}, &msg.Count{Aggregate: msg.CountTemplates, To: 1000, Step: 1},
		&msg.Count{Only: make([]string, 1<<18)}, &msg.Count{Aggregate: msg.CountStates}, &msg.Count{Aggregate: msg.CountStates, Page: leading}, &msg.Count{Aggregate: msg.CountStates, Page: ceilings},
	} {
		bodies = append(bodies, roundOf(request).Encode())
	}
	for _, body := range bodies {
		if w := r.postRound(body); w.Code != http.StatusBadRequest {
			t.Errorf("%.100q got %d %.200q", body, w.Code, w.Body)
		}
	}
	if held := r.service.Load().MemoryBytes; held != 0 {
		t.Errorf("%d bytes are still held", held)
	}
}

func FuzzSource(f *testing.F) {
	r := newRig(f, rigConfig{shards: 2})
	r.fillUsers(rand.New(rand.NewPCG(1, 2)), 4, 50)
	for _, request := range everyKindOfRound(f) {
		round := roundOf(request)
		round.Budget = time.Second
		f.Add(round.Encode())
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if request, err := msg.DecodeSourceRequest(body); err == nil {
			request.Budget = min(request.Budget, 200*time.Millisecond) // Nodes that refuse are asked again until then.
			body = request.Encode()
		}
		w := r.postRound(body)
		if _, err := msg.DecodeSourceReply(w.Body.Bytes()); (err == nil) != (w.Code == http.StatusOK) || r.service.Load().MemoryBytes != 0 {
			t.Fatalf("got %d %.200q (%v), with %d bytes still held", w.Code, w.Body, err, r.service.Load().MemoryBytes)
		}
	})
}

func TestALargeRequestOfAClusterWaitsInThePool(t *testing.T) {
	const pool = 64 << 20
	r := newRig(t, rigConfig{shards: 1, config: Config{MemoryBytes: pool}})
	large := roundOf(&msg.Tail{Plan: encodedPlan(t, "*")})
	large.Cursor = strings.Repeat("a", msg.MaxSourceBytes/2)
	body := large.Encode()
	// Each request sends the next from where it would ask for admission, so all of them wait at once.
	var post func() int
	waiting, refusal := 0, 0
	handler := r.service.SourceTail(func(*Call, query.Encoded) error {
		if waiting++; waiting*len(body) <= pool {
			refusal = max(post(), refusal)
		}
		return nil
	})
	post = func() int {
		w := httptest.NewRecorder()
		handler.ServeHTTP(w, httptest.NewRequest(http.MethodPost, msg.SourceTailPath, bytes.NewReader(body)))
		return w.Code
	}
	if post(); waiting < 2 || refusal != http.StatusTooManyRequests {
		t.Errorf("%d requests of %d MiB wait beside a pool of %d MiB, and the next gets %d", waiting, len(body)>>20, pool>>20, refusal)
	}
	if held := r.service.Load().MemoryBytes; held != 0 {
		t.Errorf("%d bytes are still held", held)
	}
}
