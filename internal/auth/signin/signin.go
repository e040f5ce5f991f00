// Package signin signs engineers in by OpenID Connect, with the authorization code flow and PKCE.
//
//	browser ─▶ GET /api/v1/signin            a cookie holds the attempt; on to the provider
//	browser ─▶ GET /api/v1/signin/callback   any gateway exchanges the code, and seals the name and groups
//
// For the page, the callback puts the sign-in in a cookie. A terminal starts the flow with a port and a
// challenge of its own. The callback then sends the browser to that port on loopback, with a code that is
// worth nothing without the terminal's verifier:
//
//	terminal ─▶ POST /api/v1/signin/token    the code and the verifier, for the sign-in as a bearer token
//
// Gateways keep nothing between steps, and nobody asks the provider again until the sign-in runs out.
package signin

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"html"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/oauth2"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/audit"
	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/base/strictjson"
	"github.com/shardlight/shardlight/internal/base/throttle"
)

// CallbackPath is where the provider sends the browser back.
const CallbackPath = "/api/v1/signin/callback"

const (
	// attemptLife allows for a second factor, and codeLife for pasting a code into a terminal.
	attemptLife, codeLife = 10 * time.Minute, 5 * time.Minute
	// attemptCookie is followed by the attempt's state, so that several tabs can sign in at once.
	attemptCookie = "__Host-shardlight-attempt-"
	codePurpose   = "code"
	// maxTokenBytes leaves room for the cookie's name in the 4,096 bytes that a browser keeps.
	maxTokenBytes = 3900
	// roomyTokenBytes leaves room for the other headers in the 4,096 bytes that nginx allows all of a reply's.
	roomyTokenBytes = 3400
	maxProofBytes   = 16 << 10
	// maxExchanges bounds the callbacks that wait for the provider, since anybody can cause one.
	maxExchanges = 64
)

// Config is a gateway's --oidc flags. With no Issuer, nobody can sign in at that gateway.
type Config struct {
	Issuer, ClientID string
	// ClientSecretFile is empty for a public client.
	ClientSecretFile string
	GroupsClaim      string
	// RedirectURL, by default, is CallbackPath at the host that the browser asked for.
	RedirectURL string
}

// Service serves the steps of signing in. None of them needs a token.
type Service struct {
	provider    *provider // nil if there is none
	credentials *creds.Member
	guard       *guard.Guard
	log         *slog.Logger
	failures    *throttle.Limiter // of their log
	exchanges   chan struct{}     // a semaphore
}

// New checks the configuration. It makes no connection.
func New(config Config, credentials *creds.Member, g *guard.Guard, log *slog.Logger) (*Service, error) {
	s := &Service{credentials: credentials, guard: g, log: log, failures: throttle.New(0.2, 10), exchanges: make(chan struct{}, maxExchanges)}
	switch {
	case config.Issuer+config.ClientID+config.ClientSecretFile+config.RedirectURL == "":
		return s, nil
	case config.Issuer == "" || config.ClientID == "":
		return nil, errors.New("signing in needs both --oidc-issuer and --oidc-client-id")
	case credentials == nil:
		return nil, errors.New("--oidc-issuer needs --credentials, since without them a gateway lets everybody in")
	case !isSecureURL(config.Issuer):
		return nil, fmt.Errorf("--oidc-issuer must be an https URL, and is %q", config.Issuer)
	case config.RedirectURL != "" && (!isSecureURL(config.RedirectURL) || !strings.HasSuffix(config.RedirectURL, CallbackPath)):
		return nil, fmt.Errorf("--oidc-redirect-url must be an https URL that ends with %s", CallbackPath)
	}
	config.GroupsClaim = cmp.Or(config.GroupsClaim, "groups")
	s.provider = &provider{config: config, client: &http.Client{Timeout: providerPatience}}
	if config.ClientSecretFile != "" {
		secret, err := os.ReadFile(config.ClientSecretFile)
		if err != nil {
			return nil, fmt.Errorf("--oidc-client-secret-file: %w", err)
		}
		s.provider.secret = strings.TrimSpace(strings.TrimPrefix(string(secret), "\ufeff"))
		if s.provider.secret == "" {
			return nil, fmt.Errorf("--oidc-client-secret-file: %s is empty", config.ClientSecretFile)
		}
	}
	return s, credentials.CheckSignInKey()
}

func isSecureURL(text string) bool {
	u, err := url.Parse(text)
	return err == nil && u.Host != "" && (u.Scheme == "https" || u.Scheme == "http" && guard.IsLoopback(u.Hostname()))
}

// Routes adds the steps to mux. The one that completes a sign-in is audited in trail.
func (s *Service) Routes(mux *http.ServeMux, trail *audit.Log) {
	mux.HandleFunc("GET /api/v1/signin/offer", s.serveOffer)
	mux.Handle("GET /api/v1/signin", s.step(s.start))
	mux.Handle("GET "+CallbackPath, trail.Wrap(s.step(s.finish)))
	mux.Handle("POST /api/v1/signin/token", s.step(s.collect))
}

func (s *Service) serveOffer(w http.ResponseWriter, _ *http.Request) {
	var offer api.SignInOffer
	if s.provider != nil {
		issuer, _ := url.Parse(s.provider.config.Issuer) // New has checked it.
		offer.Provider = issuer.Host
		if page, ok := strings.CutSuffix(s.provider.config.RedirectURL, CallbackPath); ok {
			offer.Page = page + "/"
		}
	}
	writeJSON(w, offer)
}

// step reports a refusal as a page to a browser that is navigating, and as JSON to a program.
func (s *Service) step(serve func(http.ResponseWriter, *http.Request) *guard.Refusal) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Referrer-Policy", "no-referrer")
		refused := refusal(http.StatusNotFound, "this gateway has no --oidc-issuer, so it takes only tokens")
		if s.provider != nil && s.credentials.CheckSignInKey() != nil {
			refused = refusal(http.StatusServiceUnavailable, "this gateway cannot use its %s; its log says why. Tokens still work", creds.SignInKeyFile)
		} else if s.provider != nil {
			refused = serve(w, r)
		}
		if refused == nil {
			return
		}
		if entry := audit.EntryOf(r.Context()); entry.Who == "" {
			entry.Verdict = "denied" // So the log limits these entries, as it does other strangers'.
		}
		if strings.Contains(r.Header.Get("Accept"), "text/html") {
			showRefusal(w, r, refused)
		} else {
			guard.Refuse(w, r, refused)
		}
	})
}

const refusalPage = `<!doctype html><meta name="viewport" content="width=device-width"><title>Shardlight</title>
<p>Signing in failed: %s.<p><a href="%s">Back to Shardlight</a>`

func showRefusal(w http.ResponseWriter, r *http.Request, refused *guard.Refusal) {
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", "default-src 'none'; frame-ancestors 'none'")
	w.WriteHeader(refused.Status)
	back := strings.Repeat("../", strings.Count(r.URL.Path, "/")-1) // The page, under whatever path a proxy gives it.
	fmt.Fprintf(w, refusalPage, html.EscapeString(refused.Text), back)
}

func refusal(status int, format string, args ...any) *guard.Refusal {
	return &guard.Refusal{Status: status, Text: fmt.Sprintf(format, args...)}
}

// attempt is a sign-in that is under way. Its browser keeps it, sealed.
type attempt struct {
	State, Nonce, Verifier string
	Redirect               string
	Expires                time.Time
	// Port and Challenge are set if a terminal is signing in.
	Port      int
	Challenge string
}

var validChallenge = regexp.MustCompile(`^[A-Za-z0-9_-]{43}$`)

func (s *Service) start(w http.ResponseWriter, r *http.Request) *guard.Refusal {
	a := attempt{
		State: rand.Text(), Nonce: rand.Text(), Verifier: oauth2.GenerateVerifier(),
		Redirect: cmp.Or(s.provider.config.RedirectURL, "https://"+browsersHost(r)+CallbackPath), Expires: time.Now().Add(attemptLife),
	}
	query := r.URL.Query()
	if query.Has("port") || query.Has("challenge") {
		port, err := strconv.ParseUint(query.Get("port"), 10, 16)
		if err != nil || port < 1024 || !validChallenge.MatchString(query.Get("challenge")) {
			return refusal(http.StatusBadRequest, "a terminal must give a port from 1024 up, and a challenge as in PKCE's S256")
		}
		// Another site must not start a sign-in that is handed to a program on the engineer's machine.
		if site := r.Header.Get("Sec-Fetch-Site"); site != "" && site != "none" {
			return refusal(http.StatusForbidden, "this address is for `shardlight login`; if that printed it, paste it into the address bar")
		}
		a.Port, a.Challenge = int(port), query.Get("challenge")
	}
	// The attempt's cookie must be set on the host that the browser will come back to.
	if back, _ := url.Parse(s.provider.config.RedirectURL); back.Host != "" && back.Host != browsersHost(r) && !query.Has("moved") {
		query.Set("moved", "1")
		return redirect(w, strings.TrimSuffix(a.Redirect, "/callback")+"?"+query.Encode())
	}
	address, err := s.provider.address(a)
	if err != nil {
		return s.providerFailed(err)
	}
	// Lax, since the provider sends the browser back from its own site.
	setCookie(w, attemptCookie+a.State, s.credentials.Seal(attemptCookie, a), attemptLife, http.SameSiteLaxMode)
	return redirect(w, address)
}

// browsersHost returns the host that the browser asked for. A client can forge X-Forwarded-Host just as it can
// Host, and gains nothing by either: the provider sends browsers back only to addresses that are registered there.
func browsersHost(r *http.Request) string {
	forwarded, _, _ := strings.Cut(r.Header.Get("X-Forwarded-Host"), ",")
	return strings.TrimSuffix(cmp.Or(strings.TrimSpace(forwarded), r.Host), ":443")
}

func (s *Service) providerFailed(err error) *guard.Refusal {
	if s.failures.Allow() {
		s.log.Warn("a sign-in failed at the provider", "issuer", s.provider.config.Issuer, "error", err.Error())
	}
	if _, ok := errors.AsType[unreadable](err); ok {
		return refusal(http.StatusForbidden, "the provider's answer cannot be used: %v", err)
	}
	return refusal(http.StatusServiceUnavailable, "the provider cannot be reached, or did not confirm the sign-in; the gateway's log says why. Tokens still work")
}

func (s *Service) finish(w http.ResponseWriter, r *http.Request) *guard.Refusal {
	var a attempt
	query := r.URL.Query()
	cookie, err := r.Cookie(attemptCookie + query.Get("state"))
	if err != nil || !s.credentials.Open(attemptCookie, cookie.Value, &a) || a.State != query.Get("state") || time.Now().After(a.Expires) {
		return refusal(http.StatusBadRequest, "this browser did not start it, or that was over %.0f minutes ago; start again", attemptLife.Minutes())
	}
	setCookie(w, cookie.Name, "", 0, http.SameSiteLaxMode)
	if query.Has("error") {
		return refusal(http.StatusForbidden, "the provider says %.300q", cmp.Or(query.Get("error_description"), query.Get("error")))
	}
	who, refused := s.identify(r.Context(), a, query.Get("code"))
	if refused != nil {
		return refused
	}
	grant := creds.NewSignIn(who.name, who.groups)
	grant.Aliases = append(grant.Aliases, who.aliases...)
	grant.Issued = s.guard.LastSignOut(grant.Names()).Add(time.Nanosecond)
	entry := audit.EntryOf(r.Context())
	entry.Who, entry.TokenID, entry.Request = grant.Name, grant.ID, url.Values{"subject": {who.subject}, "group": who.groups}.Encode()
	secret, refused := s.secretOf(grant, a)
	if refused != nil {
		return refused
	}
	entry.Verdict = "done"
	if a.Port != 0 {
		return redirect(w, fmt.Sprintf("http://127.0.0.1:%d/?code=%s", a.Port, secret))
	}
	setCookie(w, guard.CookieName, secret, time.Until(grant.Expires), http.SameSiteStrictMode)
	return redirect(w, "../../../") // The page, under whatever path a proxy gives it.
}

func (s *Service) identify(ctx context.Context, a attempt, code string) (engineer, *guard.Refusal) {
	select {
	case s.exchanges <- struct{}{}:
		defer func() { <-s.exchanges }()
	default:
		return engineer{}, refusal(http.StatusServiceUnavailable, "%d sign-ins are waiting for the provider; start again", maxExchanges)
	}
	who, err := s.provider.identify(ctx, a, code)
	if err != nil {
		return engineer{}, s.providerFailed(err)
	}
	return who, nil
}

// secretOf returns the page's cookie, or a terminal's code. It keeps every group
// that fits, so that a role which is given to one later needs no new sign-in.
func (s *Service) secretOf(grant creds.Grant, a attempt) (string, *guard.Refusal) {
	seal := func() string {
		token := s.credentials.SignInToken(grant)
		if a.Port == 0 {
			return token
		}
		return s.credentials.Seal(codePurpose, handOver{Token: token, Challenge: a.Challenge, Expires: time.Now().Add(codeLife)})
	}
	if len(seal()) > roomyTokenBytes {
		grant.Groups = s.guard.GroupsWithRoles(grant.Groups)
	}
	if len(s.credentials.SignInToken(grant)) > maxTokenBytes {
		return "", refusal(http.StatusForbidden, "%s is in %d groups that have roles, and their names do not fit in a cookie", grant.Name, len(grant.Groups))
	}
	return seal(), nil
}

// handOver is what a terminal's code holds.
type handOver struct {
	Token, Challenge string
	Expires          time.Time
}

func (s *Service) collect(w http.ResponseWriter, r *http.Request) *guard.Refusal {
	var proof api.SignInProof
	if err := strictjson.Decode(http.MaxBytesReader(w, r.Body, maxProofBytes), &proof); err != nil {
		return refusal(http.StatusBadRequest, "the request is not the expected JSON object: %v", err)
	}
	var h handOver
	challenge := oauth2.S256ChallengeFromVerifier(proof.Verifier)
	if !s.credentials.Open(codePurpose, proof.Code, &h) || time.Now().After(h.Expires) || subtle.ConstantTimeCompare([]byte(challenge), []byte(h.Challenge)) != 1 {
		return refusal(http.StatusForbidden, "the code is not for this terminal, or is over %.0f minutes old", codeLife.Minutes())
	}
	writeJSON(w, api.SignInToken{Token: h.Token})
	return nil
}

// setCookie with no life removes the cookie.
func setCookie(w http.ResponseWriter, name, value string, life time.Duration, sameSite http.SameSite) {
	http.SetCookie(w, &http.Cookie{Name: name, Value: value, Path: "/", MaxAge: cmp.Or(int(life.Seconds()), -1), Secure: true, HttpOnly: true, SameSite: sameSite})
}

// redirect leaves a relative address as it is, which http.Redirect does not.
func redirect(w http.ResponseWriter, address string) *guard.Refusal {
	w.Header().Set("Location", address)
	w.WriteHeader(http.StatusFound)
	return nil
}

func writeJSON(w http.ResponseWriter, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(w).Encode(body) // The client may be gone.
}
