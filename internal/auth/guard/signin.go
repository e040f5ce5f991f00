package guard

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/settings"
)

// EndStaleSignIns ends the running requests of sign-ins whose key has been replaced.
func (g *Guard) EndStaleSignIns() {
	for key := range g.running.Range {
		if r := key.(*running); r.who.grant.IsSignIn() && !g.credentials.HasKeyOf(r.who.grant) {
			r.cancel()
		}
	}
}

// LastSignOut returns the latest sign-out of any of an engineer's names that this member knows of, or the zero time.
func (g *Guard) LastSignOut(names []string) time.Time {
	if policy := g.policy.Load(); policy != nil {
		return settings.LastSignOut(policy.settings, names)
	}
	return time.Time{}
}
