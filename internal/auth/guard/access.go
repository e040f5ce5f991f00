package guard

import (
	"context"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/model/settings"
)

type accessKey struct{}

// Access returns the datasets that the client behind a context from Watch may read and write now.
// It is the only place where searches and ingest learn that. Any other context allows nothing.
func Access(ctx context.Context) settings.Access {
	if current, ok := ctx.Value(accessKey{}).(func() settings.Access); ok {
		return current()
	}
	return settings.Access{}
}

func (g *Guard) withAccess(ctx context.Context, grant creds.Grant) context.Context {
	return context.WithValue(ctx, accessKey{}, func() settings.Access { return g.accessOf(grant) })
}

var onlyDefault = []string{settings.DefaultDataset}

func (g *Guard) accessOf(grant creds.Grant) settings.Access {
	switch {
	case g.credentials == nil || grant.Scope == creds.Admin:
		return settings.Access{All: true}
	case grant.Allows(creds.Search):
		return settings.Access{Read: onlyDefault}
	case grant.Allows(creds.Ingest):
		return settings.Access{Write: onlyDefault}
	}
	return settings.Access{}
}
