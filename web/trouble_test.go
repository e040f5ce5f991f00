//go:build external

package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/shardlight/shardlight/internal/creds"
	"github.com/shardlight/shardlight/internal/guard"
	"github.com/shardlight/shardlight/web"
)

// scriptedAPI gives the replies that a sound cluster seldom does, chosen by the query.
func scriptedAPI() http.Handler {
	const line = `{"id":"a","shard":0,"time":"2027-01-05T10:00:00Z","message":"one line","fields":{}}`
	mux := http.NewServeMux()
	web.Routes(mux)
	mux.HandleFunc("/api/v1/search", func(w http.ResponseWriter, r *http.Request) {
		switch r.FormValue("q") {
		case "busy":
			http.Error(w, `{"summary":{"status":"busy","lines":0,"answered":[],"missing":[],"stats":{}}}`, http.StatusTooManyRequests)
		case "cut":
			fmt.Fprintln(w, line)
		default:
			fmt.Fprintln(w, line+"\n"+`{"summary":{"status":"complete","lines":1,"answered":[0],"missing":[],"stats":{"elapsed_ms":1}}}`)
		}
	})
	mux.HandleFunc("/api/v1/tail", func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintln(w, `{"checkpoint":{"cursor":"1","gaps":[{"shard":2,"reason":"too far behind"}]}}`)
	})
	return mux
}

func TestPageNeverPassesTroubleForAnAnswer(t *testing.T) {
	gateway := httptest.NewServer(web.Public(scriptedAPI()))
	defer gateway.Close()
	b := openBrowser(t, gateway.URL+"/?q=busy")
	b.expect(".verdict", "Busy")
	b.expect(".banner button", "Retry")
	b.typeOver("#query", "cut"+kb.Enter)
	b.expect(".verdict", "Failed")
	b.expect(".banner", "lines may be missing")
	b.click("button", "Live")
	b.expect(".banner", "shard 2: too far behind")
}

func TestSignIn(t *testing.T) {
	dir := t.TempDir()
	authority, err := creds.Create(dir, []string{"localhost"})
	if err != nil {
		t.Fatal(err)
	}
	member, err := creds.LoadMember(filepath.Join(dir, creds.MemberDir))
	if err != nil {
		t.Fatal(err)
	}
	sender, _, _ := authority.NewToken("sender", creds.Ingest)
	reader, grant, _ := authority.NewToken("reader", creds.Search)
	tokens := guard.New(member)
	tokens.SetRevoked(nil)
	gateway := httptest.NewServer(web.Public(tokens.Wrap(creds.Search, scriptedAPI())))
	defer gateway.Close()

	b := openBrowser(t, gateway.URL+"/?q=one")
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

	tokens.SetRevoked([]string{grant.ID})
	b.press("r")
	b.expect(".sign-in", "no longer accepts")
}
