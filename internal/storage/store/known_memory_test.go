package store

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/base/gosched"
	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/testing/known"
)

// peakMiB is the most memory that the process has had, or 0 if the system does not say.
func peakMiB() int {
	status, _ := os.ReadFile("/proc/self/status")
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	var kib int
	_, _ = fmt.Sscan(rest, &kib)
	return kib >> 10
}

// Three replicas take wide lines as fast as they will, on four threads, with a node's budget for its heap.
func TestAFloodOfWideLinesKeepsANodeUnderAGibibyte(t *testing.T) {
	known.Bug(t, "bug-node-passes-a-gibibyte.md", func(t *testing.T) {
		const replicas, linesEach, budgetBytes, limitMiB = 3, 300_000, 512 << 20, 1024
		if peakMiB() == 0 {
			t.Skip("the peak of memory is not known here")
		}
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
		go gosched.KeepWithin(t.Context(), budgetBytes)
		shared := NewShared(SharedConfig{})
		defer shared.Close()
		var senders sync.WaitGroup
		for range replicas {
			s, err := shared.Open(t.TempDir(), nil)
			must(t, err)
			defer s.Close()
			g, err := gen.Shard(gen.Wide)
			must(t, err)
			senders.Go(func() {
				lines := 0
				for b := range g.Batches(workloadEnd, workloadEnd.Add(time.Hour)) {
					for s.Writable() != nil && s.Behind() {
						time.Sleep(10 * time.Millisecond)
					}
					if _, _, err := s.Append(newBatch(int(s.End()), b.Records)); err != nil {
						t.Error(err)
						return
					}
					if lines += len(b.Records); lines >= linesEach || peakMiB() > limitMiB {
						return
					}
				}
			})
		}
		senders.Wait()
		t.Logf("the stores took %d MiB", peakMiB())
		if peakMiB() > limitMiB {
			t.Errorf("that is over %d MiB", limitMiB)
		}
	})
}
