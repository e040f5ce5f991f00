package serve

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	gocmp "github.com/google/go-cmp/cmp"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// valuesRig is a server with one replica, whose line number n has the time n.
type valuesRig struct {
	*Server
	t       *testing.T
	store   *store.Store
	conn    wire.FakeConn
	replies chan []msg.Reply
	rng     *rand.Rand
	lines   int64
	search  uint64
}

func newValuesRig(t *testing.T, cacheBytes int) *valuesRig {
	host := store.NewShared(store.SharedConfig{FS: vfs.NewMem(), Manual: true, SealLines: 3000, CacheBytes: cacheBytes})
	t.Cleanup(host.Close)
	r := &valuesRig{t: t, store: must(host.Open("/shard", nil)), replies: make(chan []msg.Reply, 1), rng: rand.New(rand.NewPCG(1, 2))}
	t.Cleanup(func() { r.store.Close() })
	r.Server = New(Config{Replicas: r})
	t.Cleanup(r.Close)
	r.conn = wire.AcceptFake(r.Server, func(_ uint64, m msg.Message) {
		if _, working := m.(*msg.Working); !working {
			var replies msg.SeveralReplies
			_ = pb.Decode(pb.Append(nil, m), &replies) // A refusal gives no parts.
			r.replies <- replies.Parts
		}
	})
	return r
}

func (r *valuesRig) Read(_ line.ShardID, _ []*msg.Ask, _ time.Duration, _ func(*store.Store), done func(*store.Store, replica.Verdict)) {
	done(r.store, replica.Verdict{})
}

// valueFields are stored in every way: by stream, by row, among the rare ones, and not at all.
var valueFields = []string{"host", "service", "status", "sometimes", "rare", "long", "id", "unknown", "level", "message"}

func (r *valuesRig) addBatch(diverted bool) line.BatchRef {
	records := make([]line.Record, 200)
	for i := range records {
		r.lines++
		host := r.rng.IntN(1+r.rng.IntN(120)) + int(r.lines/2000) // Hosts come and go.
		fields := []line.Field{
			{Name: "host", Value: fmt.Sprint("web-", host)}, {Name: "service", Value: []string{"", "a", "B", "b"}[host%4]},
			{Name: "status", Value: fmt.Sprint(r.rng.IntN(7))}, {Name: "id", Value: fmt.Sprintf("%x", r.lines*7919)},
			{Name: "level", Value: []string{"info", "INFO", "error"}[r.rng.IntN(3)]},
		}
		for name, oneIn := range map[string]int64{"sometimes": 1 + r.lines/3000%2*400, "rare": 301, "long": 53} {
			if r.lines%oneIn == 0 {
				value := fmt.Sprint(r.lines % 11)
				if name == "long" {
					value = strings.Repeat(value, 150)
				}
				fields = append(fields, line.Field{Name: name, Value: value})
			}
		}
		slices.SortFunc(fields, func(a, b line.Field) int { return cmp.Compare(a.Name, b.Name) })
		records[i] = line.Record{Time: r.lines, Message: "all " + []string{"most", "some", "few"}[min(r.rng.IntN(20)/18+r.rng.IntN(300)/299*2, 2)], Fields: fields}
	}
	b := line.Batch{Lines: uint32(len(records)), Diverted: diverted, Payload: segment.EncodeBatch(records)}
	b.MinTime, b.MaxTime = records[0].Time, r.lines
	copy(b.ID[:], fmt.Sprint(r.lines))
	_, _, err := r.store.Append(&b)
	must(0, err)
	must(r.store.Sync())
	for must(r.store.Step()) {
		continue
	}
	return line.BatchRef{ID: b.ID, MinTime: b.MinTime}
}

// ask sends one round of the current search.
func (r *valuesRig) ask(counts ...msg.Count) (replies []*msg.Counts) {
	several := &msg.Several{Ask: msg.Ask{Budget: time.Hour, Datasets: line.DefaultDataset}}
	for i := range counts {
		several.Parts = append(several.Parts, &counts[i])
	}
	r.conn.Deliver(r.search, several)
	for _, reply := range <-r.replies {
		replies = append(replies, reply.(*msg.Counts))
	}
	if len(replies) != len(counts) {
		r.t.Fatal("the request was refused")
	}
	return replies
}

// sortedRows takes the tables out of a reply, and returns their rows.
func sortedRows(reply *msg.Counts) (rows []string) {
	take := func(of any, rowsOf *msg.Table) {
		must(0, rowsOf.Rows(new([]msg.Cell), func(value []byte, present bool, cells []msg.Cell) {
			rows = append(rows, fmt.Sprintf("%v %q %v %v", of, value, present, cells))
		}))
		*rowsOf = nil
	}
	take("", &reply.Table)
	for i := range reply.Diverted {
		take(reply.Diverted[i].Ref, &reply.Diverted[i].Table)
	}
	slices.Sort(rows)
	return rows
}

// compare asks for counts in the current search, and in another with one vast step, so that they go by buckets.
func (r *valuesRig) compare(counts []msg.Count) {
	r.t.Helper()
	got := r.ask(slices.Clone(counts)...)
	for i, count := range counts {
		count.Step = 1 << 62
		r.search += 1 << 32
		want := r.ask(count)[0]
		r.search -= 1 << 32
		if diff := gocmp.Diff(sortedRows(want), sortedRows(got[i])); diff != "" {
			r.t.Fatalf("%+v: %s", count, diff)
		}
		if got, want := fmt.Sprintf("%+v", *got[i]), fmt.Sprintf("%+v", *want); got != want {
			r.t.Fatalf("%+v:\n%s, want\n%s", count, got, want)
		}
	}
}

func TestCountsByNumberEqualCountsByBucket(t *testing.T) {
	for _, cacheBytes := range []int{0, 64 << 20} {
		r := newValuesRig(t, cacheBytes)
		var diverted []line.BatchRef
		for r.lines < 45_000 { // That merges some segments.
			if isDiverted := r.lines == 38_000; isDiverted {
				diverted = append(diverted, r.addBatch(true))
			}
			r.addBatch(false)
			r.search++
			text := []string{"*", "most", "some", "few", "none", "status:3", "host:=web-9", "level:error -some"}[r.rng.IntN(8)]
			count := msg.Count{Plan: syntax.MustEncode(text), From: r.rng.Int64N(r.lines) * r.rng.Int64N(2), To: r.lines + 100 - r.rng.Int64N(300)}
			if r.rng.IntN(2) == 0 {
				count.Omit, count.Holds = diverted, diverted
			}
			var counts []msg.Count
			for range 1 + r.rng.IntN(3) {
				count.By, count.Bytes = valueFields[r.rng.IntN(len(valueFields))], []int{0, 9, 60, 400, 1747, math.MaxInt32}[r.rng.IntN(6)]
				if count.By == "id" && r.lines > 12_000 { // A count that is not thorough would use a sieve.
					count.Bytes = math.MaxInt32
				}
				counts = append(counts, count)
			}
			r.compare(counts)
			for i := range counts {
				counts[i].Bytes = math.MaxInt32
				switch r.rng.IntN(3) {
				case 0:
					counts[i].Only = []string{"web-9", "web-9", "web-20", "", "a", "3", "never"}
				case 1:
					counts[i].To -= 50 // The kept tally is not of this.
				}
			}
			r.compare(counts)
		}
		r.Close()
		if bytes := r.tallyBytes.Load(); bytes != 0 {
			t.Errorf("%d bytes of tallies are still charged", bytes)
		}
	}
}

func TestACountWhoseNumberingFillsUpGoesByBuckets(t *testing.T) {
	r := newValuesRig(t, 64<<20)
	for r.lines < 7000 {
		r.addBatch(false)
	}
	plan := segment.NewPlan(syntax.MustParse("*").Plan)
	numbering := r.numberings.NewTally(plan, "id").Numbering
	for i := range table.MaxNumbers - 4000 {
		numbering.Add([]string{fmt.Sprint("earlier ", i)}, make([]table.Number, 1))
	}
	id := msg.Count{Plan: syntax.MustEncode("*"), To: 7000, By: "id", Bytes: 100}
	host := id
	host.By = "host"
	for range 2 { // The second is refused a tally.
		r.search++
		r.compare([]msg.Count{id, host})
		if !numbering.Full() {
			t.Fatal("the numbering had room")
		}
	}
}

func TestASecondRoundUsesTheFirstOnesTally(t *testing.T) {
	r := newValuesRig(t, 0)
	r.addBatch(false)
	count := msg.Count{Plan: syntax.MustEncode("*"), To: 1000, By: "host", Bytes: 20}
	if first := r.ask(count)[0]; first.MaxUndercount == 0 || first.Total != 200 {
		t.Fatalf("the first reply is %+v", first)
	}
	r.parking.mu.Lock()
	for _, s := range r.parking.sessions {
		s.tallies[0].Lines[0] = 5 // No new count would find these.
	}
	r.parking.mu.Unlock()
	count.Only, count.Volunteer = []string{"web-0"}, true // It is now the request's first count.
	if second := r.ask(count)[0]; second.Total != 205 || r.tallyBytes.Load() != 0 {
		t.Errorf("the second reply has %d lines, and %d bytes are still kept", second.Total, r.tallyBytes.Load())
	}
}

func TestATallyThatFindsNoRoomIsCountedAgain(t *testing.T) {
	r := newValuesRig(t, 0)
	r.addBatch(false)
	r.tallyBytes.Store(maxTallyBytes)
	host := msg.Count{Plan: syntax.MustEncode("*"), To: 1000, By: "host", Bytes: 20}
	service := host
	service.By = "service"
	r.compare([]msg.Count{service, host})
	if r.tallyBytes.Load() != maxTallyBytes {
		t.Error("a tally was kept past the bound")
	}
	host.Only = []string{"web-0", "web-1"}
	r.compare([]msg.Count{host})
}

func TestTheLargestValuesAreFoundWhateverTheirCounts(t *testing.T) {
	rng, plan := rand.New(rand.NewPCG(3, 4)), segment.NewPlan(syntax.MustParse("*").Plan)
	for range 2000 {
		tally := new(segment.Numberings).NewTally(plan, "host")
		j := &countJob{request: &msg.Count{By: "host", Bytes: rng.IntN(300)}, session: new(session)}
		j.counts.Buckets = map[segment.Bucket]uint64{}
		base := rng.Uint64() >> (8 + rng.IntN(57))
		for _, n := range rng.Perm(rng.IntN(40)) {
			value, lines := fmt.Sprint(n)+strings.Repeat("x", 200*(rng.IntN(20)/19)), base+rng.Uint64()>>(8+rng.IntN(57))*rng.Uint64N(2)
			tally.Numbering.Add([]string{value}, make([]table.Number, 1))
			tally.Lines = append(tally.Lines, lines)
			if lines > 0 {
				j.counts.Buckets[segment.Bucket{Value: value}] = lines
			}
		}
		got, want := new(msg.Counts), must(j.finish()).(*msg.Counts)
		listValues(got, tally, j.request)
		if diff := gocmp.Diff(sortedRows(want), sortedRows(got)) + gocmp.Diff(fmt.Sprintf("%+v", *want), fmt.Sprintf("%+v", *got)); diff != "" {
			t.Fatalf("with a credit of %d: %s", j.request.Bytes, diff)
		}
	}
}
