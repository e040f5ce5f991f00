package control_test

import (
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestRepeatingARemovalDoesNotConfirmIt(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	mustRun(t, c, 0, "admin", "apply", "--yes", settingsFile(t, "roles: {team: {read: [default]}}"))
	mustRun(t, c, 0, "admin", "apply", "--yes", settingsFile(t, "rates: {}"))
	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	removal := settingsFile(t, "roles: {}")
	mustSay(t, mustRun(t, c, 1, "admin", "apply", "--yes", removal), "is not confirmed")
	mustSay(t, mustRun(t, c, 1, "admin", "apply", "--yes", removal), "is not confirmed")
}
