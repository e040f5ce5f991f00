package member

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"
)

func TestACollectionIsNearOnlyOnceTheHeapHasGrown(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	const step = 1 << 20
	live := make([]byte, 64*step)
	runtime.GC()
	if collectionIsNear() {
		t.Error("a collection is near just after one")
	}
	cycles := counter("/gc/cycles/total:gc-cycles")
	var grown [][]byte
	for !collectionIsNear() {
		if grown = append(grown, make([]byte, step)); counter("/gc/cycles/total:gc-cycles") != cycles {
			t.Fatalf("the runtime collected first, after %d MiB", len(grown))
		}
	}
	runtime.KeepAlive(live)
}

func TestALullCollectsAndThenGivesTurnsAgain(t *testing.T) {
	e := new(Env)
	defer e.Close()
	q, err := e.StartTurns()
	if err != nil {
		t.Fatal(err)
	}
	forced := counter("/gc/cycles/forced:gc-cycles")
	if collectInLull(e.turns); counter("/gc/cycles/forced:gc-cycles") == forced {
		t.Error("nothing was collected")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for range 20 {
		if err := q.Wait(ctx, "", time.Now(), time.Second); err != nil {
			t.Fatal(err)
		}
	}
}

func counter(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
