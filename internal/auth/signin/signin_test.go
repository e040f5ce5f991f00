package signin

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/oauth2"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/audit"
	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/auth/creds/credstest"
	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/model/settings"
	testprovider "github.com/shardlight/shardlight/internal/testing/provider"
)

var quiet = slog.New(slog.DiscardHandler)

// site is a gateway's sign-in routes, and a provider.
type site struct {
	t *testing.T
	*httptest.Server
	provider  *testprovider.Provider
	authority *creds.Authority
	member    *creds.Member
	guard     *guard.Guard
}

func newSite(t *testing.T) *site { return newSiteBehind(t, "") }

func newSiteBehind(t *testing.T, redirectURL string) *site {
	s := &site{t: t, provider: testprovider.Start(t)}
	s.authority, s.member = credstest.New(t)
	g, roles := guard.New(s.member), settings.Of(settings.Roles.Put("search", settings.Role{Groups: []string{"team"}}))
	g.SetSettings(roles)
	s.guard = g
	service, err := New(Config{Issuer: s.provider.Issuer(), ClientID: s.provider.ClientID, ClientSecretFile: s.provider.SecretFile, RedirectURL: redirectURL}, s.member, g, quiet)
	if err != nil {
		t.Fatal(err)
	}
	mux, trail := http.NewServeMux(), audit.NewLog(slog.DiscardHandler)
	t.Cleanup(trail.Close)
	service.Routes(mux, trail)
	mux.Handle("/{$}", g.Wrap(guard.Known, Me(func() settings.Set { return roles })))
	s.Server = httptest.NewTLSServer(mux)
	t.Cleanup(s.Close)
	return s
}

// browser keeps cookies, and follows no redirect by itself.
func (s *site) browser() *http.Client {
	jar, _ := cookiejar.New(nil)
	return &http.Client{Transport: s.Client().Transport, Jar: jar, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

// visit returns where a reply leads, or else its body.
func (s *site) visit(b *http.Client, address string, want int, headers ...string) string {
	s.t.Helper()
	r, _ := http.NewRequest(http.MethodGet, address, nil)
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	reply, err := b.Do(r)
	if err != nil {
		s.t.Fatal(err)
	}
	defer reply.Body.Close()
	body, _ := io.ReadAll(reply.Body)
	if reply.StatusCode != want {
		s.t.Fatalf("%.80s: got %s, want %d: %s", address, reply.Status, want, body)
	}
	if next, err := reply.Location(); err == nil {
		return next.String()
	}
	return string(body)
}

// toCallback goes as far as the provider's redirect. change may alter the request to the provider.
func (s *site) toCallback(b *http.Client, query string, change func(url.Values)) string {
	s.t.Helper()
	address, params, _ := strings.Cut(s.visit(b, s.URL+"/api/v1/signin"+query, 302), "?")
	values, _ := url.ParseQuery(params)
	if values.Get("code_challenge_method") != "S256" {
		s.t.Errorf("no PKCE in %s", params)
	}
	if change != nil {
		change(values)
	}
	return s.visit(b, address+"?"+values.Encode(), 302)
}

func (s *site) signIn(b *http.Client) (me api.Me) {
	s.t.Helper()
	if err := json.Unmarshal([]byte(s.visit(b, s.visit(b, s.toCallback(b, "", nil), 302), 200)), &me); err != nil {
		s.t.Fatal(err)
	}
	return me
}

func TestOnlyTheBrowserThatStartedASignInCanFinishIt(t *testing.T) {
	s := newSite(t)
	b, other := s.browser(), s.browser()
	callback := s.toCallback(b, "", nil)
	s.toCallback(other, "", nil)
	s.visit(other, callback, 400)
	s.visit(other, s.URL, 401)

	secondTab := s.toCallback(b, "", nil)
	s.visit(b, s.visit(b, callback, 302), 200)
	s.visit(b, callback, 400)
	s.visit(b, secondTab, 302)

	s.visit(b, s.URL, 403, "Sec-Fetch-Site", "same-site")
	s.visit(b, s.URL, 403, "Origin", "https://other.example")
}

func TestAnAnswerToAnotherRequestIsRefused(t *testing.T) {
	s := newSite(t)
	for name, value := range map[string]string{"nonce": "another", "code_challenge": oauth2.S256ChallengeFromVerifier("another")} {
		b := s.browser()
		s.visit(b, s.toCallback(b, "", func(v url.Values) { v.Set(name, value) }), 503)
		s.visit(b, s.URL, 401)
	}
	b := s.browser()
	if said := s.visit(b, s.toCallback(b, "", nil)+"&error=access_denied", 403); !strings.Contains(said, "access_denied") {
		t.Error(said)
	}
	s.provider.FastForward(-24 * time.Hour) // Its ID tokens have then run out.
	s.visit(b, s.toCallback(b, "", nil), 503)
	s.visit(b, s.URL, 401)
}

func TestASignInMovesToTheHostThatItWillEndAt(t *testing.T) {
	const proxy = "https://logs.example/shardlight"
	s := newSiteBehind(t, proxy+CallbackPath)
	b := s.browser()
	moved, ok := strings.CutPrefix(s.visit(b, s.URL+"/api/v1/signin", 302), proxy)
	if !ok {
		t.Fatal("the browser was sent to", moved)
	}
	// The test plays the proxy, which gives the gateway its own Host.
	callback, ok := strings.CutPrefix(s.visit(b, s.visit(b, s.URL+moved, 302), 302), proxy)
	if !ok {
		t.Fatal("the provider sent the browser to", callback)
	}
	s.visit(b, s.visit(b, s.URL+callback, 302), 200)
}

func TestGroups(t *testing.T) {
	s := newSite(t)
	s.provider.Next("ana", "team", "chess")
	me := s.signIn(s.browser())
	if me.Name != "ana@example.com" || fmt.Sprint(me.Groups, me.Roles, me.Read, me.Write) != "[team chess] [search] [default] []" || time.Until(me.Expires) < 11*time.Hour {
		t.Errorf("%+v", me)
	}
	s.provider.Next("bo")
	if me := s.signIn(s.browser()); !me.SignedIn || len(me.Roles)+len(me.Read) > 0 {
		t.Errorf("with no groups: %+v", me)
	}
	many := []string{"team"}
	for i := range 500 {
		many = append(many, fmt.Sprintf("%036d", i))
	}
	s.provider.Next("cy", many...)
	if me := s.signIn(s.browser()); fmt.Sprint(me.Groups, me.Roles) != "[team] [search]" {
		t.Errorf("with more groups than a cookie holds: %+v", me)
	}
}

func TestClaims(t *testing.T) {
	f := func(id, info, groupsClaim string, want *engineer) {
		t.Helper()
		var stated [2]claims
		if err := json.Unmarshal([]byte("["+id+","+info+"]"), &stated); err != nil {
			t.Fatal(err)
		}
		if got, err := engineerOf(stated[0], stated[1], groupsClaim); (err != nil) != (want == nil) || want != nil && !reflect.DeepEqual(got, *want) {
			t.Errorf("%s and %s: got %+v, %v", id, info, got, err)
		}
	}
	f(`{"sub":"1","email":"a@b","groups":["x","y"]}`, `{}`, "groups", &engineer{"1", "a@b", []string{"1"}, []string{"x", "y"}})
	f(`{"sub":"1","email":"a@b","email_verified":false,"groups":"x"}`, `{}`, "groups", &engineer{"1", "1", []string{"a@b"}, []string{"x"}})
	f(`{"sub":"1","email":"a@b","email_verified":"false","preferred_username":"a"}`, `{}`, "groups", &engineer{"1", "a", []string{"1", "a@b"}, nil})
	f(`{"sub":"1","groups":null}`, `{}`, "groups", &engineer{"1", "1", nil, nil})
	f(`{"sub":"1","groups":{"x":1}}`, `{}`, "groups", nil)
	f(`{"sub":"a\nb"}`, `{}`, "groups", nil)
	f(`{}`, `{}`, "groups", nil)

	f(`{"sub":"1","groups":["x"]}`, `{"email":"a@b","preferred_username":"a"}`, "groups", &engineer{"1", "a@b", []string{"1", "a"}, []string{"x"}})
	f(`{"sub":"1","email":"a@b"}`, `{"email_verified":false}`, "groups", &engineer{"1", "1", []string{"a@b"}, nil})
	f(`{"sub":"1","groups":null}`, `{"groups":["x"]}`, "groups", &engineer{"1", "1", nil, []string{"x"}})
	f(`{"sub":"1","access":{"a.b":{"roles":["x"]}}}`, `{}`, "access.a.b.roles", &engineer{"1", "1", nil, []string{"x"}})
	f(`{"sub":"1","https://a.example/groups":["x"]}`, `{}`, "https://a.example/groups", &engineer{"1", "1", nil, []string{"x"}})
	f(`{"sub":"1","_claim_names":{"groups":"src1"}}`, `{}`, "groups", nil)
}

func TestASignOutEndsEverySignInThatDidNotKnowOfIt(t *testing.T) {
	for _, name := range []string{"ana@example.com", "ID-Ana"} {
		for _, controlsClock := range []time.Duration{-time.Hour, time.Hour} {
			s := newSite(t)
			b, known := s.browser(), settings.Set{}
			for range 2 {
				s.provider.Next("ana")
				s.signIn(b)
				controlsClock -= time.Minute
				known = known.With(1, settings.SignOuts.Put(settings.EverySignInOf(name), settings.NextSignOut(known, time.Now().Add(controlsClock))))
				s.guard.SetSettings(known)
				s.visit(b, s.URL, 401)
			}
		}
	}
}

func TestASignInThatDoesNotListItsNamesEndsWithAnybodys(t *testing.T) {
	s := newSite(t)
	listed, unlisted := creds.NewSignIn("bo", []string{"team"}), creds.NewSignIn("ana@example.com", []string{"team"})
	unlisted.Aliases = nil
	expect := func(grant creds.Grant, status int) {
		t.Helper()
		s.visit(s.browser(), s.URL, status, "Cookie", guard.CookieName+"="+s.member.SignInToken(grant))
	}
	at := unlisted.Issued.Add(time.Second)
	known := settings.Set{}.With(1, settings.SignOuts.Put("anothersid22", at))
	s.guard.SetSettings(known)
	expect(unlisted, 200)
	s.guard.SetSettings(known.With(2, settings.SignOuts.Put(settings.EverySignInOf("id-ana"), at)))
	expect(unlisted, 401)
	expect(listed, 200)
}

func TestASignInFitsBehindAProxy(t *testing.T) {
	s := newSite(t)
	if to := s.visit(s.browser(), s.URL+"/api/v1/signin", 302, "X-Forwarded-Host", "logs.example:443"); !strings.Contains(to, url.QueryEscape("https://logs.example"+CallbackPath)) {
		t.Error("the browser was sent to", to)
	}
	groups := []string{"team"}
	for len(groups) < 80 {
		for _, query := range []string{"", "?port=16001&challenge=" + oauth2.S256ChallengeFromVerifier("v")} {
			s.provider.Next("ana", groups...)
			b := s.browser()
			reply, err := b.Get(s.toCallback(b, query, nil))
			if err != nil {
				t.Fatal(err)
			}
			reply.Body.Close()
			if head, _ := httputil.DumpResponse(reply, false); reply.StatusCode != http.StatusFound || len(head) > 4000 {
				t.Errorf("%d groups, %q: %s, with %d bytes of headers", len(groups), query, reply.Status, len(head))
			}
		}
		groups = append(groups, strings.Repeat("a", 36), strings.Repeat("b", 36), strings.Repeat("c", 36))
	}
}

func TestATerminalsCodeNeedsItsVerifier(t *testing.T) {
	s := newSite(t)
	b, verifier := s.browser(), oauth2.GenerateVerifier()
	query := "?port=16001&challenge=" + oauth2.S256ChallengeFromVerifier(verifier)
	s.visit(b, s.URL+"/api/v1/signin"+query, 403, "Sec-Fetch-Site", "cross-site")
	for _, bad := range []string{"?port=16001", "?challenge=x", strings.Replace(query, "16001", "80", 1), strings.Replace(query, "16001", "1@a", 1)} {
		s.visit(b, s.URL+"/api/v1/signin"+bad, 400)
	}
	code, ok := strings.CutPrefix(s.visit(b, s.toCallback(b, query, nil), 302), "http://127.0.0.1:16001/?code=")
	if !ok {
		t.Fatal("the browser was sent to", code)
	}
	s.visit(b, s.URL, 401)
	s.visit(b, s.URL, 401, "Authorization", "Bearer sls."+code)
	stale := s.member.Seal(codePurpose, handOver{Token: "old", Challenge: oauth2.S256ChallengeFromVerifier(verifier), Expires: time.Now()})
	for proof, works := range map[api.SignInProof]bool{{Code: code, Verifier: verifier}: true, {Code: code, Verifier: "guess"}: false, {Code: stale, Verifier: verifier}: false, {}: false} {
		body, _ := json.Marshal(proof)
		reply, err := b.Post(s.URL+"/api/v1/signin/token", "application/json", strings.NewReader(string(body)))
		if err != nil {
			t.Fatal(err)
		}
		var got api.SignInToken
		_ = json.NewDecoder(reply.Body).Decode(&got)
		reply.Body.Close()
		if (got.Token != "") != works {
			t.Errorf("%+v: %s", proof, reply.Status)
		} else if works {
			s.visit(b, s.URL, 200, "Authorization", "Bearer "+got.Token)
		}
	}
}

func TestWhatEndsASignIn(t *testing.T) {
	s := newSite(t)
	b := s.browser()
	s.signIn(b)

	old := creds.NewSignIn("ana", []string{"team"})
	old.Expires = time.Now()
	_, foreign := credstest.New(t)
	for _, token := range []string{
		s.member.SignInToken(old), foreign.SignInToken(creds.NewSignIn("ana", nil)), "sls.", "sls.AAAA",
		s.member.SignInToken(creds.Grant{ID: "a", Name: "ana", Scope: creds.Admin}),
	} {
		s.visit(s.browser(), s.URL, 401, "Cookie", guard.CookieName+"="+token)
	}

	if err := s.authority.Renew(nil); err != nil {
		t.Fatal(err)
	}
	s.visit(b, s.URL, 200)
	if _, err := s.authority.RevokeReplaced(); err != nil {
		t.Fatal(err)
	}
	s.visit(b, s.URL, 401)
}

func TestMistakesInTheFlags(t *testing.T) {
	_, member := credstest.New(t)
	_, keyless := credstest.New(t)
	if err := os.Remove(filepath.Join(keyless.Dir, creds.SignInKeyFile)); err != nil {
		t.Fatal(err)
	}
	keyless, err := creds.LoadMember(keyless.Dir)
	if err != nil {
		t.Fatal(err)
	}
	const issuer = "https://login.example"
	for want, c := range map[string]struct {
		config Config
		member *creds.Member
	}{
		"needs both":          {Config{Issuer: issuer}, member},
		"needs --credentials": {Config{Issuer: issuer, ClientID: "a"}, nil},
		"an https URL, and":   {Config{Issuer: "http://login.example", ClientID: "a"}, member},
		"that ends with":      {Config{Issuer: issuer, ClientID: "a", RedirectURL: "https://logs.example/"}, member},
		"no such file":        {Config{Issuer: issuer, ClientID: "a", ClientSecretFile: filepath.Join(t.TempDir(), "absent")}, member},
		"credentials renew":   {Config{Issuer: issuer, ClientID: "a"}, keyless},
	} {
		if _, err := New(c.config, c.member, nil, quiet); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
