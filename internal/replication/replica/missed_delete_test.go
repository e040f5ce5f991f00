package replica

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestAWriteThatMissedADeleteIsRefused(t *testing.T) {
	w := filledWorld(t, 10)
	r := w.nodes[1].replica
	r.config.Deletions = 2
	for unless, wantRefusal := range map[int]bool{0: false, 1: true, 2: true, 3: false} {
		var reply msg.Message
		r.Take(&msg.Write{Batch: *w.newBatch(), Unless: msg.Unless{Deletes: unless}}, func(m msg.Message) { reply = m })
		w.run(time.Second)
		_, confirmed := reply.(*msg.Confirm)
		refusal, refused := reply.(*msg.Refuse)
		if wantRefusal && (!refused || refusal.Reason != msg.ReasonDeletes) || !wantRefusal && !confirmed {
			t.Errorf("unless there are %d deletes, with 2: got %#v", unless, reply)
		}
	}
}
