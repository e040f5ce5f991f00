package guard

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/shardlight/shardlight/internal/auth/audit"
	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/model/otlpstatus"
)

// Anyone is the scope of pages that hold no data, such as health checks.
const Anyone creds.Scope = ""

// Known is the scope of any client with a token or a sign-in that works, whatever its roles.
const Known creds.Scope = "known"

// CookieName names the cookie that holds a browser's sign-in. Its prefix keeps other hosts from setting it.
const CookieName = "__Host-shardlight"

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

// client is whoever made an HTTP request, as far as that has been proved.
type client struct {
	Principal
	// user is the engineer whom a proxy named.
	user string
}

// caller names the client for fair sharing. An engineer has one share, through any copy of the proxy.
func (c client) caller(r *http.Request) string {
	if c.user != "" {
		return c.user + " via " + c.grant.Name
	}
	return CallerName(c.grant, r.RemoteAddr)
}

// audit names the client in the request's audit entry.
func (c client) audit(r *http.Request) {
	entry := audit.EntryOf(r.Context())
	entry.Who, entry.TokenID, entry.Roles = c.Name, c.grant.ID, c.Roles
	if c.user != "" {
		entry.Proxy, entry.ForwardedFor = c.grant.Name, forwardedFor(r)
	}
}

// Caller returns the name under which a guarded request gets its fair share.
func Caller(ctx context.Context) string {
	name, _ := ctx.Value(callerKey{}).(string)
	return name
}

// Payer returns the engineer or the token that is charged for a guarded request's searches, from any address. It is "" without credentials.
func Payer(ctx context.Context) string { return PrincipalOf(ctx).Name }

// Wrap lets through to next the requests that have scope.
func (g *Guard) Wrap(scope creds.Scope, next http.Handler) http.Handler {
	return g.WrapAndReport(scope, next, func(*http.Request, int, string) {})
}

// WrapAndReport is Wrap, and passes each refusal's status and text to report.
func (g *Guard) WrapAndReport(scope creds.Scope, next http.Handler, report func(r *http.Request, status int, text string)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Content-Type-Options", "nosniff")
		who, err := g.admit(r, scope)
		if who.grant.ID != "" {
			who.audit(r)
		}
		if refusal, ok := errors.AsType[*Refusal](err); ok {
			report(r, refusal.Status, refusal.Text)
			Refuse(w, r, refusal)
			return
		}
		ctx, stop := g.Watch(context.WithValue(r.Context(), callerKey{}, who.caller(r)), who.Principal)
		defer stop()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

func (g *Guard) admit(r *http.Request, scope creds.Scope) (client, error) {
	if g.credentials == nil && !IsLoopback((&url.URL{Host: r.Host}).Hostname()) {
		return client{}, &Refusal{http.StatusForbidden, "without credentials, only localhost and loopback addresses are served"}
	}
	if scope == Anyone {
		return client{}, nil
	}
	token := tokenIn(r.Header.Get("Authorization"))
	if cookie, err := r.Cookie(CookieName); err == nil && token == "" {
		token = cookie.Value
	}
	principal, err := g.authorizeToken(token, scope)
	if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.Status == http.StatusForbidden && g.Vouch != nil {
		if unvouched := g.Vouch(r.Context()); unvouched != nil { // Its role may have just been given more.
			err = &Refusal{http.StatusServiceUnavailable, unvouched.Error()}
		} else {
			principal, err = g.authorizeToken(token, scope)
		}
	}
	who := client{Principal: principal}
	if who.grant.Scope == creds.Proxy {
		var userErr error
		who.user, userErr = g.userIn(r)
		who.Name, err = cmp.Or(who.user, who.Name), cmp.Or(err, userErr)
	}
	if fromAnotherSite(r, who.grant) {
		return who, &Refusal{http.StatusForbidden, "requests from other web sites are refused"}
	}
	return who, err
}

// fromAnotherSite covers reads too, which http.CrossOriginProtection allows:
// the time that a search takes would tell another site what the logs hold.
func fromAnotherSite(r *http.Request, grant creds.Grant) bool {
	if site := r.Header.Get("Sec-Fetch-Site"); site != "" {
		return site != "same-origin" && site != "none"
	}
	origin := r.Header.Get("Origin")
	if origin == "" || needsPreflight(r, grant) {
		return false
	}
	u, err := url.Parse(origin)
	if err != nil || u.Host == "" {
		return true
	}
	// A proxy puts its own target in Host. No browser speaks HTTP/1.0, but nginx does by default.
	localProxy := !r.ProtoAtLeast(1, 1) && IsLoopback(u.Hostname())
	return u.Host != r.Host && u.Host != r.Header.Get("X-Forwarded-Host") && !localProxy
}

// needsPreflight reports whether r has a header that a browser lets a page send
// to another site only once that site has agreed, which no member ever does.
// A proxy's token is no such header, since the proxy adds it to any request.
func needsPreflight(r *http.Request, grant creds.Grant) bool {
	ownBearer := grant.Scope != creds.Proxy && strings.HasPrefix(r.Header.Get("Authorization"), "Bearer ")
	return ownBearer || r.Header.Get("X-Requested-With") != ""
}

// IsLoopback reports whether host, a name or an address, means this machine
// whatever DNS says.
func IsLoopback(host string) bool {
	addr, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && addr.IsLoopback()
}

// Refuse writes the refusal as the reply to r, in the form that its protocol has for one.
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
	if otlpstatus.IsExport(r) {
		otlpstatus.Write(w, r, refusal.Status, refusal.Text)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(refusal.Status)
	_ = json.NewEncoder(w).Encode(map[string]string{"error": refusal.Text}) // the client may be gone
}
