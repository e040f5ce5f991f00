package guard

import (
	"context"

	"github.com/shardlight/shardlight/internal/model/settings"
)

type guardKey struct{}

// Access returns the datasets that the client behind a context from Watch may now read and write. The context ends if
// it loses one that it was admitted with. This is the only place where searches and ingest learn that. Any other context allows nothing.
func Access(ctx context.Context) settings.Access {
	who := PrincipalOf(ctx)
	g, watched := ctx.Value(guardKey{}).(*Guard)
	if !watched || who.policy == nil {
		return who.Access
	}
	if now := g.policy.Load(); now != who.policy {
		who = now.principal(who.grant, who.scope)
		if now.check(who) != nil {
			return settings.Access{}
		}
	}
	return who.Access
}
