//go:build external

package web_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

const firstInSight = `(() => { const list = document.querySelector('.answer .list'); return Math.round(list.scrollTop / list.querySelector('.rows .row')?.offsetHeight); })()`

func TestGettingAround(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	start := time.Now().Add(-25 * time.Minute).Truncate(time.Minute).UTC()
	var records []clustertest.Record
	for i := range 1200 {
		records = append(records, clustertest.Record{
			"time": start.Add(time.Duration(i) * time.Second), "host": []string{"a b", "=c"}[i%2], "trace_id": fmt.Sprint("t", i/3), "message": fmt.Sprintf("order %d left", i),
		})
	}
	c.Save(records...)
	page := c.URL() + patient + span(start, start.Add(20*time.Minute))
	scroll := func(b *browser, rows string) {
		b.box(".rows .row", "order")
		evaluate[float64](b, `document.querySelector('.answer .list').scrollTop = %s * document.querySelector('.rows .row').offsetHeight, new Promise(requestAnimationFrame)`, rows)
	}

	t.Run("statistics lead on", func(t *testing.T) {
		b := openBrowser(t, page+"&step=1s&q="+url.QueryEscape("order OR none | stats count() by host"))
		b.expect(".stats-status", "Newest 1,000 of 1,200 rows")
		b.click(".segments button", "Totals")
		b.expect(".stats-status", "2 rows")
		expectFixed(t, b.copied())
		b.click(".stats-status button", "Export")
		if got := b.download("*.csv"); got != "\ufeff\"host\",\"count()\"\r\n\"'=c\",\"600\"\r\n\"a b\",\"600\"\r\n" {
			t.Errorf("the export is %q", got)
		}
		b.click(".stats tbody tr:last-child button", "lines of this row")
		b.expect(".extent", "of 600 lines")

		b = openBrowser(t, page+"&step=5m&q="+url.QueryEscape("* | stats count() by trace_id | top 1"))
		b.click(".stats tbody button", "lines of this row")
		b.expect(".extent", "All 3 lines")
	})

	t.Run("Back through patterns keeps the place", func(t *testing.T) {
		b := openBrowser(t, page)
		b.expect(".extent", "Newest 500")
		scroll(b, "200")
		b.click(".segments button", "Patterns")
		b.click(".pattern button", "order")
		b.until("the pattern's lines", `location.search.includes('q=pattern')`)
		b.expect(".toolbar .verdict", "Complete")
		evaluate[bool](b, `history.back(), true`)
		b.expect(".pattern button", "order")
		evaluate[bool](b, `history.back(), true`)
		b.until("the same place", firstInSight+` === 200`)
	})

	t.Run("a held tail keeps its place during a visit to the cluster", func(t *testing.T) {
		b := openBrowser(t, c.URL()+patient+"&live=1")
		b.expect(".toolbar .verdict", "Live")
		scroll(b, "30")
		b.click("nav a", "Cluster")
		b.expect(".cluster", "Healthy shards")
		c.Save(clustertest.Record{"time": time.Now(), "message": "one"}, clustertest.Record{"time": time.Now(), "message": "two"})
		b.until("the new lines", `document.querySelector('.extent').textContent.includes('2 new lines')`)
		b.click("nav a", "Search")
		b.expect(".toolbar .verdict", "Held, 2 newer lines")
		b.until("the same place", firstInSight+` === 32`)
	})

	t.Run("keys", func(t *testing.T) {
		b := openBrowser(t, page)
		b.click(".rows .row", "order 1190 ")
		b.press("c")
		b.click(".context .segments button", "All lines")
		b.expect(".context", "order 1191 ")
		b.press("j" + kb.Enter)
		b.expect(".detail", "order 1191 ")
		b.expectNo("dialog", "Lines around")
		b.press("w")
		b.expect(".extent", "All 3 lines")
	})

	t.Run("on a phone, Back closes one thing at a time", func(t *testing.T) {
		b := openBrowser(t, page)
		b.do(chromedp.EmulateViewport(390, 800))
		b.click(".rows .row", "order 1198 ")
		b.click(".detail button", "Lines around")
		b.expect(".context", "order 1196 ")
		evaluate[bool](b, `history.back(), true`)
		b.expectNo("dialog", "Lines around")
		b.expect(".detail", "order 1198 ")
		evaluate[bool](b, `history.back(), true`)
		b.expectNo(".detail", "order 1198 ")
	})
}

func TestASmallPhoneHasRoomForAPartialAnswer(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", lineAt(1, "a"), summary(partial))
	b := openBrowser(t, s.url)
	b.do(chromedp.EmulateViewport(320, 568))
	b.expect(".banner", "Some lines may be missing")
	if list := b.box(".answer .list", ""); min(list[3], 568-list[1]) < 150 {
		t.Errorf("the list lies at %v", list)
	}
}

func TestRetryFetchesALinksLine(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	b := openBrowser(t, s.url+"/?line=2027-07-05T10:00:01.000000000Z_01")
	b.expect(".detail", "out of order")
	s.reply("search", summary(complete))
	s.reply("context", lineAt(1, "a"), summary(complete))
	b.click(".answer .banner button", "Retry")
	b.expect(".detail", "line 1")
}

func TestSigningInFromTheClusterViewRenewsTheSearch(t *testing.T) {
	t.Parallel()
	address, authority, _ := guardedGateway(t)
	reader, _, _ := authority.NewToken("reader", creds.Search)
	b := openBrowser(t, address+"/?q=one")
	b.expect(".toolbar .verdict", "Failed")
	evaluate[bool](b, `document.querySelector('nav a[href*=cluster]').click(), true`)
	b.typeOver("[name=token]", reader+kb.Enter)
	b.expectNo("dialog", "Sign in")
	b.click("nav a", "Search")
	b.expect(".rows", "one line")
}

func TestTheClusterViewDoubtsASilentGateway(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("cluster", clusterStatus("c0", `{"name":"c0","up":true}`, true))
	b := openBrowser(t, s.url+"/?view=cluster")
	b.expect(".cluster .verdict.good", "Every shard is healthy")
	s.replies.Store("cluster", hang)
	b.expect(".cluster .verdict.caution", "not known")
}

func TestStatisticsTellARepeatedHourApart(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	row := `{"time":"2026-11-01T0H:30:00Z","by":{},"values":{"count()":7}}`
	s.reply("stats", `{"functions":["count()"],"rows":[`+strings.Replace(row, "H", "5", 1)+","+strings.Replace(row, "H", "6", 1)+`],`+
		summary(complete + `,"from":"2026-11-01T05:00:00Z","to":"2026-11-01T07:00:00Z"`)[1:])
	b := openBrowser(t, "about:blank")
	b.setZone("America/New_York")
	evaluate[bool](b, `location.assign(%s), true`, s.url+"/?step=1m&q="+url.QueryEscape("* | stats count()"))
	b.expect(".stats tbody th", "01:30:00 -04:00\n2026-11-01 01:30:00 -05:00")
}
