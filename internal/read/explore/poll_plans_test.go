package explore

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestThePlansOfEndedTailsAreBoundedInBytes(t *testing.T) {
	w := newWorld(t)
	snapshot, err := w.shards[0][0].Snapshot()
	w.check(err)
	defer snapshot.Release()
	job, before := &pollJob{request: &msg.Poll{Plans: []string{""}}, log: snapshot, pause: neverPause}, liveBytes()
	defer job.Close()
	for i := range 100 {
		_, err := job.match(syntax.MustEncode(fmt.Sprint("/", strings.Repeat(`\pL`, 190), i, "/")))
		w.check(err)
	}
	if kept := liveBytes() - before; kept > 128<<20 {
		t.Errorf("the node keeps %d MiB", kept>>20)
	}
}
