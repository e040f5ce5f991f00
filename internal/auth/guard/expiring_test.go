package guard_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/auth/creds/credstest"
	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/model/settings"
)

func TestATokenIsReportedWhileItIsUsedNearItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		authority, member := credstest.New(t)
		g := guard.New(member)
		g.SetSettings(settings.Set{})
		token, _, err := authority.NewTokenUntil("fleet", creds.Ingest, time.Now().Add(8*day))
		if err != nil {
			t.Fatal(err)
		}
		for i, step := range []struct {
			wait time.Duration
			used bool
			want int
		}{{0, true, 0}, {2 * day, false, 0}, {0, true, 1}, {day / 2, false, 1}, {day, false, 0}, {7 * day, true, 1}} {
			time.Sleep(step.wait)
			if step.used {
				_, _ = g.Authorize("Bearer "+token, creds.Ingest) // In the end it is refused.
			}
			if got := g.ExpiringTokens(); len(got) != step.want {
				t.Errorf("step %d reports %v", i, got)
			}
		}
	})
}
