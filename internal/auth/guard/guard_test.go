package guard_test

import (
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/auth/creds/credstest"
	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/model/settings"
)

func status(g *guard.Guard, scope creds.Scope, host string, headers ...string) int {
	r := httptest.NewRequest(http.MethodGet, "/", nil)
	r.Host = host
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	w := httptest.NewRecorder()
	g.Wrap(scope, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(w, r)
	return w.Code
}

func TestOtherSitesAreRefusedOnLoopback(t *testing.T) {
	for _, c := range []struct {
		host    string
		headers []string
		want    int
	}{
		{"127.0.0.1:7480", nil, 200},
		{"[::1]:7480", nil, 200},
		{"localhost:7480", []string{"Origin", "http://localhost:7480"}, 200},
		{"localhost:7480", []string{"Sec-Fetch-Site", "same-origin"}, 200},
		{"localhost:7480", []string{"Sec-Fetch-Site", "none"}, 200},
		{"rebound.example:7480", []string{"Sec-Fetch-Site", "same-origin"}, 403},
		{"localhost.example", nil, 403},
		{"localhost:7480", []string{"Origin", "http://localhost:3000"}, 403},
		{"localhost:7480", []string{"Origin", "null"}, 403},
		{"localhost:7480", []string{"Origin", "http://logs.example", "X-Forwarded-Host", "logs.example"}, 200},
		{"localhost:7480", []string{"Origin", "http://other.example", "X-Forwarded-Host", "logs.example"}, 403},
		{"localhost:7480", []string{"Origin", "http://logs.example", "X-Requested-With", "page"}, 200},
		{"localhost:7480", []string{"Origin", "http://other.example", "Authorization", "Basic YTpi"}, 403},
		{"localhost:7480", []string{"Sec-Fetch-Site", "cross-site", "X-Requested-With", "page"}, 403},
		{"localhost:7480", []string{"Sec-Fetch-Site", "same-site"}, 403},
		{"localhost:7480", []string{"Sec-Fetch-Site", "cross-site"}, 403},
	} {
		if got := status(guard.New(nil), creds.Search, c.host, c.headers...); got != c.want {
			t.Errorf("%s %v: got %d, want %d", c.host, c.headers, got, c.want)
		}
	}
}

func newCluster(t *testing.T) (*guard.Guard, func(creds.Scope) (token, id string)) {
	authority, member := credstest.New(t)
	return guard.New(member), func(scope creds.Scope) (string, string) {
		token, grant, err := authority.NewToken("on.call", scope)
		if err != nil {
			t.Fatal(err)
		}
		return token, grant.ID
	}
}

func TestTokens(t *testing.T) {
	g, issue := newCluster(t)
	_, issueElsewhere := newCluster(t)
	search, _ := issue(creds.Search)
	ingest, _ := issue(creds.Ingest)
	admin, _ := issue(creds.Admin)
	foreign, _ := issueElsewhere(creds.Admin)
	revoked, revokedID := issue(creds.Search)

	if got := status(g, creds.Search, "logs", "Authorization", "Bearer "+search); got != 503 {
		t.Errorf("before revocations are known: got %d", got)
	}
	g.SetSettings(settings.Of(settings.Revoked.Put(revokedID, struct{}{})))
	for header, want := range map[string]int{
		"Bearer " + search: 200,
		"bearer " + admin:  200,
		"Basic " + base64.StdEncoding.EncodeToString([]byte("anyone:"+search)): 200,
		"":                  401,
		"Bearer ":           401,
		"Basic !":           401,
		"Bearer " + foreign: 401,
		"Bearer " + revoked: 401,
		"Bearer " + strings.Replace(ingest, ".ingest.", ".admin.", 1): 401,
		"Bearer " + ingest: 403,
	} {
		if got := status(g, creds.Search, "logs", "Authorization", header); got != want {
			t.Errorf("%q: got %d, want %d", header, got, want)
		}
	}
}

func TestRevokingEndsARunningRequest(t *testing.T) {
	g, issue := newCluster(t)
	token, id := issue(creds.Search)
	g.SetSettings(settings.Set{})
	r := httptest.NewRequest(http.MethodGet, "/", nil)
	r.Header.Set("Authorization", "Bearer "+token)
	var ended error
	g.Wrap(creds.Search, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		g.SetSettings(settings.Of(settings.Revoked.Put(id, struct{}{})))
		ended = r.Context().Err()
	})).ServeHTTP(httptest.NewRecorder(), r)
	if ended == nil {
		t.Fatal("the request outlived its token")
	}
}

func TestOnlyAProxyGivesItsUsersTheirOwnShares(t *testing.T) {
	g, issue := newCluster(t)
	g.SetSettings(settings.Set{})
	g.UserHeader = "X-Forwarded-Email"
	for scope, want := range map[creds.Scope]string{creds.Proxy: "ana via on.call", creds.Search: "on.call@192.0.2.1", creds.Admin: "on.call@192.0.2.1"} {
		token, _ := issue(scope)
		r := httptest.NewRequest(http.MethodGet, "/", nil)
		r.Header = http.Header{"Authorization": {"Bearer " + token}, "X-Forwarded-Email": {"ana"}, "X-Forwarded-User": {"bo"}}
		var got string
		g.Wrap(creds.Search, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			got = guard.Caller(r.Context())
		})).ServeHTTP(httptest.NewRecorder(), r)
		if got != want {
			t.Errorf("%s: got %q, want %q", scope, got, want)
		}
	}
}
