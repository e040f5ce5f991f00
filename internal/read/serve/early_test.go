package serve

import (
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// earlyRig is a server whose requests start early, and whose barriers the test ends.
type earlyRig struct {
	t       *testing.T
	server  *Server
	store   *store.Store
	deliver func(uint64, msg.Message)
	search  uint64
	lines   uint64
	done    func(*store.Store, replica.Verdict)
	replies chan msg.Message
}

func newEarlyRig(t *testing.T) *earlyRig {
	r := &earlyRig{t: t, store: streamStore(t), lines: streamLines, replies: make(chan msg.Message, 1000)}
	r.server = New(Config{Replicas: r})
	t.Cleanup(r.server.Close)
	r.deliver = wire.AcceptFake(r.server, func(_ uint64, m msg.Message) { r.replies <- m }).Deliver
	return r
}

func (r *earlyRig) Read(_ line.ShardID, _ []*msg.Ask, _ time.Duration, waits func(*store.Store), done func(*store.Store, replica.Verdict)) {
	r.done = done
	waits(r.store)
}

func (r *earlyRig) ask() {
	r.search++
	r.deliver(r.search, &msg.Count{Ask: msg.Ask{Budget: time.Hour, Datasets: line.DefaultDataset}, Plan: syntax.MustEncode("line"), To: 1 << 40})
}

// awaitWork returns the request, once its reply is ready.
func (r *earlyRig) awaitWork() (ready *request) {
	for ; ready == nil; time.Sleep(time.Millisecond) {
		r.server.mu.Lock()
		for _, pending := range r.server.pending {
			pending.early.mu.Lock()
			if pending.early.reply != nil {
				ready = pending
			}
			pending.early.mu.Unlock()
		}
		r.server.mu.Unlock()
		if len(r.replies) > 0 {
			r.t.Fatalf("a %T came before the verdict", <-r.replies)
		}
	}
	return ready
}

func (r *earlyRig) addLine() {
	r.lines++
	b := line.Batch{Lines: 1, Payload: segment.EncodeBatch([]line.Record{{Time: 1, Message: "line"}})}
	b.ID[1], b.ID[2], b.MinTime, b.MaxTime = byte(r.lines), byte(r.lines>>8), 1, 1
	if _, _, err := r.store.Append(&b); err != nil {
		r.t.Fatal(err)
	}
}

// total returns 0 for a refusal.
func (r *earlyRig) total() uint64 {
	for {
		switch m := (<-r.replies).(type) {
		case *msg.Counts:
			return m.Total
		case *msg.ReadRefused:
			return 0
		}
	}
}

func TestEarlyWorkStandsOnlyIfTheVerdictAllows(t *testing.T) {
	r := newEarlyRig(t)
	const refusal = -1
	for _, test := range []struct {
		verdict  replica.Verdict
		newLines int
	}{
		{replica.Verdict{HadAll: true}, 0},
		{replica.Verdict{}, 1},
		{replica.Verdict{Refusal: msg.ReasonAlone}, refusal},
		{replica.Verdict{HadAll: true, Deletions: 1}, refusal},
	} {
		want := r.lines + uint64(test.newLines)
		if test.newLines == refusal {
			want = 0
		}
		r.ask()
		r.awaitWork()
		r.addLine()
		r.done(r.store, test.verdict)
		if got := r.total(); got != want {
			t.Errorf("%+v: counted %d lines, want %d", test.verdict, got, want)
		}
	}
}

func TestACancelFreesAReplyThatAwaitsItsVerdict(t *testing.T) {
	r := newEarlyRig(t)
	r.ask()
	request := r.awaitWork()
	r.deliver(r.search, new(msg.Cancel))
	if r.total() != 0 || request.early.reply != nil {
		t.Error("the reply was kept")
	}
	r.done(r.store, replica.Verdict{})
	if len(r.replies) > 0 || request.early.fresh != nil {
		t.Error("the verdict revived the request")
	}
}

func TestWorkVerdictAndCancelMayComeInAnyOrder(t *testing.T) {
	r := newEarlyRig(t)
	for i := range 600 {
		hadAll, cancels := i%2 == 0, i%3 == 0
		r.ask()
		if !hadAll {
			r.addLine()
		}
		var verdict sync.WaitGroup
		verdict.Go(func() { r.done(r.store, replica.Verdict{HadAll: hadAll}) })
		if cancels {
			r.deliver(r.search, new(msg.Cancel))
		}
		verdict.Wait()
		if got := r.total(); got != r.lines && (got != 0 || !cancels) {
			t.Fatalf("request %d counted %d lines of %d", i, got, r.lines)
		}
	}
}
