//go:build external

package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/auth/creds/credstest"
	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/web"
)

// scriptedAPI gives the replies that a sound cluster seldom does, chosen by the query.
func scriptedAPI() http.Handler {
	const line = `{"id":"a","shard":0,"time":"2027-01-05T10:00:00Z","message":"one line","fields":{}}`
	mux := http.NewServeMux()
	web.Routes(mux)
	search := func(w http.ResponseWriter, r *http.Request) {
		switch r.FormValue("q") {
		case "busy":
			http.Error(w, `{"summary":{"status":"busy","lines":0,"answered":[],"missing":[],"stats":{}}}`, http.StatusTooManyRequests)
		case "cut":
			fmt.Fprintln(w, line)
		default:
			fmt.Fprintln(w, line+"\n"+`{"summary":{"status":"complete","lines":1,"answered":[0],"missing":[],"stats":{"elapsed_ms":1}}}`)
		}
	}
	mux.HandleFunc("/api/v1/search", search)
	mux.HandleFunc("/api/v1/overview", search)
	mux.HandleFunc("/api/v1/tail", func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintln(w, `{"checkpoint":{"cursor":"1","gaps":[{"shard":2,"reason":"too far behind"}]}}`)
	})
	return mux
}

func TestPageNeverPassesTroubleForAnAnswer(t *testing.T) {
	t.Parallel()
	gateway := httptest.NewServer(web.Public(scriptedAPI()))
	defer gateway.Close()
	b := openBrowser(t, gateway.URL+"/?q=busy")
	b.expect(".verdict", "Busy")
	b.expect(".banner button", "Retry")
	b.typeOver("#query", "cut"+kb.Enter)
	b.expect(".verdict", "Failed")
	b.expect(".banner", "lines may be missing")
	b.typeOver("#query", "whole")
	b.click("button", "Live")
	b.expect(".banner", "shard 2: too far behind")
}

// guardedGateway serves the scripted API to those with a token.
func guardedGateway(t *testing.T) (url string, authority *creds.Authority, tokens *guard.Guard) {
	authority, member := credstest.New(t)
	tokens = guard.New(member)
	tokens.SetSettings(settings.Set{})
	gateway := httptest.NewServer(web.Public(tokens.Wrap(creds.Search, scriptedAPI())))
	t.Cleanup(gateway.Close)
	return gateway.URL, authority, tokens
}

func TestSignIn(t *testing.T) {
	t.Parallel()
	url, authority, tokens := guardedGateway(t)
	sender, _, _ := authority.NewToken("sender", creds.Ingest)
	reader, grant, _ := authority.NewToken("reader", creds.Search)

	b := openBrowser(t, url+"/?q=one")
	b.typeOver("[name=token]", "wrong"+kb.Enter)
	b.expect(".sign-in", "does not accept")
	b.typeOver("[name=token]", sender+kb.Enter)
	b.expect(".sign-in", "needs the search scope")
	b.typeOver("[name=token]", reader+kb.Enter)
	b.expect(".rows mark", "one")
	if evaluate[bool](b, `(location.href + JSON.stringify(localStorage) + document.cookie).includes(%s)`, reader) {
		t.Error("the token outlives the tab, or is in the URL")
	}
	b.do(chromedp.Reload())
	b.expect(".rows", "one line")

	b.click(".rows .row", "one line")
	tokens.SetSettings(settings.Of(settings.Revoked.Put(grant.ID, struct{}{})))
	b.press("r")
	b.expect(".sign-in", "no longer accepts")
	b.press(kb.Escape)
	b.expectNo("body", "one line")
}

func TestSignOutLeavesNoLinesAnywhere(t *testing.T) {
	t.Parallel()
	url, authority, _ := guardedGateway(t)
	reader, _, _ := authority.NewToken("reader", creds.Search)
	b := openBrowser(t, url+"/?q=one")
	other := b.newTab(url + "/?q=one")
	for _, tab := range []*browser{other, b} {
		tab.typeOver("[name=token]", reader+kb.Enter)
		tab.expect(".rows", "one line")
	}
	// Leaving by a link puts the first page in the browser's cache for Back.
	b.click(".brand", "")
	b.until("the second page", `location.search === '' && !!document.querySelector('.rows .row')`)
	b.click("button", "Sign out")
	b.expect(".sign-in", "needs a token")
	evaluate[bool](b, `sessionStorage.at = navigation.currentEntry.index, history.back(), true`)
	b.until("the first page, without its query", `navigation.currentEntry.index < sessionStorage.at && location.search === ''`)
	for _, tab := range []*browser{b, other} {
		tab.expect(".sign-in", "needs a token")
		tab.expectNo("body", "one line")
	}
}
