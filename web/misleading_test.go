//go:build external

package web_test

import (
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func span(from, to time.Time) string {
	return "&from=" + from.Format(time.RFC3339) + "&to=" + to.Format(time.RFC3339)
}

func TestPatternsAreJudgedByHowFarTheLogsReachBack(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	start := time.Now().Add(-3 * time.Hour).Truncate(time.Minute).UTC()
	outage := start.Add(2 * time.Hour)
	var records []clustertest.Record
	for i := range 720 {
		records = append(records, clustertest.Record{"time": start.Add(time.Duration(i) * 10 * time.Second), "level": "warn", "host": "a", "message": fmt.Sprintf("slow call %d", i)})
	}
	for i := range 750 {
		text := []string{"pool is empty", "lost the lock on it", "disk: full", "no route to that host now", "a, b, c"}[i%5]
		records = append(records, clustertest.Record{"time": outage.Add(time.Duration(i) * time.Second), "level": "error", "message": text})
	}
	c.Save(append(records, clustertest.Record{"time": start.Add(-15 * time.Minute), "message": "slow call 0"})...) // a straggler
	b := openBrowser(t, c.URL()+patient+"&q=level:error&show=patterns"+span(outage, outage.Add(15*time.Minute)))
	b.expect(".patterns .tag", "new\nnew\nnew\nnew\nnew")
	b.expect(".patterns th", "Before")

	b = b.newTab(c.URL() + patient + "&show=changes" + span(start.Add(2*time.Minute), start.Add(32*time.Minute)))
	b.expect(".patterns", "No pattern is new or surging")
	b.expect(".patterns", "The logs begin at")
	b.expect(".standing-out", "No value stands out")

	for _, show := range []string{"patterns", "changes"} {
		b := b.newTab(c.URL() + patient + "&show=" + show + "&from=1678-01-01T00:00:00Z&to=2262-01-01T00:00:00Z")
		b.expect(".toolbar .verdict", "Complete")
		b.expect(".extent", "6 patterns")
		b.expect(".patterns", "nothing earlier to compare")
	}
}

func TestChartsOfStatisticsShowWhatStandsOut(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	start := time.Now().Add(-time.Hour).Truncate(time.Minute).UTC()
	var records []clustertest.Record
	for i := range 90 {
		at := start.Add(time.Duration(i) * 20 * time.Second)
		for path := range 10 {
			records = append(records, clustertest.Record{"time": at, "path": fmt.Sprint("/slow", path), "ms": 300 + path, "message": "GET"})
		}
		records = append(records, clustertest.Record{"time": at, "path": "/spike", "ms": map[bool]int{true: 5000, false: 10}[i/2 == 20], "message": "GET"})
	}
	c.Save(records...)
	page := c.URL() + patient + "&step=auto" + span(start, start.Add(30*time.Minute)) + "&q="
	b := openBrowser(t, page+url.QueryEscape("* | stats count(), p99(ms) by path"))
	b.expect(".stats figcaption", "p99(ms)/spike")

	b = b.newTab(page + url.QueryEscape("* | stats avg(ms) by path | top 5"))
	b.until("five whole lines", `[...document.querySelectorAll('.series path')].map((e) => e.getAttribute('d').split('L').length).join() === '90,90,90,90,90'`)
}

func TestATailOfAFrozenGateway(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	b := openBrowser(t, c.URL()+patient)
	b.expect(".toolbar .verdict", "Complete")
	// The gateway must take the lines too, so it is the page's requests that are held.
	evaluate[bool](b, `{ const real = fetch, thawed = new Promise((resolve) => (window.thaw = resolve)); window.fetch = (...all) => thawed.then(() => real(...all)); true }`)
	b.click("button", "Live")
	b.expect(".toolbar .verdict", "Connecting")
	var records []clustertest.Record
	for i := range 490 {
		records = append(records, clustertest.Record{"time": time.Now().UTC(), "message": fmt.Sprint("line ", i)})
	}
	c.Save(records...)
	evaluate[bool](b, `new Promise((resolve) => setTimeout(resolve, 3000)).then(() => (thaw(), true))`)
	b.until("every line", `document.querySelector('.rows').offsetHeight === 490 * document.querySelector('.rows .row')?.offsetHeight`)
	b.expect(".toolbar .verdict.live", "following every shard")

	evaluate[bool](b, `window.seen = [], new MutationObserver(() => seen.push(document.querySelector('.toolbar .verdict').textContent))
		.observe(document.querySelector('.toolbar'), { subtree: true, childList: true }), true`)
	c.Gateways[0].Pause()
	defer c.Gateways[0].Resume()
	b.until("a warning before the tail gives up its connection", `seen.some((text) => text.includes('Waiting'))`)
}

func TestAnAlertIsOfferedOnlyIfItCanWork(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	b := openBrowser(t, c.URL())
	recipe := func(q, from, want string) string {
		b := b.newTab(c.URL() + "/?" + url.Values{"q": {q}, "from": {from}}.Encode())
		b.click(".toolbar button", "Alert")
		b.expect("dialog", want)
		return b.text("dialog")
	}
	job := regexp.MustCompile(`job_name: \S+`)
	if name := job.FindString(recipe("a", "5m", "job_name")); name == job.FindString(recipe("a", "1h", "job_name")) {
		t.Errorf("two ranges have the %s", name)
	}
	for _, q := range []string{"a AND (b OR", "timeout or refused"} {
		if text := recipe(q, "5m", "Correct the query first"); job.MatchString(text) {
			t.Errorf("%s is offered: %s", q, text)
		}
	}
}

func TestAWholeExportEndsTheNoticeOfAPartialOne(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", lineAt(1, "a"), summary(partial+","+oddRange))
	b := openBrowser(t, s.url)
	b.export("CSV", "*PARTIAL.csv")
	b.expect(".toast", "The export is partial")
	s.reply("search", lineAt(1, "a"), summary(complete+","+oddRange))
	b.export("JSON lines", "*.jsonl")
	if text := b.text(".toast"); strings.Contains(text, "partial") {
		t.Errorf("the page says %q", text)
	}
}

func TestThePageShowsTheRangeAndWarnsOfAWrongClock(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		ahead          time.Duration
		address, warns string
	}{
		"right":      {0, "/", ""},
		"behind":     {-2 * time.Hour, "/", "behind"},
		"ahead":      {2 * time.Hour, "/?show=patterns", "ahead of"},
		"live":       {-2 * time.Hour, "/?live=1", "behind"},
		"statistics": {-2 * time.Hour, "/?q=" + url.QueryEscape("* | stats count()"), "behind"},
		"ago":        {-2 * time.Hour, "/?from=3h&to=2h", ""},
		"fixed":      {-2 * time.Hour, "/?from=2020-01-01T00:00:00Z&to=2020-01-02T00:00:00Z", ""},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			reply := func(*http.Request) string {
				return summary(fmt.Sprintf(`%s,"from":"2020-01-01T00:00:00Z","to":%q`, complete, time.Now().Add(c.ahead).UTC().Format(time.RFC3339)))
			}
			s.replies.Store("search", reply)
			s.replies.Store("stats", func(r *http.Request) string { return `{"rows":[],` + reply(r)[1:] })
			s.replies.Store("count", func(r *http.Request) string { return `{"total":0,"buckets":[],` + reply(r)[1:] })
			s.reply("tail", `{"checkpoint":{"cursor":"1"}}`, summary(complete))
			b := openBrowser(t, s.url+c.address)
			b.expect(".searched", "2020-01-01 05:30:00 – ")
			if c.warns != "" {
				b.expect(".banner", "2 hours "+c.warns+" this browser")
			} else if text := b.text(".banner"); text != "" {
				t.Errorf("the page warns %q", text)
			}
		})
	}
}
