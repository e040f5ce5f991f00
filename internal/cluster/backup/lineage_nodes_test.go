package backup_test

import (
	"fmt"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestABackupThroughAGatewayThatMissedARestoreKeepsASecretOut(t *testing.T) {
	t.Parallel()
	older, later := t.TempDir(), t.TempDir()
	first := clustertest.Start(t, clustertest.Options{Shards: 1})
	send(t, first, "secret")
	run(t, first, 0, "Backed up 100 lines", "backup", older)
	first.Stop()

	second := clustertest.Start(t, clustertest.Options{Shards: 1, Gateways: 2})
	absent := second.Gateways[1]
	backUp := func(dir string) {
		clustertest.Eventually(t, "a backup", func() error {
			if r := clustertest.Run(t, nil, "backup", dir, "--url", "http://"+absent.Flag("--listen")); r.Code != 0 {
				return fmt.Errorf("%+v", r)
			}
			return nil
		})
	}
	backUp(t.TempDir()) // So it has a map.
	absent.Stop()
	run(t, second, 0, "Restored 100 lines", "restore", "--yes", older)
	acknowledgeSoon(t, second)
	clustertest.KillAll(second.Controls)
	absent.Start()
	backUp(later)
	second.Stop()

	third := rebuilt(t, later)
	expectCount(t, third, "secret", 100)
	mark(t, third)()
	deleteSoon(t, third, "secret")
	t.Logf("%+v", third.Run("restore", "--yes", older))
	expectCount(t, third, "secret", 0)
}
