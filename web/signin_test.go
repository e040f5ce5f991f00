//go:build external

package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/security"
	"github.com/chromedp/chromedp"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/provider"
)

func TestSignInThroughAProvider(t *testing.T) {
	t.Parallel()
	p := provider.Start(t) // at 127.0.0.1, which is another site than the gateways' localhost
	c := clustertest.StartSecured(t, p.Flags()...)
	const roles = "roles: {dev: {read: [default], groups: [devs]}}"
	c.Apply(roles)
	c.MustRun("ship", c.File("the parcel is late\nanother line\n"), "--state", t.TempDir())

	b := openBrowser(t, "about:blank")
	_, err := chromedp.CallBrowser(b.ctx, security.SetIgnoreCertificateErrors, security.SetIgnoreCertificateErrorsParams{Ignore: true}) // It lacks the cluster's authority.
	b.must(err)
	signIn := func(name string, groups ...string) {
		p.Next(name, groups...)
		b.box(".sign-in a", "Sign in with 127.0.0.1")
		b.press("\r")
		b.until("the sign-in", `!!document.querySelector('[title="Signed in as `+name+`@example.com"]')`)
	}

	b.do(chromedp.Navigate(c.URLs[0] + "/?q=parcel"))
	signIn("guest")
	b.expect("main", "read no dataset")
	b.click("button", "Sign out")
	b.expect(".sign-in", "Sign in with")

	b.do(chromedp.Navigate(c.URLs[0] + "/?q=parcel"))
	signIn("ana", "devs")
	b.expect(".rows", "the parcel is late")
	if b.query() != "parcel" || evaluate[bool](b, `(document.cookie + JSON.stringify([localStorage, sessionStorage])).includes('sls.')`) {
		t.Errorf("the query is now %q, or scripts can see the sign-in", b.query())
	}

	// Another site cannot use the cookie, even one on the same host.
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<!doctype html><form method="post" action="%s/api/v1/signout"></form><script>document.forms[0].submit()</script>`, c.URLs[0])
	}))
	defer other.Close()
	for _, url := range []string{other.URL, strings.Replace(other.URL, "127.0.0.1", "localhost", 1)} {
		b.do(chromedp.Navigate("about:blank"))
		evaluate[bool](b, `location.href = %s, true`, url)
		b.expect("body", "requests from other web sites are refused")
	}

	b.do(chromedp.Navigate(c.URLs[1] + "/?q=parcel"))
	b.expect(".rows", "the parcel is late")
	b.until("the name", `!!document.querySelector('[title^="Signed in as"]')`)
	c.MustRun("admin", "sign-out", "ana@example.com")
	b.click("button.primary", "Search")
	b.expect(".sign-in", "Your sign-in has ended")
	b.expectNo("body", "the parcel is late")
	signIn("ana", "devs")

	p.Server.Close()
	c.Control.Kill()
	b.do(chromedp.Navigate(c.URLs[0] + "/?q=another"))
	b.expect(".rows", "another line")
	b.click("button", "Sign out")
	b.expect(".sign-in", "Sign in with")
	b.do(chromedp.Navigate(c.URLs[1] + "/?q=parcel"))
	b.expect(".sign-in", "Sign in with")
	b.expectNo("body", "the parcel is late")
}

func TestALinkSurvivesASignInThatEndsUnderAnotherName(t *testing.T) {
	t.Parallel()
	p := provider.Start(t)
	c := clustertest.StartSecured(t, p.Flags()...)
	c.Apply("roles: {search: {groups: [devs]}}")
	other := c.Gateways[1]
	other.Stop()
	other.Argv = append(other.Argv, "--oidc-redirect-url", c.URLs[0]+"/api/v1/signin/callback")
	other.Start()
	c.MustRun("status", "--wait", "2m", "--url", other.URL)

	b := openBrowser(t, "about:blank")
	_, err := chromedp.CallBrowser(b.ctx, security.SetIgnoreCertificateErrors, security.SetIgnoreCertificateErrorsParams{Ignore: true})
	b.must(err)
	b.do(chromedp.Navigate(other.URL + "/?q=needle"))
	p.Next("ana", "devs")
	b.box(".sign-in a", "Sign in with")
	b.press("\r")
	b.until("the sign-in", `!!document.querySelector('[title^="Signed in as"]')`)
	if b.query() != "needle" {
		t.Errorf("the query is now %q", b.query())
	}
}
