// Package guard decides which clients may do what, on every public port.
//
// With credentials, a client needs TLS and a token. The token names roles, and the
// settings say which datasets each role reaches: together, a Principal. Without
// credentials a member listens on loopback only, where the danger is another web site
// in the user's browser: the Host header stops DNS rebinding, and the browser's
// origin headers stop cross-site requests.
package guard

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// Guard checks clients against one member's credentials.
type Guard struct {
	// UserHeader is where a proxy names the engineer. It may be changed only before the first request.
	UserHeader string
	// Vouch, which may be nil, returns nil once SetSettings has been given every confirmed change. Set it before serving.
	Vouch func(context.Context) error

	credentials *creds.Member          // nil on loopback
	policy      atomic.Pointer[policy] // nil until the settings are known
	senders     sync.Map               // name → nil
	expiring    sync.Map               // token ID → *tokenUse
	running     sync.Map               // *running → nil: what Watch has been given
}

type running struct {
	who    Principal
	cancel func()
}

// Refusal says why a client may not go on.
type Refusal struct {
	Status int // 401, 403 or 503
	Text   string
}

func (r *Refusal) Error() string { return r.Text }

// New returns a guard. With credentials, it admits nobody until SetSettings.
func New(credentials *creds.Member) *Guard {
	g := &Guard{UserHeader: DefaultUserHeader, credentials: credentials}
	if credentials == nil {
		g.SetSettings(settings.Set{})
	}
	return g
}

// SetSettings takes the revoked tokens and the roles. It ends the requests that they no
// longer permit, since a live tail would otherwise go on for ever. Calls must not overlap.
func (g *Guard) SetSettings(s settings.Set) {
	if old := g.policy.Load(); old != nil && old.settings.Equal(s) {
		return
	}
	g.policy.Store(newPolicy(s))
	for key := range g.running.Range {
		g.recheck(key.(*running))
	}
}

func (g *Guard) recheck(r *running) {
	if policy := g.policy.Load(); policy == nil || !policy.stillAdmits(r.who) {
		r.cancel()
	}
}

// Watch returns the context of a request or a connection that who has been admitted for. It ends when
// the grant is revoked or expires, or loses a dataset. The caller must call stop.
func (g *Guard) Watch(ctx context.Context, who Principal) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(context.WithValue(context.WithValue(ctx, principalKey{}, who), guardKey{}, g))
	if who.grant.ID == "" {
		return ctx, cancel
	}
	r := &running{who, cancel}
	g.running.Store(r, nil)
	g.recheck(r) // The settings may have changed since it was admitted.
	var expiry *time.Timer
	if !who.grant.Expires.IsZero() {
		expiry = time.AfterFunc(time.Until(who.grant.Expires), cancel)
	}
	return ctx, func() {
		if expiry != nil {
			expiry.Stop()
		}
		g.running.Delete(r)
		cancel()
	}
}

// Authorize checks the value of an Authorization header: bearer, basic or API key.
// The error is a *Refusal. The principal is named even then, if the token is this cluster's.
func (g *Guard) Authorize(header string, scope creds.Scope) (Principal, error) {
	return g.authorizeToken(tokenIn(header), scope)
}

func (g *Guard) authorizeToken(token string, scope creds.Scope) (Principal, error) {
	if g.credentials == nil {
		return g.authorize(creds.Grant{Scope: creds.Admin}, scope)
	}
	if token == "" {
		return Principal{}, &Refusal{http.StatusUnauthorized, "a token is needed, as a bearer token or as the password of basic credentials; or sign in, with `shardlight login`"}
	}
	grant, err := g.credentials.Verify(token)
	if err != nil {
		return Principal{}, &Refusal{http.StatusUnauthorized, err.Error()}
	}
	g.noteExpiring(grant)
	return g.authorize(grant, scope)
}

// AuthorizeSender checks a connection made under creds.Member.SenderTLS.
func (g *Guard) AuthorizeSender(state tls.ConnectionState) (Principal, error) {
	if len(state.VerifiedChains) == 0 {
		return Principal{}, &Refusal{http.StatusUnauthorized, "a sender's certificate is needed"}
	}
	return g.authorize(creds.SenderGrant(state.VerifiedChains[0][0]), creds.Ingest)
}

func (g *Guard) authorize(grant creds.Grant, scope creds.Scope) (Principal, error) {
	policy := g.policy.Load()
	if policy == nil {
		return Principal{Name: grant.Name, grant: grant}, &Refusal{http.StatusServiceUnavailable, "this member has not yet heard which tokens are revoked"}
	}
	who := policy.principal(grant, scope)
	err := policy.check(who)
	if err == nil && scope == creds.Ingest {
		g.noteSender(grant.Name)
	}
	return who, err
}

// GroupsWithRoles returns those of the groups that the settings give a role to.
func (g *Guard) GroupsWithRoles(groups []string) []string {
	policy := g.policy.Load()
	return settings.Without(groups, func(group string) bool { return policy != nil && policy.rolesByGroup[group] == nil })
}

func tokenIn(header string) string {
	scheme, value, _ := strings.Cut(header, " ")
	value = strings.TrimSpace(value)
	switch strings.ToLower(scheme) {
	case "bearer":
		return value
	case "apikey": // Elasticsearch's clients send ID:KEY in base64, or else whatever they were given
		pair, err := base64.StdEncoding.DecodeString(value)
		if _, key, found := strings.Cut(string(pair), ":"); err == nil && found {
			return key
		}
		return value
	case "basic":
		pair, _ := base64.StdEncoding.DecodeString(value)
		_, password, _ := strings.Cut(string(pair), ":")
		return password
	}
	return ""
}
