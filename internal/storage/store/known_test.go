package store

import (
	"math"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestDamageThatNobodyReadsIsFoundWithinTheHour(t *testing.T) {
	known.Bug(t, "bug-damage-found-late.md", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			fs := filledDisk(t)
			shared := NewShared(SharedConfig{FS: fs})
			defer shared.Close()
			s, err := shared.Open(testDir, nil)
			must(t, err)
			defer s.Close()
			time.Sleep(2 * time.Hour) // for the first scrub
			fs.FlipBit(firstSegment(fs), 999)
			flipped := time.Now()
			for s.Damage() == nil && time.Since(flipped) < 7*24*time.Hour {
				time.Sleep(10 * time.Minute)
			}
			if took := time.Since(flipped); took > time.Hour {
				t.Errorf("the replica passed for whole for %v", took)
			}
		})
	})
}

// It counts what a node on a large machine would let bulk loads hold, and allocates none of it.
func TestBulkLoadsKeepANodeUnderAGibibyte(t *testing.T) {
	known.Bug(t, "bug-node-passes-a-gibibyte.md", func(t *testing.T) {
		const tableBytes, collectorPercent = 23 << 20, 25
		defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
		memory := pileMemory{limit: defaultPileBytes()}
		for memory.promise((mergeGain + 1) * tableBytes) {
		}
		for memory.take(tableBytes) {
		}
		if heap := memory.used * (100 + collectorPercent) / 100; heap > 1<<30 {
			t.Errorf("piles may hold %d MiB, for a heap of %d MiB", memory.used>>20, heap>>20)
		}
	})
}
