package member

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
)

const credentialsInterval = time.Second

// followCredentials acts on changed files that no new connection or request would make the member look at.
func (e *Env) followCredentials() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() {
		var reported []string
		for sleep.For(ctx, credentialsInterval) {
			e.Guard.EndStaleSignIns()
			unusable := e.Credentials.Unusable()
			for _, why := range unusable {
				if !slices.Contains(reported, why) {
					e.Log.Error("a file of the credentials cannot be used", "error", why)
				}
			}
			reported = unusable
		}
	})
	return func() {
		cancel()
		wg.Wait()
	}
}
