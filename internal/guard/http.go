package guard

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/shardlight/shardlight/internal/creds"
)

// Anyone is the scope of pages that hold no data, such as health checks.
const Anyone creds.Scope = ""

type callerKey struct{}

// CallerName names a client, for fair sharing: by its token and its address,
// since a fleet's senders often share one token.
func CallerName(grant creds.Grant, remoteAddr string) string {
	host, _, _ := net.SplitHostPort(remoteAddr)
	if grant.Name == "" {
		return host
	}
	return grant.Name + "@" + host
}

// Caller returns the CallerName of a guarded request.
func Caller(ctx context.Context) string {
	name, _ := ctx.Value(callerKey{}).(string)
	return name
}

// Wrap lets through to next the requests that have scope.
func (g *Guard) Wrap(scope creds.Scope, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Content-Type-Options", "nosniff")
		grant, err := g.admit(r, scope)
		if refusal, ok := errors.AsType[*Refusal](err); ok {
			Refuse(w, r, refusal)
			return
		}
		ctx, cancel := context.WithCancel(context.WithValue(r.Context(), callerKey{}, CallerName(grant, r.RemoteAddr)))
		defer cancel()
		if grant.ID != "" {
			request := &running{grant.ID, cancel}
			g.running.Store(request, nil)
			defer g.running.Delete(request)
		}
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

func (g *Guard) admit(r *http.Request, scope creds.Scope) (creds.Grant, error) {
	if g.credentials == nil && !IsLoopback((&url.URL{Host: r.Host}).Hostname()) {
		return creds.Grant{}, &Refusal{http.StatusForbidden, "without credentials, only localhost and loopback addresses are served"}
	}
	if scope == Anyone {
		return creds.Grant{}, nil
	}
	if fromAnotherSite(r) {
		return creds.Grant{}, &Refusal{http.StatusForbidden, "requests from other web sites are refused"}
	}
	return g.Authorize(r.Header.Get("Authorization"), scope)
}

// fromAnotherSite covers reads too, which http.CrossOriginProtection allows:
// the time that a search takes would tell another site what the logs hold.
func fromAnotherSite(r *http.Request) bool {
	if site := r.Header.Get("Sec-Fetch-Site"); site != "" {
		return site != "same-origin" && site != "none"
	}
	origin := r.Header.Get("Origin")
	if origin == "" {
		return false
	}
	u, err := url.Parse(origin)
	return err != nil || u.Host != r.Host
}

// IsLoopback reports whether host, a name or an address, means this machine
// whatever DNS says.
func IsLoopback(host string) bool {
	addr, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && addr.IsLoopback()
}

// Refuse writes the refusal as the reply to r.
func Refuse(w http.ResponseWriter, r *http.Request, refusal *Refusal) {
	switch refusal.Status {
	case http.StatusUnauthorized:
		w.Header().Add("WWW-Authenticate", `Bearer realm="shardlight"`)
		// Some shippers send a password only when asked. A browser would show
		// its own dialogue over the page's sign-in.
		if r.Header.Get("Sec-Fetch-Site") == "" {
			w.Header().Add("WWW-Authenticate", `Basic realm="shardlight"`)
		}
	case http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", "1")
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(refusal.Status)
	_ = json.NewEncoder(w).Encode(map[string]string{"error": refusal.Text}) // the client may be gone
}
