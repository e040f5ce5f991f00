package guard

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// Principal is a client that has been admitted, and what it may reach. Callers must not change its lists.
type Principal struct {
	// Name is that of the engineer, or else of the token. It is empty on a member with no credentials.
	Name string
	// Roles are sorted. On a member with no credentials, everybody is an admin.
	Roles []string
	settings.Access

	grant creds.Grant
	// scope is what the client was admitted for.
	scope creds.Scope
	// policy is what it was judged by, or nil if it is no client of a guard.
	policy *policy
}

// Grant returns what the client's token, certificate or sign-in states.
func (p Principal) Grant() creds.Grant { return p.grant }

type principalKey struct{}

// PrincipalOf returns the client of a guarded request or a watched connection. For any other context, it reaches no dataset.
func PrincipalOf(ctx context.Context) Principal {
	p, _ := ctx.Value(principalKey{}).(Principal)
	return p
}

// policy is the settings, arranged for judging requests.
type policy struct {
	settings     settings.Set
	revoked      []string
	rolesByGroup map[string][]string
}

func newPolicy(s settings.Set) *policy {
	return &policy{settings: s, revoked: settings.Revoked.Names(s), rolesByGroup: settings.RolesByGroup(s)}
}

// principal maps a grant's groups to roles, and its roles to datasets.
func (p *policy) principal(grant creds.Grant, scope creds.Scope) Principal {
	roles := grant.AllRoles()
	for _, group := range grant.Groups {
		roles = append(roles, p.rolesByGroup[group]...)
	}
	slices.Sort(roles)
	roles = slices.Compact(roles)
	return Principal{Name: grant.Name, Roles: roles, Access: settings.AccessOf(p.settings, roles...), grant: grant, scope: scope, policy: p}
}

// check returns a *Refusal unless the principal may do what it asks.
func (p *policy) check(who Principal) error {
	switch grant := who.grant; {
	case grant.IsSignIn() && (grant.Expired(time.Now()) || settings.IsSignedOut(p.settings, grant.ID, grant.Names(), grant.Issued)):
		return &Refusal{http.StatusUnauthorized, "the sign-in has ended; sign in again, in the page or with `shardlight login`"}
	case grant.RevokedBy(p.revoked):
		return &Refusal{http.StatusUnauthorized, "the token has been revoked, by its ID or by its name"}
	case grant.Expired(time.Now()):
		return &Refusal{http.StatusUnauthorized, "the token expired at " + grant.Expires.Format(time.RFC3339)}
	}
	return who.checkScope()
}

func (p Principal) checkScope() error {
	hasOwnRoles := len(p.grant.Roles) > 0
	switch {
	case p.All, p.scope == Known, slices.Contains(p.Roles, string(p.scope)),
		p.scope == creds.Search && len(p.Read) > 0, p.scope == creds.Ingest && len(p.Write) > 0:
		return nil
	case p.scope == creds.Ingest && hasOwnRoles:
		// The settings may yet be put right. Ingest refuses each dataset in a way that makes shippers keep their lines, and reports it.
		return nil
	}
	roles := strings.Join(p.Roles, ", ")
	switch {
	case p.scope == creds.Search && (hasOwnRoles || p.grant.IsSignIn()):
		return &Refusal{http.StatusForbidden, fmt.Sprintf("the settings let %s, with the roles [%s], read no dataset", p.Name, roles)}
	case p.grant.IsSignIn():
		return &Refusal{http.StatusForbidden, fmt.Sprintf("this needs the role %s, and %s has [%s]", p.scope, p.Name, roles)}
	}
	return &Refusal{http.StatusForbidden, fmt.Sprintf("this needs the %s scope, and the token has %s", p.scope, roles)}
}

// stillAdmits reports whether a request that is under way may go on. It may not once its client has lost
// a dataset, since the request has chosen its datasets already.
func (p *policy) stillAdmits(admitted Principal) bool {
	now := p.principal(admitted.grant, admitted.scope)
	switch {
	case p.check(now) != nil:
		return false
	case admitted.All:
		return now.All
	case admitted.scope == creds.Search:
		for remote, datasets := range admitted.Remotes {
			if len(settings.Without(datasets, now.At(remote).MayRead)) > 0 {
				return false
			}
		}
		return len(settings.Without(admitted.Read, now.MayRead)) == 0
	case admitted.scope == creds.Ingest:
		return len(settings.Without(admitted.Write, now.MayWrite)) == 0
	}
	return true
}
