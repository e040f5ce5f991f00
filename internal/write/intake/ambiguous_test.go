package intake_test

import (
	"testing"

	"github.com/shardlight/shardlight/internal/testing/known"
)

// Each text has the shape of another that must be read the other way.
func TestProseThatLooksLikeAHeaderDoesNotMoveALine(t *testing.T) {
	known.Bug(t, "bug-prose-looks-like-a-header.md", func(t *testing.T) {
		expectTime(t, "2027-01-05 10:00:00 +12 apples", "2027-01-05T10:00:00Z")
		expectTime(t, "2027-01-05 10:00:00-12-ERROR-boom", "2027-01-05T10:00:00Z")
		expectTime(t, "INFO Last backup: 2026-12-15T03:00:00Z was whole", "2027-01-05T11:00:00Z")
		expectTime(t, "INFO backup: 2026-12-15T03:00:00Z", "2027-01-05T11:00:00Z")
	})
}
