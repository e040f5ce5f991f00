package backup

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestEachRestoreOfABackupKeepsItsOwnRenewal(t *testing.T) {
	const first, second, third = int64(time.Hour), int64(2 * time.Hour), int64(3 * time.Hour)
	steps := renewals(nil).with(renewal{40, third}, renewal{20, first + 5}).with(renewal{30, second}, renewal{10, first})
	parts := steps.divide(shardmap.Arrivals{From: 10, Until: 100})
	want := [][3]int64{{10, 30, first + 5}, {30, 40, second}, {40, 100, third}}
	for i, part := range parts {
		if len(parts) != len(want) || [3]int64{part.From, part.Until, part.Renewed} != want[i] {
			t.Fatalf("got %+v, want %v", parts, want)
		}
	}
}

func TestNoBatchIsTakenToHaveBeenRenewedEarly(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		var steps renewals
		batches := make([]renewal, 20)
		for i := range batches {
			from := random.Int64N(100)
			batches[i] = renewal{from, (from + random.Int64N(30)) * int64(time.Second/4)}
			steps = steps.with(batches[i])
		}
		parts := steps.divide(shardmap.Arrivals{Until: 100})
		for _, b := range batches {
			in := 0
			for _, part := range parts {
				if part.Has(0, b.From) && part.Renewed >= b.At {
					in++
				}
			}
			if in != 1 || len(parts) > maxSteps {
				t.Fatalf("%v is not covered by %v", b, steps)
			}
		}
	}
}

func TestABatchThatWasRenewedFirstIsPurgedFirst(t *testing.T) {
	known.Bug(t, "bug-differing-backup-brings-back-a-secret.md", func(t *testing.T) {
		const sooner, later = int64(time.Hour), int64(2 * time.Hour)
		parts := renewals(nil).with(renewal{20, sooner}, renewal{10, later}).divide(shardmap.Arrivals{From: 10, Until: 21})
		m := &shardmap.Map{Horizon: 100}
		m.Inherit(shardmap.Lineage{Imports: parts}, later)
		m.Horizon = sooner + 1
		m.AddDeletion(nil, 0)
		if purged := m.LineageNow().Purged; len(purged) != 1 || !purged[0].Has(0, 20) {
			t.Errorf("got %+v", purged)
		}
	})
}
