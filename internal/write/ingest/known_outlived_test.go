package ingest

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestAnOutlivedCopyNeverServesARetryOnOneShard(t *testing.T) {
	known.Bug(t, "bug-outlived-copy-has-nowhere-to-go.md", func(t *testing.T) {
		s := resend(t, 1, time.Duration(retention))
		s.confirmAll(outlivedAt, 1, 2)
		if s.outcome == nil {
			t.Error("the retry is acknowledged for a copy that has outlived the retention")
		}
	})
}

func TestACopyThatARetryMadeDoesNotServeWhateverItsLinesTimes(t *testing.T) {
	known.Bug(t, "bug-resend-after-diversion-goes-early.md", func(t *testing.T) {
		s := resendDated(t, 2, 0, outlivedAt-10*retention)
		s.confirmAll(midway, 1, 2)
		if s.outcome == nil {
			t.Error("the retry is acknowledged for a copy that may not be the first")
		}
	})
}
