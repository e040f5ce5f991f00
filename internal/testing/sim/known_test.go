package sim

import (
	"testing"

	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestWritesGoOnWhileTheControllersZoneIsCutLinkByLink(t *testing.T) {
	known.Bug(t, "bug-spreading-cut-stops-a-gateways-writes.md", func(t *testing.T) {
		simulate(t, func() { runSeed(9127000532).check(t) })
	})
}
