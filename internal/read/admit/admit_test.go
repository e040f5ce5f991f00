package admit

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/base/fair"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const ms = time.Millisecond

// script drives a Controller by hand. A search's owner is its name.
type script struct {
	*testing.T
	*Controller[string]
	shards int
}

func noBacklog(Time) msg.Backlog { return msg.Backlog{} }

func newScript(t *testing.T, shards, memoryBytes int) *script {
	return &script{t, New[string](memoryBytes, noBacklog, noBacklog), shards}
}

func (s *script) arrive(now Time, name string, flow fair.Flow, leastBytes int) *Search[string] {
	search := &Search[string]{Owner: name, Request: Request{Flow: flow, Shards: s.shards, LeastBytes: leastBytes, Arrival: now, Patience: 500 * ms}}
	s.Arrive(now, search)
	return search
}

// expect names the searches decided since the last call, with a minus before those refused.
func (s *script) expect(want ...string) {
	s.Helper()
	var got []string
	for _, d := range s.Decisions() {
		got = append(got, map[bool]string{false: "-"}[d.Start]+d.Search.Owner)
	}
	if !slices.Equal(got, want) {
		s.Fatalf("decided %q, want %q", got, want)
	}
}

func (s *script) fillWindow() {
	for i := range firstSearches {
		s.arrive(0, "", []fair.Flow{scriptFlow, engineerFlow}[i%2], 1)
	}
	s.Decisions()
}

var scriptFlow, engineerFlow = fair.Flow{Caller: "script"}, fair.Flow{Caller: "engineer"}

func TestThePackagesExample(t *testing.T) {
	s := newScript(t, 600, 1<<20)
	s.window.searches, s.window.slowShare = 2, 0.4 // as just after an overload
	a, b := s.arrive(0, "A", scriptFlow, 1), s.arrive(0, "B", scriptFlow, 1)
	s.expect("A", "B")
	s.arrive(ms, "C", scriptFlow, 1)
	d := s.arrive(ms, "D", scriptFlow, 1)
	s.arrive(ms, "E", engineerFlow, 1)
	s.expect("E")
	s.Progress(30*ms, a, 3)
	s.expect()
	s.Finish(32*ms, b, true)
	s.expect("C")
	if s.window.open != 1350 || s.NextTick() != 30*ms+readEvery {
		t.Fatalf("%d requests are open, and a tick is due at %v", s.window.open, s.NextTick())
	}
	size := s.window.searches
	s.Tick(500 * ms)
	s.expect()
	if s.window.open != 1200 || s.window.searches != size {
		t.Fatalf("%d requests are open, in a window of %v searches", s.window.open, s.window.searches)
	}
	s.Overdue(501*ms, d)
	s.expect("-D")
}

func TestABackloggedFlowWaitsLongerAndLeavesRoomInTheQueue(t *testing.T) {
	s := newScript(t, 3, 1<<20)
	s.fillWindow()
	first := s.arrive(0, "first", scriptFlow, 1)
	for range MaxWaiting/4*3 - 1 {
		s.arrive(0, "", scriptFlow, 1)
	}
	s.arrive(0, "more", scriptFlow, 1)
	engineer := s.arrive(0, "engineer", engineerFlow, 1)
	s.expect("-more")
	if again := s.Overdue(500*ms, first); again != time.Second {
		t.Errorf("the script's search may wait until %v", again)
	}
	s.Overdue(500*ms, engineer)
	if d := s.Decisions()[0]; d.Search != engineer || d.Start {
		t.Errorf("decided %+v", d)
	}
}

func TestASearchThatLeftTheQueueNeverStarts(t *testing.T) {
	s := newScript(t, 3, 1<<20)
	s.fillWindow()
	s.Leave(ms, s.arrive(0, "gone", scriptFlow, 1))
	s.arrive(ms, "next", scriptFlow, 1)
	s.Tick(minHold)
	s.expect("next")
}

func TestASearchThatOnlyWaitsHoldsJustWhatItUses(t *testing.T) {
	s := newScript(t, 600, 160<<20)
	waiting := s.arrive(0, "", scriptFlow, 4<<20)
	waiting.Memory.Force(1 << 20)
	s.Progress(ms, waiting, 3)
	if got := s.Stats().MemoryBytes; got != 1<<20 {
		t.Errorf("%d bytes are charged", got)
	}
	s.Leave(ms, waiting)
	if got := s.Stats().MemoryBytes; got != 0 {
		t.Errorf("%d bytes are left over", got)
	}
}

func TestBulkSearchesLeaveRoomForInteractiveOnes(t *testing.T) {
	s := newScript(t, 3, 1000)
	flood := s.arrive(0, "flood", fair.Flow{Caller: "a", Bulk: true}, 400)
	if !flood.Memory.Take(600) || flood.Memory.Take(1) {
		t.Error("a bulk search should get three fifths of the pool, and no more")
	}
	all := []*Search[string]{
		flood,
		s.arrive(0, "second", fair.Flow{Caller: "a", Bulk: true}, 100), // The last quarter is not for this caller.
		s.arrive(0, "other", fair.Flow{Caller: "b", Bulk: true}, 100),
		s.arrive(0, "interactive", fair.Flow{Caller: "a"}, 300),
	}
	s.expect("flood", "other", "interactive")
	for _, search := range all {
		s.Leave(ms, search)
	}
	if got := s.Stats(); got != (Stats{WindowSearches: firstSearches, MemoryLimit: 1000}) || s.pool.bulkUsed.Load() != 0 || len(s.running) != 0 {
		t.Errorf("left over: %+v", got)
	}
}

func TestOneCallersPagesLeaveMemoryForOthers(t *testing.T) {
	s := newScript(t, 3, 1000)
	unread := s.arrive(0, "unread", scriptFlow, 10)
	s.expect("unread")
	if !unread.Memory.Take(750) || unread.Memory.Take(4) {
		t.Error("a caller should get three quarters of the pool, and no more")
	}
	s.Blocked(0, unread)
	unread.Memory.Force(400) // as the replies to a count do
	s.arrive(ms, "more", scriptFlow, 10)
	quiet := s.arrive(ms, "quiet", engineerFlow, 100)
	s.expect("quiet")
	if !quiet.Memory.Take(180) || quiet.Memory.Take(100) {
		t.Error("the quiet caller should get most of the last quarter")
	}
	s.Leave(ms, unread)
	s.expect("more")
}

func TestSearchesThatWaitForTheArchiveHoldUpNoOther(t *testing.T) {
	s := newScript(t, 600, 1<<20)
	before := s.window.searches
	for i := range Time(200) {
		waiting := s.arrive(i*ms, "cold", scriptFlow, 1)
		s.expect("cold")
		s.Detach(i*ms, waiting)
	}
	s.arrive(time.Minute, "hot", scriptFlow, 1)
	s.expect("hot")
	if s.window.searches != before {
		t.Errorf("the window went from %v to %v", before, s.window.searches)
	}
}
