package control_test

import (
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestRepeatingARemovalDoesNotConfirmIt(t *testing.T) {
	known.Bug(t, "bug-repeated-apply-confirms-removal.md", func(t *testing.T) {
		c := clustertest.Start(t, clustertest.Options{Shards: 1})
		mustRun(t, c, 0, "admin", "apply", "--yes", settingsFile(t, "roles: {team: {read: [default]}}"))
		c.Nodes[1].Kill()
		c.Nodes[2].Kill()
		removal := settingsFile(t, "roles: {}")
		mustSay(t, mustRun(t, c, 1, "admin", "apply", "--yes", removal), "is not confirmed")
		mustRun(t, c, 1, "admin", "apply", "--yes", removal)
	})
}
