package guard

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/auth/creds"
)

// A token is reported from expiryNotice before its end, until it has gone unused for expiryMemory.
const expiryNotice, expiryMemory = 7 * 24 * time.Hour, 24 * time.Hour

type tokenUse struct {
	grant creds.Grant
	at    time.Time
}

// noteExpiring takes a verified grant. Only the cluster's own keys can make more of them.
func (g *Guard) noteExpiring(grant creds.Grant) {
	if grant.Expires.IsZero() || grant.IsSignIn() || time.Until(grant.Expires) > expiryNotice {
		return
	}
	if last, ok := g.expiring.Load(grant.ID); !ok || time.Since(last.(*tokenUse).at) > time.Minute {
		g.expiring.Store(grant.ID, &tokenUse{grant, time.Now()})
	}
}

// ExpiringTokens returns the unrevoked tokens that were used in the last day, and expire within a week or have expired, soonest first.
func (g *Guard) ExpiringTokens() (grants []creds.Grant) {
	policy := g.policy.Load()
	for id, value := range g.expiring.Range {
		if use := value.(*tokenUse); time.Since(use.at) > expiryMemory {
			g.expiring.CompareAndDelete(id, use)
		} else if policy != nil && !use.grant.RevokedBy(policy.revoked) {
			grants = append(grants, use.grant)
		}
	}
	slices.SortFunc(grants, func(a, b creds.Grant) int { return cmp.Or(a.Expires.Compare(b.Expires), cmp.Compare(a.ID, b.ID)) })
	return grants
}
