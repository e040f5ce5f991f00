package arbiter

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const a, b, self shardmap.NodeID = 1, 2, 3

var term = shardmap.Arbitration{Arbiter: self, Term: 5, Pair: [2]shardmap.NodeID{a, b}}

type tested struct {
	Arbiter
	t      *testing.T
	random *rand.Rand
	now    time.Time
}

func newTested(t *testing.T) *tested {
	w := &tested{t: t, random: rand.New(rand.NewPCG(1, 2)), now: time.Unix(1e9, 0)}
	w.follow(term)
	return w
}

func (w *tested) follow(term shardmap.Arbitration) {
	w.Follow(&shardmap.Map{Shards: []shardmap.Shard{{Arbitration: term}}}, self)
}

// answers returns what the two members would say to the next polls.
func (w *tested) answers(known ...msg.Incarnation) (ofA, ofB *msg.PollAnswer) {
	w.now = w.now.Add(pollEvery)
	polls, _ := w.Polls(w.now, w.random)
	return &msg.PollAnswer{Route: polls[0].Route, Known: [2]msg.Incarnation(known)}, &msg.PollAnswer{Route: polls[1].Route, Known: [2]msg.Incarnation(known)}
}

func (w *tested) expect(m msg.Plea, want msg.Reason) {
	w.t.Helper()
	m.Asker = b
	var got msg.Reason
	if refusal, ok := w.Serve(&m).(*msg.PeerRefusal); ok {
		got = refusal.Reason
	}
	if got != want {
		w.t.Errorf("%+v: got %q, want %q", m, got, want)
	}
}

func TestAnAppealNeedsTheOthersWordAndTheLatestRun(t *testing.T) {
	w := newTested(t)
	ofA, ofB := w.answers(7, 7)
	w.Receive(ofB)
	w.expect(msg.Plea{Term: 5, Run: 7}, msg.ReasonUnproven)
	w.Receive(ofA)
	w.expect(msg.Plea{Term: 5, Run: 7}, 0)
	w.expect(msg.Plea{Term: 5, Run: 6}, msg.ReasonSuperseded)
	w.expect(msg.Plea{Term: 4, Run: 7}, msg.ReasonEpoch)

	w.expect(msg.Plea{Term: 5, Run: 8, Registers: true}, 0)
	w.Receive(ofA) // a late one
	w.expect(msg.Plea{Term: 5, Run: 7}, msg.ReasonSuperseded)
	w.expect(msg.Plea{Term: 5, Run: 8}, 0)

	dismissed := term
	dismissed.Dismissed = true
	w.follow(dismissed)
	w.expect(msg.Plea{Term: 5, Run: 8}, msg.ReasonEpoch)
	w.expect(msg.Plea{Term: 5, Run: 9, Registers: true}, 0)
	if polls, next := w.Polls(w.now.Add(time.Hour), w.random); len(polls) > 0 || !next.IsZero() {
		t.Errorf("a dismissed arbiter has %d polls, and more at %v", len(polls), next)
	}
}

func TestNoAnswerFromBeforeAnInterruptionCounts(t *testing.T) {
	w := newTested(t)
	stale, _ := w.answers(7, 7)
	w.Receive(stale)
	w.Interrupted()
	w.Receive(stale)
	fresh, _ := w.answers(7, 8)
	w.Receive(stale)
	w.expect(msg.Plea{Term: 5, Run: 7}, msg.ReasonUnproven)
	w.Receive(fresh)
	w.expect(msg.Plea{Term: 5, Run: 7}, msg.ReasonSuperseded)
}

func TestTheLatestListsOfMarksAreKept(t *testing.T) {
	w := newTested(t)
	ofA, _ := w.answers(7, 7)
	w.Receive(ofA)
	show := func(run uint64, pos line.Pos) []shardmap.Marks {
		w.ShowMarks(&msg.ShowMarks{Marks: shardmap.Marks{{Node: b, Incarnation: run, Pos: pos}}})
		return w.Serve(&msg.Plea{Route: msg.Route{Asker: b}, Term: 5, Run: 7}).(*msg.Ruling).Saved
	}
	show(7, 1)
	show(7, 3)
	if lists := show(7, 2); len(lists) != 1 || lists[0][0].Pos != 3 {
		t.Errorf("kept %v", lists)
	}
	for run := range uint64(3 * maxLists) {
		if lists := show(8+run, 1); len(lists) != min(2+int(run), maxLists) {
			t.Fatalf("kept %v", lists)
		}
	}
}
