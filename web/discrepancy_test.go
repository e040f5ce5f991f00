//go:build external

package web_test

import (
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/model/alert"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestAClickTellsOfLinesThatCameSinceTheCount(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	start := time.Now().Add(-time.Hour).Truncate(time.Hour).UTC()
	for name, click := range map[string]struct{ stages, view, selector, label string }{
		"row":     {" | stats count() by service", "", ".stats tbody th", "pay"},
		"cell":    {" | stats avg(took), count() as n | rename n as lines", "", ".stats tbody td", "7"},
		"sum":     {" | stats count() as n by service, level | stats sum(n) by service", "", ".stats tbody th", "pay"},
		"point":   {" | stats count()", "&step=1h", ".stats figure svg", ""},
		"bar":     {"", "", ".chart rect", ""},
		"level":   {"", "", ".legend button", "error"},
		"value":   {"", "", ".top-value > button", "pay"},
		"pattern": {"", "&show=patterns", ".pattern button", "failed"},
	} {
		t.Run(name, func(t *testing.T) {
			save := func(lines int) {
				for range lines {
					c.Save(clustertest.Record{"time": start.Add(time.Minute), "test": name, "service": "pay", "level": "error", "took": 7, "message": "failed"})
				}
			}
			save(3)
			b := openBrowser(t, "about:blank")
			b.open(c, "test:"+name+click.stages, click.view+span(start, start.Add(time.Hour)))
			b.click(click.selector, click.label)
			b.expect(".extent", "All 3 lines")
			b.expectNo(".answer", "The number that led here")

			b.open(c, "test:"+name+click.stages, click.view+span(start, start.Add(time.Hour)))
			b.box(click.selector, click.label)
			save(5)
			b.click(click.selector, click.label)
			b.expect(".extent", "All 8 lines")
			const notice = "counted 3 lines, and 8 match now. 5 more have arrived since it was counted."
			b.expect(".discrepancy", notice)
			b.do(chromedp.Navigate(b.copied()))
			b.expect(".discrepancy", notice)
			b.typeOver("#query", "failed test:"+name+kb.Enter)
			b.expectNo(".answer", "The number that led here")
		})
	}
}

func TestARowThatCannotBeOpenedExactlyKeepsSayingSo(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	for i, tag := range []any{7, 7, "[7]]", "a", []string{"a", "b"}} {
		c.Save(clustertest.Record{"time": time.Now().Add(-time.Minute), "service": []string{"pay", "pay", "cart"}[i%3], "host": i, "tag": tag, "message": "a"})
	}
	b := openBrowser(t, "about:blank")
	for stages, want := range map[string]string{
		"stats count() by service | fields count()":                               "counted 4 lines, and 5 match now.",
		"stats count() as n by service, tag | top 1 | stats sum(n)":               "others may be among these",
		"stats count() as n by tag | where n:=2 | stats sum(n)":                   "others may be among these",
		"stats first(tag) as t by host | where t:a | stats count() by t | top 1 ": "others may be among these",
		"stats max(host) by service":                                              "That row has no count()",
	} {
		b.open(c, "* | "+stages, "")
		b.click(".stats tbody button", "Show the lines")
		b.expect(".toolbar .verdict", "Complete")
		b.expect(".discrepancy", want)
		b.do(chromedp.Reload())
		b.expect(".discrepancy", want)
		if notice := b.text(".discrepancy"); strings.Contains(notice, "more has arrived") {
			t.Errorf("%s: %s", stages, notice)
		}
	}
}

func TestAnAlertsLinkTellsOfOtherLines(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	late := clustertest.Record{"time": time.Now().Add(-time.Minute), "service": "pay", "message": "a"}
	c.Save(late, late)
	var links []string
	for _, q := range []string{"* | stats count() by service", "* | stats count() by service | fields count()"} {
		got, err := c.Client().Stats(t.Context(), client.StatsRequest{Query: q, Timeout: time.Minute})
		if err != nil {
			t.Fatal(err)
		}
		answer, err := alert.AnswerOf(settings.Alert{Query: q}.WithDefaults(), time.Now(), got)
		if err != nil {
			t.Fatal(err)
		}
		links = append(links, c.URL()+"/"+answer.Rows[0].Link+"&timeout=60")
	}
	c.Save(late)
	b := openBrowser(t, links[0])
	b.expect(".discrepancy", "1 more has arrived")
	b.do(chromedp.Navigate(links[1]))
	b.expect(".discrepancy", "others may be among these")
}

func TestFewerLinesAndFailedCountsAreNoted(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", lineAt(1, "a"), summary(complete))
	b := openBrowser(t, s.url+"/?counted=3")
	b.expect(".discrepancy", "2 have gone")
	s.reply("search", lineAt(1, "a"), summary(partial))
	b.do(chromedp.Reload())
	b.expect(".discrepancy", "could not all be counted")
}

func TestALinkWithAnUnknownParameterSaysSo(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", lineAt(1, "a"), summary(complete))
	b := openBrowser(t, "about:blank")
	for link, want := range map[string]string{"query=a&start=1h": "ignored: “query”, “start”.", "q=a&q=b": "ignored: “q”.", "call+this+number": "was ignored. So"} {
		b.do(chromedp.Navigate(s.url + "/?" + link))
		b.expect(".ignored", want)
	}
	b.typeOver("#query", "failed"+kb.Enter)
	b.expectNo("body", "was ignored")
	b.do(chromedp.Reload())
	b.expect(".toolbar .verdict", "Complete")
	b.expectNo("body", "was ignored")
}
