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

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// drag moves across the chart, between two shares of its range.
func (b *browser) drag(from, to float64) {
	b.t.Helper()
	chart := b.box(".histogram .chart", "")
	at := func(share float64) float64 { return chart[0] + 40 + (chart[2]-44)*share }
	b.do(chromedp.DragAndDropXY(at(from), chart[1]+40, at(to), chart[1]+40))
}

func TestPatternsAndStatistics(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	start := time.Now().Add(-time.Hour).Truncate(time.Minute).UTC()
	var records []clustertest.Record
	for i := range 120 {
		at := start.Add(time.Duration(i) * 15 * time.Second)
		records = append(records, clustertest.Record{"time": at, "service": "api", "took": i, "message": fmt.Sprintf("user %s <b>left</b>", []string{"ann", "bob", "joy"}[i%3])})
		if i >= 80 {
			records = append(records, clustertest.Record{"time": at, "service": "ledger", "took": 5, "message": fmt.Sprintf("order 88-%d waits for the lock", i%7)})
		}
	}
	c.Save(records...)
	page := c.URL() + patient + "&from=" + start.Format(time.RFC3339) + "&to=" + start.Add(30*time.Minute).Format(time.RFC3339)

	t.Run("a pattern filters or excludes", func(t *testing.T) {
		b := openBrowser(t, page)
		b.expect(".extent", "All 160 lines")
		b.click(".segments button", "Patterns")
		b.expect(".patterns .pattern button", "neworder <_> waits for the lock\nuser <_> <b>left</b>")
		b.expect(".toolbar .verdict", "Complete")
		b.click(".patterns .icon-button", "Exclude order")
		b.expect(".extent", "1 pattern")
		b.click(".pattern button", "user")
		b.expect(".extent", "All 120 lines")
		b.expect(".rows .message", "user joy")
		if q := b.query(); q != `-pattern("order <#> waits for the lock") pattern("user <_> <b>left</b>")` {
			t.Errorf("the query is %q", q)
		}
	})

	t.Run("what is different", func(t *testing.T) {
		b := openBrowser(t, page)
		b.expect(".legend", "160 lines")
		b.drag(0.7, 0.98)
		b.expectNo(".legend", "160 lines")
		b.click(".legend button", "What is different here?")
		b.expect(".patterns .pattern button", "order <_> waits for the lock")
		b.expect(".standing-out", "service: ledger")
		if found := b.text(".patterns"); strings.Contains(found, "user") || strings.Contains(found, "service: api") {
			t.Errorf("steady lines stand out: %q", found)
		}
	})

	t.Run("stages are completed and drawn", func(t *testing.T) {
		b := openBrowser(t, page+"&q="+url.QueryEscape("* | stats count()"))
		b.expect(".stats td", "160")
		b.typeOver("#query", "lock | ex"+kb.Tab+kb.End+" | st"+kb.Tab+"dis"+kb.Tab+"v"+kb.Tab+" "+kb.Tab+"ser")
		b.until("the names of fields", `document.querySelector('.fields').textContent.includes('service')`)
		b.press("v" + kb.Tab + kb.Enter)
		b.expect(".stats tbody", "ledger1")
		if q := b.query(); q != `lock | extract /(?P<value>\S+)/ | stats distinct(value) by service` {
			t.Errorf("the query is %q", q)
		}
		b.typeOver("#query", "* | stats max(took) by service"+kb.Enter)
		b.expect(".stats tbody", "api119")
		b.click(".segments button", "Over time")
		b.expect(".stats figcaption", "max(took)apiledger")
		b.until("a line for each service", `document.querySelectorAll('.series path[d*="L"]').length === 2`)
	})
}
