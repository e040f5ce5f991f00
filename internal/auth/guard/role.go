package guard

import (
	"context"
	"slices"

	"github.com/shardlight/shardlight/internal/model/settings"
)

// AsRole returns a context for reading that a gateway does on a role's behalf. caller is the name under which that gets its fair share.
func AsRole(ctx context.Context, s settings.Set, role, caller string) context.Context {
	who := Principal{Name: caller, Roles: []string{role}, Access: settings.AccessOf(s, role)}
	return context.WithValue(context.WithValue(ctx, principalKey{}, who), callerKey{}, caller)
}

// Holds reports whether the client may see and change what a role owns. An admin holds every role, since it could give itself any.
func (p Principal) Holds(role string) bool { return p.All || slices.Contains(p.Roles, role) }
