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

func TestARetryRenewsItsOwnBatchBeforeAnotherSenders(t *testing.T) {
	batches := inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
		sendBoth := func() {
			r.from(modelSender{parameter: "shop"}).send(w.gateways[0])
			time.Sleep(time.Second)
			r.from(modelSender{asRole: true}).send(w.gateways[0])
			time.Sleep(time.Minute)
		}
		w.change("datasets: {a: {aliases: [shop]}, b: {}}\nroles: {sender: {write: [b]}}")
		sendBoth()
		w.change("datasets: {a: {}, b: {aliases: [shop]}}\nroles: {sender: {write: [default]}}")
		time.Sleep(time.Second)
		w.change("rules: [{mask: card}]")
		sendBoth()
	})
	if batches != 2 {
		t.Errorf("two senders make %d batches", batches)
	}
}
