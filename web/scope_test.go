//go:build external

package web_test

import (
	"encoding/json"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/security"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/provider"
)

func recordIn(dataset string, record clustertest.Record) client.IngestRequest {
	body, _ := json.Marshal(record)
	return client.IngestRequest{Body: body, Params: url.Values{"dataset": {dataset}}}
}

func TestALineLeadsToEveryDatasetAndTime(t *testing.T) {
	t.Parallel()
	c := startWithPayments(t)
	start := time.Now().Add(-10 * time.Minute).Truncate(time.Second).UTC()
	for i, dataset := range []string{"default", "payments", "default"} {
		c.Ingest(recordIn(dataset, clustertest.Record{
			"time": start.Add(time.Duration(i) * time.Minute), "host": "web-1", "trace_id": "t1", "order": "88-4123", "message": "order 88-4123 in " + dataset,
		}))
	}
	c.Save(clustertest.Record{"time": start.Add(-72 * time.Hour), "order": "88-4123", "message": "order 88-4123 was placed"})
	const fields = " order=88-4123 trace_id=t1\norder 88-4123 "
	b := openBrowser(t, "about:blank")
	for _, test := range []struct{ selector, label, where, want string }{
		{".detail button", "Lines around", ".context .message", "in default" + fields + "in payments" + fields + "in default"},
		{".detail button", "Whole trace", ".extent", "All 3 lines"},
		{".full-message a", "88-4123", ".extent", "All 4 lines"},
		{".detail button", "Every line with this order", ".extent", "All 4 lines"},
	} {
		b.open(c, "", "&dataset=payments"+span(start.Add(45*time.Second), start.Add(75*time.Second)))
		b.click(".rows .row", "in payments")
		b.click(test.selector, test.label)
		b.expect(test.where, test.want)
	}
}

func TestALineOfALostRoleLeadsToARefusal(t *testing.T) {
	t.Parallel()
	p := provider.Start(t)
	c := clustertest.StartSecured(t, p.Flags()...)
	const roles = "datasets: {payments: {}}\nroles: {dev: {read: [default], groups: [devs]}, pay: {read: [payments], groups: [payers]}}"
	c.Apply(roles)
	c.MustRun("ship", "--dataset", "payments", "--state", t.TempDir(), c.File(`{"host":"web-1","trace_id":"t1","message":"declined"}`+"\n"))
	b := openBrowser(t, "about:blank")
	_, err := chromedp.CallBrowser(b.ctx, security.SetIgnoreCertificateErrors, security.SetIgnoreCertificateErrorsParams{Ignore: true})
	b.must(err)
	b.do(chromedp.Navigate(c.URLs[0] + patient))
	p.Next("ana", "devs", "payers")
	b.box(".sign-in a", "Sign in with")
	b.press("\r")
	b.expect(".rows", "declined")
	b.click(".rows .row", "declined")
	c.Apply(strings.Replace(roles, "payers", "others", 1))
	b.until("the role to be lost", `(fetch('api/v1/count?dataset=payments').then((reply) => (window.lost = reply.status === 403)), window.lost === true)`)
	b.click(".detail button", "Lines around")
	b.expect(".context-verdict", "access is denied")
	b.expectNo(".context", "No earlier lines")
	b.press(kb.Escape)
	b.click(".detail button", "Whole trace")
	b.expect(".toast", "access is denied")
}

func TestASavedViewKeepsItsLayout(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	b := openBrowser(t, "about:blank")
	for name, view := range map[string]url.Values{
		"patterns": {"q": {"a"}, "show": {"patterns"}, "compare": {"1d"}},
		"table":    {"q": {"* | stats count() by host"}, "step": {"auto"}, "sort": {"+host"}},
		"lines":    {"q": {"a"}, "columns": {`["trace_id"]`}},
	} {
		b.do(chromedp.Navigate(c.URL() + "/?" + view.Encode()))
		b.click(".search-bar button", "Saved")
		b.typeOver(".saved [name=name]", name)
		b.click(".saved form button", "Save")
		b.expect(".saved a", name)
		b.do(chromedp.Navigate(c.URL()))
		b.click(".search-bar button", "Saved")
		b.click(".saved a", name)
		if got := b.address().Encode(); got != view.Encode() {
			t.Errorf("%s opens as %s", view.Encode(), got)
		}
		if r := c.Run("saved", "open", name, "--timeout", "1m"); r.Code != 0 {
			t.Errorf("the terminal opens %s as %v", name, r)
		}
	}
}

func TestARuleCoversWhatTheNumbersOnShowCover(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	start := time.Now().Add(-time.Hour).Truncate(time.Second)
	b := openBrowser(t, "about:blank")
	for view, want := range map[string]string{"&from=1h": "1h", "&from=1h&step=10m": "10m", span(start, start.Add(90*time.Second)): "90s"} {
		b.open(c, "* | stats count() as n | where n:>100", view)
		b.click(".stats button", "Alert")
		b.expect("dialog pre", `from: ["`+want+`"]`)
		if over := evaluate[string](b, `document.querySelector('dialog [name=over]').value`); over != want {
			t.Errorf("on %s, the rule is over %s", view, over)
		}
	}
}

func TestScrapesOfAShortStepLeaveNoTimeUnseen(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	b := openBrowser(t, "about:blank")
	b.open(c, "* | stats count() as n | where n:>100", "&from=5m&step=5s")
	b.click(".stats button", "Alert")
	for _, want := range []string{`from: ["5s"]`, "scrape_interval: 2s", "scrape_timeout: 2s", "timeout: [1.6s]"} {
		b.expect("dialog pre", want)
	}
}

func TestARuleForLinesFitsItsLimitOnALongRange(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	b := openBrowser(t, "about:blank")
	b.open(c, "level:fatal", "&from=7d")
	b.click(".toolbar button", "Alert")
	b.until("a range that a rule may have", `document.querySelector('dialog [name=over]')?.value === '5m'`)
}
