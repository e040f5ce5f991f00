//go:build external

package web_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// choose picks a value in one of the menus of statistics.
func (b *browser) choose(name, value string) {
	b.box("select[name="+name+"]", "")
	evaluate[bool](b, `{ const menu = document.querySelector(%s); menu.value = %s; menu.dispatchEvent(new Event('change')) }`, "select[name="+name+"]", value)
}

func TestTables(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	// This day has 25 hours in New York, and these lines are in its last.
	start := time.Date(2025, 11, 3, 4, 10, 0, 0, time.UTC)
	records := []clustertest.Record{
		{"time": start.Add(-24 * time.Hour), "host": "gone", "took": "1s", "message": "yesterday's"},
		{"time": start.Add(-24 * time.Hour), "host": "h0", "took": "1s", "message": "also yesterday's"},
	}
	for i, took := range []string{"90ms", "260ms", "300ms", "1.2s", "11s"} {
		records = append(records, clustertest.Record{"time": start.Add(time.Duration(i) * time.Minute), "host": fmt.Sprint("h", i/3), "took": took, "message": fmt.Sprint("order ", i)})
	}
	c.Save(records...)
	page := c.URL() + patient + span(start, start.Add(5*time.Minute)) + "&q="

	t.Run("a heading sorts, in the link and the export too", func(t *testing.T) {
		b := openBrowser(t, page+url.QueryEscape("* | stats count() by bin(took, 250ms) | rename took as bucket"))
		b.click(".stats thead button", "bucket")
		b.expect(".stats tbody th", "0s\n250ms\n1s\n11s")
		b.click(".stats thead button", "bucket")
		b.click(".stats-status button", "Export")
		if got := b.download("*.csv"); !strings.Contains(got, "\"count()\"\r\n\"11s\",\"1\"\r\n\"1s\"") {
			t.Errorf("the export is %q", got)
		}
		b.do(chromedp.Navigate(b.copied()))
		b.expect(".stats tbody th", "11s\n1s\n250ms\n0s")
		b.click(".stats tbody th", "250ms")
		b.expect(".extent", "All 2 lines")
	})

	t.Run("the earlier range", func(t *testing.T) {
		b := openBrowser(t, page+url.QueryEscape("* | stats count() as n by host"))
		b.choose("compare", "1d")
		b.expect(".stats tr", "hostnn beforen change\nh031+200%\nh120new\ngone01-100%")
		b.click(".stats tbody tr:last-child button", "earlier range")
		b.expect(".rows", "yesterday's")
		b.expectNo(".rows", "also")
		evaluate[bool](b, `history.back(), true`)
		b.click(".stats .segments button", "Over time")
		b.expect(".stats figcaption", "1d earlier")
		b.until("dashed lines", `document.querySelectorAll('.series path.earlier').length === 3`)
	})

	t.Run("patterns take the earlier range too", func(t *testing.T) {
		b := openBrowser(t, page+"&show=changes")
		b.choose("compare", "1d")
		b.expect(".patterns h2", "Against 2025-11-02 09:40:00 – 09:45:00")
	})

	t.Run("completion", func(t *testing.T) {
		b := openBrowser(t, page)
		b.typeOver("#query", "host:in\t")
		b.until("a subquery", `document.querySelector('#query').value === 'host:in( | fields )'`)
		b.typeOver("#query", "* | data\t| so\ttook d\t")
		b.until("two stages", `document.querySelector('#query').value === '* | dataset | sort by took desc'`)
		b.typeOver("#query", "* | stats count() by host | limit 3 p\t")
		b.until("a limit for each step", `document.querySelector('#query').value.endsWith('| limit 3 per step')`)
	})

	t.Run("a point leads to its lines", func(t *testing.T) {
		b := openBrowser(t, page+url.QueryEscape("* | stats max(took) by host")+"&step=1m")
		b.click(".chart.series", "")
		b.expect(".rows", "order 2")
		b.expectNo(".rows", "order 1")
	})

	t.Run("a day is that of its zone", func(t *testing.T) {
		b := openBrowser(t, c.URL()+patient+span(start.Add(-72*time.Hour), start.Add(72*time.Hour))+"&step=1d&q="+url.QueryEscape("* | stats count()"))
		b.expect(".stats tbody tr", "2025-11-02 00:00:002\n2025-11-03 00:00:005")
		b.choose("zone", "America/New_York")
		b.expect(".stats tbody td", "7")
		b.click(".stats tbody th", "2025-11-02 00:00:00")
		b.expect(".extent", "All 7 lines")
	})

	t.Run("a sorted line opens whole", func(t *testing.T) {
		b := openBrowser(t, page+url.QueryEscape("* | sort by took desc | limit 2 | fields took"))
		b.expect(".stats thead", "timetookmessage")
		b.click(".stats thead button", "took")
		b.expect(".stats .banner", "sorts only what has come")
		b.click(".stats tbody th", "order 4")
		b.expect(".detail", "h1")
	})
}
