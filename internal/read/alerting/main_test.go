package alerting

import (
	"os"
	"runtime"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/race"
)

// TestMain gives the race detector one processor. The detector can crash if two goroutines of a
// synctest bubble take due timers at the same moment, which these tests' gateways do at every tick.
func TestMain(m *testing.M) {
	if race.Enabled {
		runtime.GOMAXPROCS(1)
	}
	os.Exit(m.Run())
}
