//go:build external

package web_test

import (
	"strings"
	"testing"

	"github.com/chromedp/cdproto/security"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/provider"
)

func TestAnEngineerWithTwoRoles(t *testing.T) {
	t.Parallel()
	p := provider.Start(t)
	c := clustertest.StartSecured(t, p.Flags()...)
	const roles = "datasets: {payments: {}}\nroles: {dev: {read: [default], groups: [devs]}, pay: {read: [payments], groups: [payers]}}"
	c.Apply(roles)
	signIn := func(b *browser) {
		p.Next("ana", "devs", "payers")
		b.box(".sign-in a", "Sign in with")
		b.press("\r")
		b.until("the sign-in", `!!document.querySelector('[title^="Signed in as"]')`)
	}
	open := func(t *testing.T, view string) *browser {
		b := openBrowser(t, "about:blank")
		_, err := chromedp.CallBrowser(b.ctx, security.SetIgnoreCertificateErrors, security.SetIgnoreCertificateErrorsParams{Ignore: true})
		b.must(err)
		b.do(chromedp.Navigate(c.URLs[0] + view))
		signIn(b)
		return b
	}
	t.Run("alert", func(t *testing.T) {
		b := open(t, "/")
		for view, want := range map[string]string{"/?dataset=payments": "pay", "/": ""} {
			b.do(chromedp.Navigate(c.URLs[0] + view))
			b.click(".toolbar button", "Alert")
			b.box("dialog select", "")
			if role := evaluate[string](b, `document.querySelector('dialog select').value`); role != want {
				t.Errorf("a rule on %s goes to the role %q", view, role)
			}
		}
		b.do(chromedp.Navigate(c.URLs[0] + "/?dataset=default,payments"))
		b.click(".toolbar button", "Alert")
		b.expect("dialog", "none of your roles reads just default, payments")
	})
	t.Run("refusal", func(t *testing.T) {
		b := open(t, "/")
		evaluate[bool](b, `location.href = 'api/v1/signin/callback?error=access_denied', true`)
		b.expect("body", "Signing in failed")
		b.click("a", "Back to Shardlight")
		b.expect(".search-bar", "Live")
	})
	t.Run("tail", func(t *testing.T) {
		b := open(t, "/?live=1")
		b.expect(".toolbar .verdict", "Live")
		c.Apply(strings.Replace(roles, "payers", "others", 1))
		b.expect(".banner", "a dataset that you may no longer read")
		b.click(".banner button", "Retry")
		b.expect(".toolbar .verdict", "Live")
	})
	t.Run("ended sign-in", func(t *testing.T) {
		b := open(t, "/?q=secret")
		c.MustRun("admin", "sign-out", "ana@example.com")
		b.do(chromedp.Reload())
		b.expect(".sign-in", "Your sign-in has ended")
		if q := b.query(); q != "" {
			t.Errorf("the next reader sees the query %q", q)
		}
		signIn(b)
		b.until("her view", `document.querySelector('#query')?.value === 'secret'`)
	})
}

func TestNothingOfOneReaderReachesTheNext(t *testing.T) {
	t.Parallel()
	for _, ending := range []string{"closed", "revoked", "signed out"} {
		t.Run(ending, func(t *testing.T) {
			address, authority, tokens := guardedGateway(t)
			ana, grant, _ := authority.NewToken("ana", creds.Search)
			bo, _, _ := authority.NewToken("bo", creds.Search)
			b := openBrowser(t, address)
			b.typeOver("[name=token]", ana+kb.Enter)
			b.expect(".rows", "one line")
			for _, q := range []string{"secret1", "secret2"} {
				b.typeOver("#query", q+kb.Enter)
				b.until("the recent query", `JSON.stringify([localStorage, sessionStorage]).includes('`+q+`')`)
			}
			switch ending {
			case "closed":
				b = b.newTab(address)
			case "revoked":
				tokens.SetSettings(settings.Of(settings.Revoked.Put(grant.ID, struct{}{})))
				b.press(kb.Enter)
			default:
				b.click("button", "Sign out")
			}
			b.expect(".sign-in", "needs a token")
			b.typeOver("[name=token]", bo+kb.Enter)
			b.expect(".rows", "one line")
			const clean = `!JSON.stringify([localStorage, sessionStorage, location.href, document.querySelector('#query').value]).includes('secret')`
			if !evaluate[bool](b, clean) {
				t.Fatal("the first reader's query is still there")
			}
			if ending != "closed" {
				evaluate[bool](b, `sessionStorage.at = navigation.currentEntry.index, history.back(), true`)
				b.until("an empty earlier entry", `navigation.currentEntry.index < sessionStorage.at && `+clean)
			}
		})
	}
}

func TestARulesEditorLosesNoLinesAndNoWork(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	b := openBrowser(t, c.URL()+"/?view=alerts")
	b.click(".alerts button", "New rule")
	b.typeOver("dialog textarea", "mine")
	b.typeOver("dialog [name=name]", "Declines ")
	b.typeOver("dialog [name=over]", "10s"+kb.Enter)
	b.expect(".alerts", "Over the last 10s, every 5s")
	b.click(".alerts button", "Edit")
	b.typeOver("dialog [name=every]", "1m"+kb.Enter)
	b.expect("dialog [role=alert]", "would miss the lines")

	other := func(endpoint, form string) int {
		return evaluate[int](b, `fetch('api/v1/' + %s, {method: 'POST', body: new URLSearchParams(%s)}).then((reply) => reply.status)`, endpoint, form)
	}
	if status := other("alerts", "name=Declines+&query=theirs"); status != 400 {
		t.Errorf("a name with a last space gets %d", status)
	}
	other("alerts", "name=Declines&query=theirs&replace=true")
	b.typeOver("dialog [name=every]", "2s"+kb.Enter)
	b.expect("dialog [role=alert]", "theirs")
	other("alerts/remove", "name=Declines")
	b.typeOver("dialog [name=every]", "3s"+kb.Enter)
	b.expect("dialog [role=alert]", "changed or removed")
}

func TestASavedSearchIsNotChangedBySlip(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	b := openBrowser(t, c.URL()+"/?q=theirs")
	b.click(".search-bar button", "Saved")
	b.expect(".saved", "None yet")
	b.press("Cards" + kb.Enter)
	b.click(".saved li button", "Replace")
	evaluate[bool](b, `window.sent = false, addEventListener('submit', () => (window.sent = true), true), true`)
	box := b.box(".saved li form button", "Replace")
	b.do(chromedp.MouseClickXY(box[0]+box[2]/2, box[1]+box[3]/2, chromedp.ClickCount(2)))
	if evaluate[bool](b, "sent") {
		t.Fatal("the second click of two answered the question")
	}
	b.typeOver(".saved [name=name]", "Car"+kb.Enter)
	if evaluate[bool](b, "sent") {
		t.Fatal("finding a search saved another")
	}
	b.expectFocus("a", "Cards")
}

func TestASavedSearchOpensAsItWasSaved(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	b := openBrowser(t, c.URL()+"/?show=patterns&first=oldest")
	b.click(".search-bar button", "Saved")
	b.expect(".saved", "None yet")
	b.press("Cards" + kb.Enter)
	b.expect(".saved a", "Cards")
	if link := evaluate[string](b, `document.querySelector('.saved a').href`); !strings.Contains(link, "first=oldest&show=patterns") {
		t.Errorf("it opens as %s", link)
	}
}

func TestAPhoneShowsTheRangeBesideTheDatasets(t *testing.T) {
	t.Parallel()
	b := openBrowser(t, newScript(t).url+"/?dataset=payments")
	b.do(chromedp.EmulateViewport(360, 740))
	b.box(".range", "Last 30 minutes")
	if evaluate[bool](b, `{ const label = document.querySelector('.range span'); label.scrollWidth > label.clientWidth }`) {
		t.Error("the range is cut short")
	}
}

func TestRecentQueriesOutlastATabWhereNobodySignsIn(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("me", "{}")
	b := openBrowser(t, s.url)
	b.until("a query that is kept", `import('./assets/search/completion.js').then((m) => m.addToHistory('first')), JSON.stringify(localStorage).includes('first')`)
	s.replies.Store("me", hang)
	b.do(chromedp.Navigate(s.url + "/?q=second"))
	b.until("both queries", `/second.*first/.test(JSON.stringify(localStorage))`)
}
