package sim

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Seeds 50447 and 50855 with -receipts: a node lacked the record of one delete, and had that of the next. It so had as many as
// the gateway asked for, and called a deleted batch intact. The resent lines were acknowledged under their deleted IDs.
func TestALaterDeleteDoesNotStandForOneThatANodeLacks(t *testing.T) {
	simulate(t, func() {
		w := newScriptedWorld(3, 1)
		defer w.close()
		w.awaitHealthy("the start")
		q := w.newRequest(1)
		w.send(q, w.gateways[0])
		w.run(patientWrite)
		node := w.nodes[0].run
		node.recordsAt = append(node.recordsAt, never, 0)
		for _, key := range []line.Key{q.lines[0].Key(), {Time: 1}} {
			record, err := deletion.Decode(deletion.Encode([]line.Key{key}))
			if err != nil {
				t.Error(err)
				return
			}
			w.deletes = append(w.deletes, &deleted{record: record, number: len(w.deletes) + 1, inForce: never})
			w.control.edit(func(m *shardmap.Map) { m.AddDeletion(record, int64(w.now)) })
		}
		w.run(patientWrite)
		if answer := node.held(&msg.AskHeld{Refs: []line.BatchRef{q.batch.BatchRef}, Intact: 1}); answer.Any || !answer.Undecided {
			t.Errorf("it answers %+v", answer)
		}
	})
}
