package intake_test

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestAFirstTryThatIsSavedAsTheUpgradeCommitsIsKnownAfterAMove(t *testing.T) {
	for _, sender := range []modelSender{{parameter: "shop"}, {asRole: true}} {
		batches := inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
			r = r.from(sender)
			w.setVersion(4)
			w.change(ledToA)
			time.Sleep(time.Second)
			w.latest = w.latest.Clone()
			w.latest.Settings, w.latest.ClusterVersion = shardmap.WithUpgrade(w.latest.Settings, 4, 5, time.Now().UnixNano()), 5
			time.Sleep(5 * time.Second) // in which nobody hears of it
			r.send(w.gateways[0])
			w.change(movedToB)
			r.send(w.gateways[1])
		})
		if batches != 1 {
			t.Errorf("the request of %v makes %d batches", sender, batches)
		}
	}
}
