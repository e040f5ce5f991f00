//go:build external

package web_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func clusterWithDatasets(archive string) string {
	return `{"archive":` + archive + `,"datasets":[{"name":"payments","retention":"400d","quota":"200GB/d","lines":1234567,"cold_lines":0,"stored_bytes":1,` +
		`"lines_per_second":12345,"bytes_per_second":1234567}],` + clusterStatus("c0", `{"name":"c0","up":true}`, true)[1:]
}

func TestColdLinesThatCannotBeCountedAreNotNone(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("cluster", clusterWithDatasets(`{"cold_lines_unknown":true}`))
	b := openBrowser(t, s.url+"/?view=cluster")
	b.expect(".datasets", "how many lines are in the archive is not known")
	b.expect(".datasets", "at least 1,234,567")
}

func rulesOf(roles string) string {
	return `{"roles":[` + roles + `],"reads":{"dev":["default"],"pay":["payments"],"ops":["audit"]},"rules":[{"name":"Declines","query":"declined","over":"5m","every":"1m",` +
		`"for":"0s","role":"dev","state":"firing","alerts":[{"state":"firing","labels":{"alertname":"Declines","service":"payments-gateway"},"values":{"count":"12345"},` +
		`"since":"2027-07-05T10:00:00Z","fired":"2027-07-05T10:00:00Z","link":"?q=declined"}]}],"warnings":[` + roles + `]}`
}

func TestANewRuleHasThePresentRolesAndKeepsItsText(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("alerts", rulesOf(`"pay","dev","ops"`))
	b := openBrowser(t, s.url+"/?view=alerts")
	b.expect(".alert-caution", "pay")
	s.reply("alerts", rulesOf(`"dev","ops"`))
	b.expectNo(".alert-caution", "pay")
	b.click(".alerts button", "New rule")
	b.expect("dialog select", "Choose…dev, which reads only defaultops, which reads only audit")
	b.typeOver("dialog textarea", "mine")
	b.do(chromedp.MouseClickXY(5, 500))
	if !evaluate[bool](b, `!!document.querySelector('dialog[open]')`) {
		t.Error("a click beside the form closed it")
	}
}

func coldStop(shard int, second string) string {
	return fmt.Sprintf(`{"shard":%d,"reason":"the search may need 6.6 GB of it on this shard. For the rest, ask with to=2027-07-05T10:00:%sZ. `+
		`Narrow the range, add an ID, or give a longer timeout: all of that takes about 1m7s"}`, shard, second)
}

var stoppedInTheArchive = `"status":"partial","answered":[],"missing":[` + coldStop(0, "20") + "," + coldStop(1, "20.5") + "]," + oddRange

func TestAColdScanOffersTheRestOfItsRange(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", summary(stoppedInTheArchive))
	b := openBrowser(t, s.url)
	b.expect(".banner", "ran out of time to read the archive")
	b.click(".banner button", "Search the rest")
	if got := b.address(); got.Get("from") != oddFrom || got.Get("to") != "2027-07-05T10:00:20.500000000Z" {
		t.Errorf("it searches %v", got)
	}
}

func TestNothingRunsOffAPhone(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", summary(stoppedInTheArchive))
	s.reply("cluster", clusterWithDatasets("{}"))
	s.reply("alerts", rulesOf(`"dev"`))
	b := openBrowser(t, "about:blank")
	b.do(chromedp.EmulateViewport(360, 740))
	for view, parts := range map[string]string{"": ".banner :is(li, button)", "cluster": ".datasets td", "alerts": ".alert-table td"} {
		b.do(chromedp.Navigate(s.url + "/?view=" + view))
		b.box(parts, "")
		if evaluate[bool](b, `[...document.querySelectorAll(%s)].some((e) => e.getBoundingClientRect().right > 360)`, parts) {
			t.Errorf("%s runs off the screen", parts)
		}
	}
}

func TestOneDateAsFromAndToIsPointedOut(t *testing.T) {
	t.Parallel()
	b := openBrowser(t, newScript(t).url)
	b.click(".range", "")
	b.typeOver(".menu [name=from]", "2027-01-05")
	b.typeOver(".menu [name=to]", "2027-01-05"+kb.Enter)
	b.expect(".menu", "give the next date as To")
}

func TestALinkToALineOfATailHasItInItsRange(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	c.Save(clustertest.Record{"time": time.Now().Add(2 * time.Hour), "message": "early bird"})
	b := openBrowser(t, c.URL()+patient+"&live=1")
	b.click(".rows .row", "early bird")
	evaluate[bool](b, `navigator.clipboard.writeText = async (text) => location.assign(text), true`)
	b.click(".detail button", "Copy a link")
	b.expect(".toolbar .verdict", "Complete")
	b.expect(".rows", "early bird")
}

func TestAnExportMarksAPartOfAStep(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	start := time.Now().Add(-time.Hour).Truncate(time.Minute).UTC()
	c.Save(clustertest.Record{"time": start, "message": "a"}, clustertest.Record{"time": start.Add(time.Minute), "message": "b"})
	b := openBrowser(t, "about:blank")
	b.open(c, "* | stats count()", "&step=1m"+span(start, start.Add(90*time.Second)))
	b.click(".stats button", "Export")
	if rows := strings.Fields(strings.ReplaceAll(b.download("*.csv"), "part of a step", "part")); len(rows) != 3 ||
		!strings.HasSuffix(rows[0], `"part"`) || !strings.HasSuffix(rows[1], `"false"`) || !strings.HasSuffix(rows[2], `"true"`) {
		t.Error(rows)
	}
}
