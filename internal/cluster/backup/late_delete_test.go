package backup_test

import (
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// The secret had expired at its delete, which so lists none of its lines. They are restored before the cluster hears of that delete.
func TestARestoreSaysIfAnEarlierOneMayHaveEscapedItsDeletes(t *testing.T) {
	t.Parallel()
	const notice = "repeat those deletes"
	for name, flags := range map[string][]string{"renewed lines": nil, "no query": {"--forget-query"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			older, later := t.TempDir(), t.TempDir()
			first := clustertest.Start(t, clustertest.Options{Shards: 1})
			send(t, first, "secret")
			run(t, first, 0, "Backed up 100 lines", "backup", older)
			mark(t, first)()
			awaitLines(t, first, 0)
			deleteSoon(t, first, "secret", flags...)
			run(t, first, 0, "Backed up 0 lines", "backup", later)
			first.Stop()

			c := clustertest.Start(t, clustertest.Options{Shards: 1})
			if flags == nil {
				mark(t, c)()
			}
			run(t, c, 0, "Restored 100 lines", "restore", "--yes", older)
			run(t, c, 0, notice, "restore", "--yes", "--apply-deletes", later)
			if again := c.Run("restore", "--yes", later); again.Code != 0 || strings.Contains(again.Stderr, notice) {
				t.Errorf("with no new delete: %+v", again)
			}
		})
	}
}
