//go:build external

package web_test

import (
	"net/url"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/shardlight/shardlight/client"
)

func TestThePageChoosesAndListsDatasets(t *testing.T) {
	t.Parallel()
	c := startWithPayments(t)
	c.Ingest(client.IngestRequest{Body: []byte("cache warmed\n")})
	c.Ingest(client.IngestRequest{Body: []byte("card declined\n"), Params: url.Values{"dataset": {"payments"}}})

	b := openBrowser(t, c.URL()+patient)
	b.expect(".answer", "cache warmed")
	b.expect(".answer", "card declined")
	b.expect(".dataset-picker", "All datasets")
	b.click(".dataset-picker", "")
	b.click(".menu-item", "payments")
	b.expectNo(".answer", "cache warmed")
	b.expect(".answer", "card declined")

	b.do(chromedp.Reload())
	b.expect(".dataset-picker", "payments")
	b.expect(".answer", "card declined")
	b.expectNo(".answer", "cache warmed")

	b.do(chromedp.Navigate(c.URL() + "/?view=cluster"))
	b.expect(".card.datasets", "200GB/d")
	b.expect(".card.datasets", "400d")
}
