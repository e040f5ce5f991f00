package serve

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

const traces, traceBytes = 100, 64 << 10

func traceStore(t *testing.T) *store.Store {
	host := store.NewShared(store.SharedConfig{FS: vfs.NewMem(), Manual: true})
	t.Cleanup(host.Close)
	st := must(host.Open("/shard", nil))
	t.Cleanup(func() { st.Close() })
	for n := range traces {
		b := line.Batch{Lines: 1, Payload: segment.EncodeBatch([]line.Record{{Message: fmt.Sprint(n, strings.Repeat(" at pay.", traceBytes/8))}})}
		b.ID[0] = byte(n + 1)
		if _, _, err := st.Append(&b); err != nil {
			t.Fatal(err)
		}
	}
	must(st.Sync())
	return st
}

// sumTogether steps some equal jobs in turn. It returns their replies, and the most that their cells took at once.
func sumTogether(t *testing.T, server *Server, st *store.Store, q string, jobs int) (replies []*msg.Counts, most int) {
	plan := syntax.MustParse(q).Plan
	var running []*cellsJob
	for range jobs {
		endless := time.Now().Add(time.Hour) // so that no job gives way
		s := &session{server: server, snapshot: must(st.Snapshot())}
		s.request = &request{server: server, session: s, yielded: endless, turn: turn{began: endless}}
		defer s.close()
		m := &msg.Count{To: 1, Aggregate: msg.CountStates, Page: msg.CellPage{To: agg.LastPlace, Later: true}}
		running = append(running, newCellsJob(m, segment.NewPlan(plan), must(agg.NewPlan(plan)), nil, s))
	}
	for len(running) > 0 {
		held := 0
		running = slices.DeleteFunc(running, func(j *cellsJob) bool {
			reply, err := j.Step()
			if err != nil && !errors.Is(err, errNoRoom) {
				t.Fatal(err)
			}
			if reply == nil {
				held += j.summed.table.Bytes()
				return false
			}
			j.Close()
			replies = append(replies, reply.(*msg.Counts))
			return true
		})
		most = max(most, held)
	}
	if m := &server.cells; m.sharers.holders.Load() != 0 || m.shared.Load() != 0 || m.oversized.holders.Load() != 0 {
		t.Error("the jobs have ended, and still hold memory")
	}
	return replies, most
}

func TestJobsWhoseOneCellOutgrowsItsShareTakeTurns(t *testing.T) {
	const jobs = 16
	server := &Server{cells: cellMemory{bytes: 4 * leastCellBytes}}
	replies, most := sumTogether(t, server, traceStore(t), "* | stats values(message)", jobs)
	if allowed := jobs*leastCellBytes + maxOversized*traces*traceBytes; most > allowed {
		t.Errorf("the cells took %d MiB, want at most %d", most>>20, allowed>>20)
	}
	for _, reply := range replies {
		if reply.Outcome != msg.Counted || reply.Total != traces || len(reply.States)/traceBytes != traces {
			t.Fatalf("outcome %d, with %d lines in %d bytes", reply.Outcome, reply.Total, len(reply.States))
		}
	}
}

func TestACellThatNoPageCanCarryIsRefusedAsItGrows(t *testing.T) {
	var functions []string
	for i := range 32 {
		functions = append(functions, fmt.Sprintf("values(message) if (NOT host:%d) as v%[1]d", i))
	}
	replies, most := sumTogether(t, &Server{cells: cellMemory{bytes: defaultCellBytes}}, traceStore(t), "* | stats "+strings.Join(functions, ", "), 1)
	if replies[0].Outcome != msg.TooLarge || most > maxOversizedBytes+8<<20 {
		t.Errorf("outcome %d, after %d MiB", replies[0].Outcome, most>>20)
	}
}

func TestOnlySoManyJobsShareTheMemory(t *testing.T) {
	memory := &cellMemory{bytes: defaultCellBytes}
	accounts, running := make([]cellAccount, 2*maxSharers), 0
	for i := range accounts {
		a := &accounts[i]
		a.memory = memory
		if a.charge(leastCellBytes+1) && a.charge(a.share()) { // It then gets no other turn, in which to give some back.
			running++
		}
	}
	if running != maxSharers || memory.shared.Load() > 2*defaultCellBytes {
		t.Errorf("%d jobs have %d MiB", running, memory.shared.Load()>>20)
	}
	accounts[0].release()
	if !accounts[maxSharers].mayRun() || accounts[maxSharers+1].mayRun() {
		t.Error("one job's end must let one other start")
	}
}
