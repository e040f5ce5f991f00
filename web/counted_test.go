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

func (b *browser) open(c *clustertest.Cluster, q, rest string) {
	b.t.Helper()
	b.do(chromedp.Navigate(c.URL() + patient + "&q=" + url.QueryEscape(q) + rest))
}

func TestAPartOfAnAnswerKeepsItsSubquery(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	start := time.Now().Add(-time.Hour).Truncate(time.Minute).UTC()
	c.Save(clustertest.Record{"time": start, "trace_id": "a", "message": "began a"}, clustertest.Record{"time": start, "trace_id": "b", "message": "began b"},
		clustertest.Record{"time": start.Add(5 * time.Minute), "trace_id": "a", "level": "error", "message": "failed"})
	const q = "trace_id:in(level:error | fields trace_id)"
	whole := span(start, start.Add(10*time.Minute))
	b := openBrowser(t, "about:blank")
	b.open(c, q+" | stats count()", "&step=1m"+whole)
	b.click(".stats tbody button", "Show the lines")
	b.expect(".rows", "began a")
	b.do(chromedp.Navigate(b.copied()))
	b.expect(".rows", "began a")
	b.expect(".legend", "1 line")
	b.expect(".hints", "The subquery covers")
	b.typeOver("#query", "began"+kb.Enter)
	b.expectNo(".hints", "subquery")

	b.open(c, q, whole)
	b.click(".chart rect", "")
	b.expect(".legend", "1 line")
	b.expect(".rows", "began a")
}

func TestASubqueryKeepsTheEndOfItsRange(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	b := openBrowser(t, "about:blank")
	c.Save(clustertest.Record{"time": time.Now().Add(-time.Minute), "trace_id": "a", "message": "began a"},
		clustertest.Record{"time": time.Now(), "trace_id": "a", "level": "error", "message": "failed"})
	b.open(c, "began trace_id:in(level:error | fields trace_id)", "")
	b.expect(".extent", "1 line")
	b.do(chromedp.Navigate(b.copied()))
	b.expect(".rows", "began a")
}

func TestPatternsTakeASubquery(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	c.Save(clustertest.Record{"time": time.Now().Add(-time.Minute), "trace_id": "a", "level": "error", "message": "failed"})
	b := openBrowser(t, "about:blank")
	for _, show := range []string{"patterns", "changes"} {
		b.open(c, "trace_id:in(level:error | fields trace_id)", "&show="+show)
		b.expect(".extent", "1 pattern")
	}
}

func TestAPatternOpensTheLinesThatItCounted(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	old := clustertest.Record{"time": time.Now().Add(-time.Minute), "message": "pool is empty"}
	c.Save(old, old)
	b := openBrowser(t, c.URL()+patient+"&show=patterns")
	b.expect(".patterns", "pool is empty")
	c.Save(clustertest.Record{"time": time.Now(), "message": "pool is empty"})
	b.typeOver("#query", "unsent")
	b.click(".pattern button", "pool")
	b.expect(".extent", "All 2 lines")
}

func TestAValueOpensTheLinesThatItCounted(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	for _, service := range []any{"prod", "prod", []string{"prod", "eu"}, "caf\u00e9", "caf\u00e9", "cafe\u0301"} {
		c.Save(clustertest.Record{"time": time.Now().Add(-time.Minute), "service": service, "message": "a"})
	}
	b := openBrowser(t, "about:blank")
	for _, value := range []string{"prod", "caf\u00e9"} {
		for q, cell := range map[string]string{"* | stats count() by service": ".stats tbody th", "*": ".top-value > button"} {
			b.open(c, q, "")
			b.click(cell, value)
			b.expect(".extent", "All 2 lines")
		}
	}
}

func TestAValueThatCannotBeCheckedIsOpenedTheExactWay(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", summary(partial+","+oddRange))
	s.reply("count", countOf(5))
	b := openBrowser(t, s.url)
	b.click(".legend button", "error")
	b.until("the filter", `location.search.includes('level')`)
	if q := b.query(); !strings.Contains(q, "| extract") {
		t.Errorf("the query is %s", q)
	}
}

const tooCold = `"status":"partial","answered":[],"missing":[{"shard":0,"reason":"the search may need 6.6 GB of it on this shard. ` +
	`Narrow the range, add an ID, or give a longer timeout: all of that takes about 1m7s"}]`

func TestWhatWasNotReadIsNotShownAsNothing(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", summary(tooCold))
	for _, endpoint := range []string{"count", "patterns", "stats"} {
		s.reply(endpoint, `{"total":0,"buckets":[],"patterns":[],"rows":[],`+summary(tooCold)[1:])
	}
	b := openBrowser(t, "about:blank")
	for _, view := range []string{"show=patterns", "show=changes", "q=a", "q=" + url.QueryEscape("* | stats count()")} {
		b.do(chromedp.Navigate(s.url + "/?" + view))
		b.expect(".verdict", "Partial")
		if !strings.Contains(view, "stats") {
			b.expect(".legend", "Count again")
		}
		if text := evaluate[string](b, "document.body.innerText"); strings.Contains(text, "No line matches") || strings.Contains(text, "No pattern") || strings.Contains(text, "At least 0") {
			t.Fatalf("%s shows %q", view, text)
		}
		if view == "q=a" {
			b.expect(".legend", "6.6 GB")
		}
		b.click(".banner button", "waiting 67 s")
		b.click(".banner button", "waiting 268 s")
	}
}

func TestFieldsThatFailedAreNotSaidToBeAlike(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", strings.Replace(lineAt(1, "a"), "T10", "T09", 1), summary(complete+","+oddRange))
	s.reply("patterns", `{"total":0,"patterns":[],`+summary(complete)[1:])
	b := openBrowser(t, s.url+"/?show=changes")
	b.until("the comparison's end", `/out of order$|No value/.test(document.querySelector('.standing-out')?.textContent)`)
	if text := b.text(".standing-out"); strings.Contains(text, "No value") {
		t.Error(text)
	}
}

func TestEveryFieldIsCompared(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	start := time.Now().Add(-time.Hour).Truncate(time.Minute).UTC()
	other := clustertest.Record{"time": start, "message": "other"}
	for i := range 25 {
		other[fmt.Sprint("a", i)] = "x"
	}
	records := []clustertest.Record{other}
	for i := -600; i < 600; i++ {
		records = append(records, clustertest.Record{"time": start.Add(time.Duration(i) * time.Second), "message": "failed", "version": fmt.Sprint("1.", (i+600)/600)})
	}
	c.Save(records...)
	b := openBrowser(t, c.URL()+patient+"&q=failed&show=changes"+span(start, start.Add(10*time.Minute)))
	b.expect(".standing-out", "version: 1.1")
}

func TestEveryValueWithEnoughLinesIsCompared(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	start := time.Now().Add(-time.Hour).Truncate(time.Minute).UTC()
	var records []clustertest.Record
	for i := -6000; i < 6000; i++ {
		records = append(records, clustertest.Record{"time": start.Add(time.Duration(i) * time.Second / 10), "message": "served", "host": fmt.Sprint("web-", (i+6000)%60)})
	}
	for i := range 90 {
		records = append(records, clustertest.Record{"time": start.Add(time.Duration(i) * time.Second), "message": "served", "host": "newcomer"})
	}
	c.Save(records...)
	b := openBrowser(t, c.URL()+patient+"&show=changes"+span(start, start.Add(10*time.Minute)))
	b.expect(".standing-out", "host: newcomer")
}

func TestAStrayLineIsNoHistory(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	start := time.Now().Add(-time.Hour).Truncate(time.Minute).UTC()
	records := []clustertest.Record{{"time": start.Add(-48 * time.Hour), "message": "stray"}, {"time": start.Add(-599 * time.Second), "message": "stray"}}
	for i := -60; i < 600; i++ {
		records = append(records, clustertest.Record{"time": start.Add(time.Duration(i) * time.Second), "message": "a routine error"})
	}
	c.Save(records...)
	b := openBrowser(t, c.URL()+patient+"&show=changes"+span(start, start.Add(10*time.Minute)))
	b.expect(".patterns", "No pattern is new or surging")
}

func TestStatisticsSayWhatTheyDoNotCover(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	start := time.Now().Add(-time.Hour).Truncate(5 * time.Minute).UTC()
	var records []clustertest.Record
	for i := range 900 {
		records = append(records, clustertest.Record{"time": start.Add(time.Duration(i) * time.Second), "message": "a", "took": i, "waited": "250ms"})
	}
	c.Save(records...)
	during := span(start, start.Add(11*time.Minute))
	t.Run("step", func(t *testing.T) {
		b := openBrowser(t, "about:blank")
		b.open(c, "* | stats count()", "&step=5m"+during)
		b.expect(".stats tbody tr:last-child", "part of a step")
		b.until("one hollow point", `document.querySelectorAll('circle.unfinished').length === 1`)
	})
	t.Run("export", func(t *testing.T) {
		b := openBrowser(t, "about:blank")
		b.open(c, "* | sort by took desc", during)
		b.click(".stats button", "Export")
		b.download("*-PARTIAL.csv")
		b.open(c, "* | sort by took desc | limit 3", during)
		b.click(".stats button", "Export")
		b.download("*[0-9].csv")
	})
	t.Run("comparison", func(t *testing.T) {
		b := openBrowser(t, "about:blank")
		b.open(c, "* | stats count()", "&compare=1d"+during)
		b.expect(".stats", "Nothing was counted in the earlier range")
		b.expectNo(".stats table", "new")
	})
	t.Run("unit", func(t *testing.T) {
		b := openBrowser(t, "about:blank")
		b.open(c, "* | stats max(waited) as w, max(took) | rename w as longest", during)
		b.expect(".stats tbody td", "0.25 s\n659")
		b.expectNo(".stats tbody td", "659 s")
	})
	t.Run("cells", func(t *testing.T) {
		b := openBrowser(t, "about:blank")
		b.open(c, "* | stats count() as n by host | math 0 - n / 600000000 as tiny", "&compare=1m"+span(start.Add(time.Minute), start.Add(2*time.Minute)))
		b.click(".stats button", "Export")
		if file := b.download("*.csv"); !strings.Contains(file, `"(none)","60","60","0","-1e-7"`) {
			t.Error(file)
		}
	})
}

func TestWhatIsTypedIsWhatIsAsked(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	b := openBrowser(t, c.URL()+patient)
	b.typeOver("#query", "first")
	b.click(".toolbar button", "Newest first")
	b.click(".menu-item", "Oldest first")
	b.expect(".toolbar", "Oldest first")
	b.until("the typed query", `location.search.includes('q=first')`)
	b.typeOver("#query", "second")
	b.click(".toolbar button", "Patterns")
	b.until("the typed query", `location.search.includes('q=second')`)
	b.typeOver("#query", "* | stats count() as n | where n:>7")
	b.click(".toolbar button", "Alert")
	b.expect("dialog textarea", "n:>7")
}

func TestATimeOfDayIsOnTheClustersDay(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", summary(complete+`,"from":"2020-07-05T11:00:00Z","to":"2020-07-05T12:00:00Z"`))
	b := openBrowser(t, s.url)
	b.click(".range", "")
	b.typeOver(".menu [name=from]", "10:00"+kb.Enter)
	b.expect(".range", "2020-07-05 10:00:00")
}
