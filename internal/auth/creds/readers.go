package creds

import (
	"time"

	"github.com/shardlight/shardlight/api"
)

// Readers returns the unexpired grants whose reading a change of the settings could narrow.
func Readers(grants []Grant) (tokens []api.Token) {
	for _, g := range grants {
		if (g.Scope == Search || g.Scope == Proxy || len(g.Roles) > 0) && !g.Expired(time.Now()) {
			tokens = append(tokens, api.Token{ID: g.ID, Name: g.Name, Roles: g.AllRoles()})
		}
	}
	return tokens
}
