//go:build external

package web_test

import (
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestThePageSpansClusters(t *testing.T) {
	t.Parallel()
	small := clustertest.Options{Shards: 2, InMemory: true}
	eu, us := clustertest.StartPair(t, small, small)
	line := func(message string) clustertest.Record {
		return clustertest.Record{"time": time.Now().Add(-time.Minute), "host": "web-1", "trace_id": "4bf92f3577b34da6", "level": "error", "message": message}
	}
	eu.Save(line("paris"))
	us.Save(line("boston"), line("denver"))

	b := openBrowser(t, eu.URL()+patient)
	b.expect(".rows", "paris")
	b.expect(".cluster-picker", "without us")
	b.expectNo(".rows", "boston")
	b.click(".cluster-picker", "")
	b.click(".menu-item", "All clusters")
	b.expect(".rows", "boston")
	b.expectNo(".cluster-picker", "without")
	for _, verdict := range []string{"4 of 4 shards", "eu complete", "us complete"} {
		b.expect(".toolbar", verdict)
	}

	// A link to a remote's line finds it there. Its host's lines are of that cluster, and its trace's of both.
	b.click(".rows .row", "boston")
	b.do(chromedp.Reload())
	b.expect(".detail .identity", "cluster us")
	b.click(".detail button", "Lines around")
	b.expect("dialog.context .list", "denver")
	b.expectNo("dialog.context .list", "paris")
	b.click("dialog.context .segments button", "trace_id")
	b.expect("dialog.context .list", "paris")
	b.press(kb.Escape)

	b.do(chromedp.Navigate(eu.URL()))
	b.expect(".cluster-picker", "All clusters")
	b.expect(".rows", "boston")
	if csv := b.export("CSV", "*.csv"); !strings.Contains(csv, `"shardlight_cluster"`) || !strings.Contains(csv, `"us","error"`) {
		t.Errorf("the export does not say each line's cluster:\n%s", csv)
	}
	b.click(".search-bar button", "Saved")
	b.press("Both" + kb.Enter)
	b.expect(".saved li", "on all clusters")

	// A link that names no cluster means this one, whatever was chosen before.
	b.do(chromedp.Navigate(eu.URL() + patient))
	b.expect(".cluster-picker", "without us")
	b.click(".search-bar button", "Saved")
	b.click(".saved a", "Both")
	b.expect(".rows", "boston")

	b.click(".live-toggle", "")
	b.expect(".toolbar", "following every shard")
	us.Save(line("austin"))
	b.expect(".rows", "austin")
	b.click(".live-toggle", "")

	b.click(".toolbar button", "Alert")
	b.expect("dialog pre", `cluster: ["*"]`)
	b.typeOver("dialog input[name=name]", "Errors")
	b.click("dialog button", "Save rule")
	b.expect(".alerts", "Clusters: *")

	b.do(chromedp.Navigate(eu.URL() + patient + "&cluster=us"))
	b.typeOver("#query", "boston | sort by host"+kb.Enter)
	b.expect(".stats thead", "shardlight_cluster")
	b.typeOver("#query", "* | stats count() by shardlight_cluster"+kb.Enter)
	b.expect(".stats thead", "count()")
	b.click(".stats tbody tr", "us")
	b.expect(".rows", "denver")

	b.do(chromedp.Navigate(eu.URL() + "/?view=cluster&cluster=*"))
	b.expect(".card.remotes", "2 shards")
	us.Gateways[0].Kill()
	b.expect(".card.remotes", "unreachable")
	b.click("nav a", "Search")
	b.expect(".rows", "paris")
	b.expect(".toolbar", "us missing")
	b.expect(".missing", "shards 0–1 of us")
	b.click(".live-toggle", "")
	b.expect(".toolbar", "waiting for 2 shards")
	eu.Save(line("rome"))
	b.expect(".rows", "rome")
}

func TestALoneClusterHasNoChooser(t *testing.T) {
	t.Parallel()
	b := openBrowser(t, clustertest.Start(t, clustertest.Options{Shards: 1}).URL()+patient)
	b.until("the status", `document.querySelector('nav .dot.good') !== null`)
	if evaluate[bool](b, `document.querySelector('.cluster-picker').checkVisibility()`) {
		t.Error("the page offers a choice of clusters")
	}
}
