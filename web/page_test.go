//go:build external

package web_test

import (
	"encoding/csv"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// patient keeps a busy test machine from making answers partial.
const patient = "/?timeout=60"

func TestPage(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 6})
	start := time.Now().Add(-10 * time.Minute).Truncate(time.Second).UTC()
	const stack = "pool exhausted\n\tat Pool.acquire(Pool.java:212)"
	for i, line := range [][4]string{
		{"info", "api", "t1", "POST /orders/88-4123/pay"},
		{"info", "ledger", "", `cache warmed {"id":12345678901234567890,"keys":[1,2]}`},
		{"error", "ledger", "t1", stack},
		{"error", "payments", "t1", "payment failed for order 88-4123"},
		{"error", "payments", "t2", "payment failed for order 188-4123"},
		{"warn", "payments", "", "retrying"},
	} {
		record := clustertest.Record{
			"time": start.Add(time.Duration(i)*time.Minute + 1), "app": "shop", "level": line[0], "service": line[1], "host": line[1] + "-1", "message": line[3],
		}
		if line[2] != "" {
			record["trace_id"] = line[2]
		}
		c.Save(record)
	}
	search := func(q string) string { return c.URL() + patient + "&q=" + url.QueryEscape(q) }

	t.Run("statistics", func(t *testing.T) {
		b := openBrowser(t, search(`level:error | extract /order (?P<order>\S+)/ | stats distinct(order) as orders by service`))
		b.expect(".stats .verdict", "Complete, 6 of 6 shards")
		b.expect(".stats thead", "orders")
		b.expect(".stats tbody tr:first-child th", "payments")
		b.expect(".stats tbody tr:first-child td", "2")
		b = b.newTab(search(`level:error | stats values(service) as all, max(time) as t | stats count() as n, values(all) as nested`))
		b.expect(".stats tbody", `"payments"`)
		b = b.newTab(search(`level:error | sort by service desc | limit 1`))
		b.expect(".stats tbody", "payments")
		b.expect(".stats-status", "more lines match")
		b = b.newTab(search("* | stats mean(n)"))
		b.expect(".search-bar", "There is no function mean")
	})

	t.Run("a field that a stage made", func(t *testing.T) {
		b := openBrowser(t, search(`failed | extract /(?P<order>88-\d+)/ | where trace_id:t1`))
		b.click(".rows .row", "order 88-4123")
		b.click(".detail button", "Every line with this order, oldest first")
		b.expect(".extent", "All 3 lines")

		b = b.newTab(search(`failed trace_id:t1 | logfmt`))
		b.click(".rows .row", "order 88-4123")
		b.click(".detail button", "Whole trace")
		b.expect(".extent", "All 3 lines")
		if q := b.query(); !strings.HasPrefix(q, `*"t1"* |`) || !strings.HasSuffix(q, "| logfmt | where trace_id:=t1 OR stored_trace_id:=t1") {
			t.Errorf("a stored field is followed by %s", q)
		}
	})

	t.Run("lines around by a field that a stage made", func(t *testing.T) {
		b := openBrowser(t, search(`POST | extract /(?P<host>88-\d+)/`))
		b.click(".rows .row", "POST")
		b.click(".detail button", "Lines around")
		b.expect(".context .row", "payment failed for order 88-4123")
	})

	t.Run("from errors to a trace", func(t *testing.T) {
		b := openBrowser(t, search("app:shop"))
		b.expect(".verdict", "Complete, 6 of 6 shards")
		b.click(".legend button", "error")
		b.expect(".extent", "All 3 lines")
		b.click(".top-value button", "payments")
		b.expect(".extent", "All 2 lines")
		if q := b.query(); q != "app:shop level=error service:=payments" {
			t.Errorf("the query is %q", q)
		}
		b.click(".rows .row", "order 88-4123")
		b.click(".full-message a", "88-4123")
		b.expect(".rows .message", "POST /orders/88-4123/pay")
		if q, rows := b.query(), b.text(".rows"); q != "88-4123" || strings.Contains(rows, "188-4123") {
			t.Errorf("the order's link gives %q and %q", q, rows)
		}
		b.typeOver("#query", "level:error 88-4123"+kb.Enter)
		b.expect(".extent", "1 line")
		b.expect(".rows mark", "88-4123")
		b.click(".rows .row", "order 88-4123")
		b.click(".detail button", "Show trace_id as a column")
		b.expect(".row.head", "trace_id")
		b.click(".detail button", "Whole trace")
		b.expect(".rows .message", "POST /orders/88-4123/pay app=shop\npool exhausted+1 line app=shop\npayment failed for order 88-4123 app=shop")
		b.press("jj")
		b.expect(".detail .frames", "\tat Pool.acquire")

		b.press("c")
		b.expect(".context .row", "cache warmed")
		if around := b.text(".context .row"); strings.Contains(around, "payment") {
			t.Errorf("the lines around one host are %q", around)
		}
		b.click(".segments button", "All lines")
		b.expect(".context .row", "retrying")

		// The URL alone brings back the search, the column, the line and its context.
		b = openBrowser(t, evaluate[string](b, "location.href"))
		b.expect(".detail", "pool exhausted")
		b.expect(".row.head", "trace_id")
		b.click(".context .row", "cache warmed")
		b.expect(".full-message", "{\n  \"id\": 12345678901234567890,\n  \"keys\": [\n")
	})

	t.Run("the search box", func(t *testing.T) {
		b := openBrowser(t, search("app:shop"))
		b.expect(".fields", "trace_id")
		b.typeOver("#query", "-serv"+kb.Tab+"PAY")
		b.expect(".suggestions", "payments")
		b.press(kb.Tab + "app:shop" + kb.Enter)
		b.expect(".extent", "All 3 lines")
		if q := b.query(); q != "-service:=payments app:shop" {
			t.Errorf("the query is %q", q)
		}
		b.typeOver("#query", "é status:>many x"+kb.Enter)
		b.expect(".mistake", "Expected a number")
		if place := b.text(".shadow mark"); place != "many" {
			t.Errorf("the mistake is marked at %q", place)
		}
		b.typeOver("#query", kb.Backspace)
		b.expect(".suggestions span", "-service:=payments app:shop\napp:shop")
		b.press(kb.Escape + kb.Escape + "?")
		b.expect("dialog", "An RE2 expression")
	})

	t.Run("time", func(t *testing.T) {
		b := openBrowser(t, search("app:shop"))
		local := start.Add(5*time.Hour + 30*time.Minute)
		b.expect(".rows .time", local.Format(time.TimeOnly))

		// The chart spans 30 minutes, and the lines are the 20th to the 25th.
		b.expect(".legend", "6 lines")
		chart := b.box(".chart", "")
		at := func(minute float64) float64 { return chart[0] + 40 + (chart[2]-44)*minute/30 }
		b.do(chromedp.DragAndDropXY(at(5), chart[1]+40, at(10), chart[1]+40))
		b.expect(".empty", "No line matches")
		b.click(".empty button", "all time")
		b.expect(".range", local.Add(5*time.Minute+time.Second).Format(time.TimeOnly))
		b.do(chromedp.Evaluate[chromedp.Void]("history.go(-2)"))
		b.expect(".range", "Last 30 minutes")
		b.expect(".extent", "All 6 lines")

		b.press("t")
		b.typeOver(".menu [name=from]", "2027-02-30"+kb.Enter)
		b.expect(".menu", "From is not a time")
		b.typeOver(".menu [name=from]", local.Add(4*time.Minute).Format(time.DateTime)+kb.Enter)
		b.expect(".extent", "All 2 lines")
		b.click(".zone", "")
		b.expect(".rows .time", start.Add(4*time.Minute).Format(time.TimeOnly))
	})

	t.Run("hostile text stays text", func(t *testing.T) {
		const markup, name = `<img src=x onerror="document.title='run'"><script>document.title='run'</script>`, `<b>"a" b</b>`
		c.Save(clustertest.Record{"time": start, "app": "hostile", "message": markup, "level": markup, "host": markup, name: `c:\ "d" OR *`, "__proto__": "p"},
			clustertest.Record{"time": start, "app": "hostile", "message": "=HYPERLINK(1)\x1b[31m\u202egpj.exe\x1b]0;x\a", "host": "@cmd"})
		b := openBrowser(t, search("app:hostile /(x+x+)+y|./"))
		b.expect(".rows", `=HYPERLINK(1)\u202egpj.exe\x1b]0;x\x07`)
		b.expect(".fields", markup)
		rows, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(b.export("CSV", "*.csv"), "\ufeff"))).ReadAll()
		if err != nil || len(rows) != 3 || !slices.Contains(rows[1], markup) || !slices.Contains(rows[2], "'@cmd") ||
			!slices.Contains(rows[2], `'=HYPERLINK(1)\u202egpj.exe\x1b]0;x\x07`) {
			t.Errorf("the CSV is %q, %v", rows, err)
		}
		b.click(".rows .row", "<img")
		b.expect(".field-table dt", "__proto__")
		b.click(".detail button", "Only "+name)
		b.expect(".legend strong", "1 line")
		b.press("c")
		b.expect(".context .row", markup)
		if evaluate[bool](b, `document.title === 'run' || !!document.querySelector('main img, main b, dialog img, body script')`) {
			t.Error("log text became markup")
		}
	})

	t.Run("paging and a long list", func(t *testing.T) {
		const total, paged = 100_000, 1700
		for first := 0; first < total; first += 10_000 {
			records := make([]clustertest.Record, 10_000)
			for i := range records {
				n := first + i
				records[i] = clustertest.Record{"time": start.Add(-time.Hour + time.Duration(n/1000)), "message": fmt.Sprint(n), "n": n}
			}
			c.Save(records...)
		}
		b := openBrowser(t, search(fmt.Sprint("n:<", paged))+"&from=3h")
		b.expect(".extent", "Newest 500 of 1,700 lines")
		if export := b.export("JSON lines", "*.jsonl"); strings.Count(export, "\n") != paged+1 || !strings.Contains(export, `{"summary":{"status":"complete"`) {
			t.Errorf("the export has %d lines, want %d and a summary", strings.Count(export, "\n"), paged)
		}
		// Scroll to the end, noting what each row's position shows.
		shown := evaluate[[]string](b, `(async () => {
			const list = document.querySelector('.list'), shown = [];
			for (; !list.textContent.includes('End of the range') || list.scrollTop + list.clientHeight < list.scrollHeight - 1;) {
				for (const scroll of [0, list.clientHeight]) {
					list.scrollTop += scroll;
					for (const _ of [1, 2]) await new Promise(requestAnimationFrame);
					for (const row of list.querySelectorAll('.rows .row')) shown[row.offsetTop / row.offsetHeight] = row.lastChild.firstChild.textContent;
				}
			}
			return shown;
		})()`)
		for i := range max(len(shown), paged) {
			if i >= len(shown) || shown[i] != fmt.Sprint(paged-1-i) {
				t.Fatalf("row %d of %d is out of place", i, len(shown))
			}
		}

		b.do(chromedp.Navigate(search("n:*") + "&from=3h&size=100000&first=oldest"))
		b.expect(".extent", "100,000 lines")
		b.expect(".verdict", "Complete")
		evaluate[int](b, `document.querySelector('.list').scrollTop = 1e9`)
		b.expect(".rows .message", "99999 n=99999")
		if n := evaluate[int](b, `document.querySelectorAll('.row').length`); n > 100 {
			t.Errorf("the page holds %d rows", n)
		}
	})

	t.Run("live tail", func(t *testing.T) {
		save := func(message string, at time.Time) {
			c.Save(clustertest.Record{"time": at, "message": message, "service": "live"})
		}
		save("backlog", start)
		b := openBrowser(t, search("service:live"))
		b.click("button", "Live")
		b.expect(".verdict", "Live, following every shard")
		save("late", start.Add(-24*time.Hour))
		b.expect(".rows .message", "late\nbacklog")
		b.click("button", "Pause")
		b.expect(".verdict", "Paused")
		save("while paused", start)
		b.press("p")
		b.expect(".rows .message", "while paused\nlate")
		c.Gateways[0].Kill()
		b.expect(".verdict", "Reconnecting")
		c.Gateways[0].Start()
		save("after a restart", start)
		b.expect(".rows .message", "after a restart")
		if got := b.text(".rows .message"); got != "after a restart\nwhile paused\nlate\nbacklog" {
			t.Errorf("the tail shows %q", got)
		}
	})

	t.Run("phone", func(t *testing.T) {
		b := openBrowser(t, "about:blank")
		b.do(chromedp.EmulateViewport(360, 740), chromedp.Navigate(search("app:shop")))
		b.click("button", "Fields")
		b.expect(".top-value", "ledger")
		b.click("button", "Close the fields")
		b.click(".rows .row", "retrying")
		b.expect(".detail", "payments-1")
		b.click("button", "Close the line")
		b.click("nav a", "Cluster")
		b.expect(".verdict", "Every shard is healthy")
		if width := evaluate[int](b, `Math.max(...[document.documentElement, document.querySelector('.cluster')].map((e) => e.scrollWidth))`); width > 360 {
			t.Errorf("the page is %d pixels wide", width)
		}
	})

	t.Run("a partial answer", func(t *testing.T) {
		resume := c.PauseShard(0)
		defer resume()
		b := openBrowser(t, c.URL()+"/?q=app:shop")
		b.expect(".verdict", "Partial")
		b.expect(".banner .missing", "shards 0")
		b.until("a count that claims no more than it knows", `/^(At least [1-9]|Not counted)/.test(document.querySelector('.legend').textContent)`)
		if export := b.export("JSON lines", "*-PARTIAL.jsonl"); !strings.Contains(export, `"status":"partial"`) {
			t.Errorf("the export is %q", export)
		}
		b.click("button", "Fan-out")
		b.expect(".fanout .shard.is-missing", "0")
		b.expect(".timeline", "shard 0")
		b.press(kb.Escape)
		b.click("button", "See the cluster")
		b.expect(".shard.is-unavailable", "0")
		b.expect(".node-card.down", "down")

		resume()
		b.expect(".verdict", "Every shard is healthy")
		b.click("nav a", "Search")
		b.click("button", "Retry, waiting")
		b.expect(".verdict", "Complete, 6 of 6 shards")
		b.expect(".extent", "All 6 lines")
	})
}
