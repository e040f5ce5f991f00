//go:build external

package web_test

import (
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestThePageChoosesAndListsDatasets(t *testing.T) {
	c := clustertest.Start(t, clustertest.Options{})
	file := filepath.Join(t.TempDir(), "settings.yaml")
	if err := os.WriteFile(file, []byte("datasets: {payments: {retention: 400d, quota: 200GB/d}}"), 0o600); err != nil {
		t.Fatal(err)
	}
	if r := c.Run("admin", "apply", file, "--yes"); r.Code != 0 {
		t.Fatal(r)
	}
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
