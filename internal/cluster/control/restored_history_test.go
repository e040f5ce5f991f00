package control

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestARestoreThatLaterGetsItsHistoryKeepsTheUpgrade(t *testing.T) {
	w := newSettingsWorld(t, formedMap(t, 3))
	w.c.current.ClusterVersion = shardmap.FifthClusterVersion
	w.run(10 * time.Second)
	history := pb.Append(nil, new(settings.Set{}.WithSeparateKeys(1).ForRetries()))
	for _, retries := range [][]byte{nil, deletion.Keys(w.c.member.env.Credentials.DeleteKeys()).Seal(history, []byte("retries"))} {
		call := &adminCall{
			run:     func(c *controller, d *draft, r api.AdminRequest) (string, error) { return "", c.recordRestore(d, r) },
			request: api.AdminRequest{Restore: &api.Restore{Source: "a", Backups: []string{"b"}, ClusterVersion: 4, Retries: retries}},
		}
		w.run(time.Second, call)
		if !slices.ContainsFunc(w.c.current.Settings.RuleHistory().Earlier, func(e settings.EarlierRules) bool { return e.SharedNames }) {
			t.Errorf("with %d bytes of history, the upgrade is not recorded: %v", len(retries), call.err)
		}
	}
}
