//go:build external

package web_test

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestSavedSearchesInThePage(t *testing.T) {
	t.Parallel()
	c := startWithPayments(t)
	c.Save(clustertest.Record{"time": time.Now().Add(-time.Minute), "message": "declined", "host": "web-1"})
	ana := openBrowser(t, c.URL()+patient+"&from=2h&dataset=default&compare=1d")
	ana.typeOver("#query", "declined | stats count() by host")
	ana.click(".search-bar button", "Saved")
	ana.expect(".saved", "None yet")
	ana.press("<b>Cards</b>" + kb.Enter)
	ana.expect(".saved li", "<b>Cards</b>")

	bo := openBrowser(t, c.URL()+patient)
	bo.expect(".rows", "declined")
	bo.press("s")
	bo.click(".saved a", "Cards")
	bo.expect(".stats tbody", "web-1")
	if got := bo.address(); got.Get("from") != "2h" || got.Get("dataset") != "default" || got.Get("compare") != "1d" {
		t.Errorf("it opened as %v", got)
	}
	bo.typeOver("#query", "newer words"+kb.Enter)
	bo.click(".search-bar button", "Saved")
	bo.click(".saved li button", "Replace")
	bo.click(".saved li form button", "Replace")
	bo.expect(".saved li", "newer words")

	// The first list is out of date, so its delete is refused, and the other edit is shown.
	ana.click(".saved li button", "Delete")
	ana.click(".saved li form button", "Delete")
	ana.expect(".saved [role=alert]", "Nothing was changed")
	ana.expect(".saved li", "newer words")
	ana.click(".saved li button", "Rename")
	ana.press("Refusals" + kb.Enter)
	ana.expect(".saved li strong", "Refusals")
	ana.expectNo(".saved li", "Cards")
	ana.click(".saved li button", "Delete")
	ana.click(".saved li form button", "Delete")
	ana.expect(".saved", "None yet")
}
