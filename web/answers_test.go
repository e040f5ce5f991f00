//go:build external

package web_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestAnswers(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	search := func(q string) string { return c.URL() + patient + "&q=" + url.QueryEscape(q) }
	save := func(app, message string, at time.Time) {
		c.Save(clustertest.Record{"time": at, "app": app, "message": message, "service": app + "-" + message})
	}

	t.Run("a filter finds any value", func(t *testing.T) {
		for name, value := range map[string]string{
			"newline": `a\nb\u0085\"\\n`, "bytes": "caf\xe9", "long": strings.Repeat("long ", 4000), "longer": strings.Repeat("longer ", 6000),
		} {
			body := fmt.Sprintf(`{"app":%q,"message":"wanted","host":"%s"}`+"\n"+`{"app":%[1]q,"message":"other","host":"caf\ufffd"}`, name, value)
			if _, err := c.Client().Ingest(t.Context(), client.IngestRequest{Body: []byte(body)}); err != nil {
				t.Fatal(err)
			}
		}
		b := openBrowser(t, "about:blank")
		for _, name := range []string{"newline", "bytes", "long", "longer"} {
			b.do(chromedp.Navigate(search("app:=" + name)))
			b.click(".rows .row", "wanted")
			b.press("c")
			b.expect(".context-verdict", "Complete")
			b.expectNo(".context", "other")
			b.click("dialog button", "Close")
			b.until("the filter's button", `document.querySelector('.detail [aria-label^="Only host"]').click() ?? true`)
			b.expect(".extent", "1 line")
			b.click("button.submit", "")
			b.do(chromedp.Reload())
			b.expect(".extent", "1 line")
			b.expect(".rows", "wanted")
		}

		b.do(chromedp.Navigate(search("app:=bytes wanted")))
		b.click(".top-value button", "caf")
		b.until("the filter", `document.querySelector('#query').value.endsWith('xe9"')`)

		save("branch", `a"b`, time.Now())
		save("branch", `c"d`, time.Now())
		b.do(chromedp.Navigate(search(`a"b OR x OR c"d`)))
		b.expect(".extent", "All 2 lines")
		b.click(".top-value button", `branch-c"d`)
		b.expect(".extent", "1 line")
	})

	t.Run("one answer has one range", func(t *testing.T) {
		sent := time.Now()
		save("flight", "first", sent)
		b := openBrowser(t, "about:blank")
		b.do(chromedp.Navigate(search("app:flight")))
		b.expect(".extent", "1 line")
		b.expect(".legend strong", "1 line")
		save("flight", "late", sent.Add(time.Microsecond))
		b.click(".field-name button", "app")
		b.expect(".top-value", "flight1")
		b.do(chromedp.Navigate(b.copied()))
		b.expect(".rows", "first")
		b.expectNo(".rows", "late")
		b.do(chromedp.Navigate(search("nothing matches this")))
		b.expect(".field-name", "service")
	})

	t.Run("a live tail keeps moving", func(t *testing.T) {
		records := make([]clustertest.Record, 80)
		for i := range records {
			records[i] = clustertest.Record{"time": time.Now().Add(-time.Minute), "app": "live", "message": "old"}
		}
		c.Save(records...)
		b := openBrowser(t, search("app:live")+"&live=1")
		b.click(".rows .row", "old")
		save("live", "while open", time.Now())
		b.expect(".verdict", "Held, 1 newer line above")
		b.click("button", "Close the line")
		b.expect(".verdict", "Live")
		save("live", "after", time.Now())
		b.expect(".rows .message", "after")
		b.until("the top of the list", `document.querySelector('.list').scrollTop === 0`)
		b.expect(".top-value", "live-after")

		evaluate[int](b, `document.querySelector('.list').scrollTop = 100`)
		save("live", "above", time.Now())
		b.click("button", "Show the newest")
		b.expect(".verdict", "Live")
		link := b.copied()
		expectFixed(t, link)
		b.do(chromedp.Navigate(link))
		b.expect(".extent", "All 83 lines")
	})
}
