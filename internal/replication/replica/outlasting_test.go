package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// saveLate has a gateway save a batch that was held up, and so expires before the one that it saved just before.
func (w *world) saveLate(late *writing) *SavedMarks {
	file := newMarksFile(vfs.NewMem())
	w.saveThrough(file.Marks, a, b)
	late.send(a, b)
	w.await("saved", func() bool { return late.saved })
	file.Marks.Record(0, late.batch, &late.quorum)
	return restarted(w.t, file).Marks
}

func (w *world) searchThrough(gateway *SavedMarks, id shardmap.NodeID) {
	w.examine(id, &msg.Ask{Marks: gateway.Of(0), Seen: gateway.WithEnded(&w.shard)})
}

func TestRevertedMemoryBehindAnExpiredMarkGivesNoWrongAnswer(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, time.Minute} {
		for _, asked := range []shardmap.NodeID{a, c} {
			t.Run(fmt.Sprint(delay, asked), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, 1)
				revert, late := w.checkpoint(a), []*writing{w.write(), w.write()}
				w.run(delay)
				w.nodes[c].cut = true
				gateway := w.saveLate(late[0])

				w.nodes[b].cut, w.nodes[c].cut = true, false
				revert()
				for _, wr := range late {
					wr.send(a, c)
				}
				w.await("saved", func() bool { return late[1].saved })
				w.expireThrough(late[1].batch, a, c)
				w.outrun()
				w.searchThrough(gateway, asked)
				w.read(asked)

				w.nodes[b].cut = false
				w.run(time.Minute)
				w.awaitHealthy()
				w.searchThrough(gateway, asked)
				w.expectRead(asked, 0)
			})
		}
	}
}

func TestAnOutlastingMarkCostsNoAnswerBesideADeadNode(t *testing.T) {
	w := newWorld(t, 1)
	late := w.write()
	w.run(time.Minute)
	gateway := w.saveLate(late)
	w.run(time.Minute)
	w.crash(b)
	for _, expire := range []func(){func() {}, func() { w.expireThrough(w.saved[0], a, c) }} {
		expire()
		w.outrun()
		for _, asked := range []shardmap.NodeID{a, c} {
			w.searchThrough(gateway, asked)
			w.expectRead(asked, 0)
		}
	}
}

func TestEverySavedBatchHasAMarkThatLastsAsLong(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var gateway SavedMarks
		var saved shardmap.Marks
		shard := &shardmap.Shard{}
		for _, end := range rapid.Permutation([]line.Pos{1, 2, 3, 4, 5, 6, 7, 8, 9}).Draw(t, "positions") {
			var q Quorum
			until, left := rapid.Int64Range(1, 9).Draw(t, "until"), rapid.Uint32Range(0, 2).Draw(t, "left out")
			for slot := range uint32(3) {
				if slot != left {
					q.Add(shardmap.NodeID(slot+1), &msg.Confirm{Epoch: 1, Slot: slot, Known: []msg.Incarnation{1, 1, 1}, End: end, Until: until})
				}
			}
			batch := &line.Batch{BatchRef: line.BatchRef{ID: line.BatchID{byte(end)}}, Dataset: line.Dataset(rapid.IntRange(0, 2).Draw(t, "dataset"))}
			gateway.Record(0, batch, &q)
			for _, v := range q.naming(batch) {
				saved = append(saved, v.mark())
			}
			shown := slices.Concat(gateway.Of(0), gateway.WithEnded(shard), slices.Concat(gateway.OfOtherDatasets(0)...))
			for _, m := range saved {
				standsFor := func(o shardmap.Mark) bool {
					return o.Node == m.Node && o.Pos >= m.Pos && o.Saved.Dataset == m.Saved.Dataset && o.Saved.Until >= m.Saved.Until
				}
				if !slices.ContainsFunc(shown, standsFor) {
					t.Fatalf("nothing stands for %+v among %+v", m, shown)
				}
			}
		}
	})
}

func TestBatchesInOrderOfArrivalLeaveNoOutlastingMark(t *testing.T) {
	w := newWorld(t, 1)
	late := w.write()
	w.run(time.Second)
	gateway := w.saveLate(late)
	w.saveThrough(gateway, a, b)
	if got := gateway.WithEnded(&w.shard); got != nil {
		t.Errorf("got %+v", got)
	}
}
