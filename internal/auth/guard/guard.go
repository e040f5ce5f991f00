// Package guard decides which clients may do what, on every public port.
//
// With credentials, a client needs TLS and a token of the right scope. Without
// them a member listens on loopback only, where the danger is another web site
// in the user's browser: the Host header stops DNS rebinding, and the browser's
// origin headers stop cross-site requests.
package guard

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/auth/creds"
)

// Guard checks clients against one member's credentials.
type Guard struct {
	// UserHeader is where a proxy names the engineer. It may be changed only before the first request.
	UserHeader string

	credentials *creds.Member // nil on loopback
	revoked     atomic.Pointer[[]string]
	running     sync.Map // *running → nil: what Watch has been given
}

type running struct {
	grant  creds.Grant
	cancel func()
}

// Refusal says why a client may not go on.
type Refusal struct {
	Status int // 401, 403 or 503
	Text   string
}

func (r *Refusal) Error() string { return r.Text }

// New returns a guard. With credentials, it admits nobody until SetRevoked.
func New(credentials *creds.Member) *Guard {
	return &Guard{UserHeader: DefaultUserHeader, credentials: credentials}
}

// SetRevoked replaces the list of revoked token IDs, and ends their requests,
// since a live tail would otherwise go on for ever.
func (g *Guard) SetRevoked(ids []string) {
	g.revoked.Store(&ids)
	for key := range g.running.Range {
		if r := key.(*running); r.grant.RevokedBy(ids) {
			r.cancel()
		}
	}
}

// Watch returns a context that ends when the grant is revoked or expires, for a request
// or a connection that it has been accepted for. The caller must call stop.
func (g *Guard) Watch(ctx context.Context, grant creds.Grant) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(g.withAccess(ctx, grant))
	if grant.ID == "" {
		return ctx, cancel
	}
	r := &running{grant, cancel}
	g.running.Store(r, nil)
	if revoked := g.revoked.Load(); revoked != nil && grant.RevokedBy(*revoked) { // since it was accepted
		cancel()
	}
	var expiry *time.Timer
	if !grant.Expires.IsZero() {
		expiry = time.AfterFunc(time.Until(grant.Expires), cancel)
	}
	return ctx, func() {
		if expiry != nil {
			expiry.Stop()
		}
		g.running.Delete(r)
		cancel()
	}
}

// Authorize checks the value of an Authorization header, bearer, basic or API key, and
// returns what the token states. The error is a *Refusal.
func (g *Guard) Authorize(header string, scope creds.Scope) (creds.Grant, error) {
	if g.credentials == nil {
		return creds.Grant{}, nil
	}
	token := tokenIn(header)
	if token == "" {
		return creds.Grant{}, &Refusal{http.StatusUnauthorized, "a token is needed, as a bearer token or as the password of basic credentials"}
	}
	grant, err := g.credentials.Verify(token)
	if err != nil {
		return creds.Grant{}, &Refusal{http.StatusUnauthorized, err.Error()}
	}
	return grant, g.check(grant, scope)
}

// AuthorizeSender checks a connection made under creds.Member.SenderTLS.
func (g *Guard) AuthorizeSender(state tls.ConnectionState) (creds.Grant, error) {
	if len(state.VerifiedChains) == 0 {
		return creds.Grant{}, &Refusal{http.StatusUnauthorized, "a sender's certificate is needed"}
	}
	grant := creds.SenderGrant(state.VerifiedChains[0][0])
	return grant, g.check(grant, creds.Ingest)
}

func (g *Guard) check(grant creds.Grant, scope creds.Scope) error {
	revoked := g.revoked.Load()
	switch {
	case revoked == nil:
		return &Refusal{http.StatusServiceUnavailable, "this member has not yet heard which tokens are revoked"}
	case grant.RevokedBy(*revoked):
		return &Refusal{http.StatusUnauthorized, "the token has been revoked, by its ID or by its name"}
	case grant.Expired(time.Now()):
		return &Refusal{http.StatusUnauthorized, "the token expired at " + grant.Expires.Format(time.RFC3339)}
	case !grant.Allows(scope):
		return &Refusal{http.StatusForbidden, fmt.Sprintf("this needs the %s scope, and the token has %s", scope, grant.Scope)}
	}
	return nil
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
