package intake_test

import (
	"testing"
	"time"
)

// besideMissingShard runs a test once a request is saved under 8 keys, and one of two shards has gone missing.
func besideMissingShard(t *testing.T, first string, test func(w *retryWorld, saved *modelRequest)) (batches int) {
	return inShards(t, 2, "keyed", func(w *retryWorld, r *modelRequest) {
		w.change(first)
		time.Sleep(time.Minute)
		r = r.dated(time.Hour).from(modelSender{asRole: true})
		sendUnderKeys(r, w.gateways[0])
		w.setMissing(1, true)
		time.Sleep(time.Minute)
		test(w, r)
		w.setMissing(1, false)
		time.Sleep(time.Minute)
	})
}

const senderToA = "datasets: {a: {}, b: {}}\nroles: {sender: {write: [a]}}\nrules: [{mask: card}]"

func TestChangesBesideAMissingShardDoNotStopTheRequestsThatTheyLeaveAlone(t *testing.T) {
	t.Parallel()
	batches := besideMissingShard(t, senderToA, func(w *retryWorld, saved *modelRequest) {
		for _, change := range []string{
			"roles: {sender: {write: [a]}, other: {write: [b]}}", "rules: [{mask: card}, {match: flood, drop: true}]", "datasets: {a: {}}\nroles: {sender: {write: [a]}}",
		} {
			w.change(change)
			time.Sleep(time.Minute)
			if fresh, retried := sendUnderKeys(saved.dated(0), w.gateways[0]), sendUnderKeys(saved, w.gateways[0]); fresh != 8 || retried != 8 {
				t.Errorf("after %q, %d of 8 new requests are saved, and %d of 8 retries", change, fresh, retried)
			}
		}
	})
	if batches != 4*8 {
		t.Errorf("32 requests make %d batches", batches)
	}
}

func TestARetryThatAnyChangeBesideAMissingShardAlteredIsStoredOnce(t *testing.T) {
	t.Parallel()
	const harmless = "datasets: {a: {}, b: {aliases: [x]}}\nroles: {sender: {write: [a]}, other: {write: [b]}}"
	for _, altering := range []string{"roles: {sender: {write: [b]}}", "rules: []", "rules: [{mask: paid}]", "rules: [{mask: card}, {match: paid, dataset: b}]"} {
		for _, isSeen := range []bool{true, false} {
			besideMissingShard(t, senderToA, func(w *retryWorld, saved *modelRequest) {
				w.change(altering)
				if isSeen {
					sendUnderKeys(saved, w.gateways[0])
				}
				w.change(senderToA)
				if isSeen {
					sendUnderKeys(saved, w.gateways[0])
				}
				w.change(harmless)
				if got := sendUnderKeys(saved.dated(0).from(modelSender{asRole: true}), w.gateways[0]); got != 0 {
					t.Errorf("across %q, %d requests pass that another gateway may have saved on the missing shard", altering, got)
				}
				if sendUnderKeys(saved, w.gateways[0]); len(w.stored()) != 8 {
					t.Errorf("across %q, 8 requests make %d batches", altering, len(w.stored()))
				}
			})
		}
	}
}
