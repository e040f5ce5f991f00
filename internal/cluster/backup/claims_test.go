package backup

import (
	"net/http"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

func TestABatchIsClaimedForOneBackupAtATime(t *testing.T) {
	var claims Claims
	for i, step := range []struct {
		at               time.Duration
		backup, batches  string
		release, refused bool
	}{
		{backup: "a", batches: "xy"},
		{backup: "a", batches: "x"},
		{backup: "b", batches: "zy", refused: true},
		{backup: "c", batches: "z"}, // A refusal claims nothing.
		{backup: "b", batches: "xy", release: true},
		{backup: "b", batches: "x", refused: true},
		{backup: "a", batches: "xy", release: true},
		{backup: "b", batches: "xy"},
		{at: requestTimeout, backup: "a", batches: "x", refused: true},
		{at: requestTimeout + 1, backup: "a", batches: "xyz"},
	} {
		request := claim{backup: step.backup, release: step.release}
		for _, name := range []byte(step.batches) {
			id := line.BatchID{name}
			request.batches = append(request.batches, id[:]...)
		}
		if status := claims.Answer(pb.Append(nil, &request), time.Unix(1, 0).Add(step.at)).Status; (status != http.StatusOK) != step.refused {
			t.Fatalf("step %d got %d", i, status)
		}
	}
}

func TestAClaimIsConfirmedOnlyIfItHasLasted(t *testing.T) {
	var claims Claims
	for i, step := range []struct {
		at      time.Duration
		request claim
		refused bool
	}{
		{request: claim{page: 1, confirm: true}, refused: true}, // as by a new controller
		{request: claim{page: 1}},
		{request: claim{page: 2}},
		{request: claim{page: 2, confirm: true, release: true}},
		{request: claim{page: 2, confirm: true}, refused: true},
		{at: requestTimeout, request: claim{page: 1, confirm: true}},
		{at: 2 * requestTimeout, request: claim{page: 1, confirm: true}},
		{at: 3*requestTimeout + 1, request: claim{page: 1, confirm: true}, refused: true},
	} {
		step.request.batches = make([]byte, len(line.BatchID{}))
		if status := claims.Answer(pb.Append(nil, &step.request), time.Unix(1, 0).Add(step.at)).Status; (status != http.StatusOK) != step.refused {
			t.Fatalf("step %d got %d", i, status)
		}
	}
}
