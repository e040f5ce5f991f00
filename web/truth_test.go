//go:build external

package web_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// hang is a reply that never comes.
func hang(r *http.Request) string {
	<-r.Context().Done()
	return ""
}

// hurryTimers makes the page's own waits 20 times as short.
func (b *browser) hurryTimers() {
	evaluate[bool](b, `{ const real = setTimeout; window.setTimeout = (f, ms) => real(f, ms / 20); true }`)
}

func (b *browser) address() url.Values {
	values, _ := url.ParseQuery(evaluate[string](b, `location.search.slice(1)`))
	return values
}

const (
	// Both ends of this range lie inside a step of the chart.
	oddFrom, oddTo = "2027-07-05T10:00:07.000000123Z", "2027-07-05T10:30:07.000000456Z"
	oddRange       = `"from":"` + oddFrom + `","to":"` + oddTo + `"`
)

func countOf(total int) string {
	return fmt.Sprintf(`{"total":%d,"buckets":[{"time":"2027-07-05T10:00:00Z","value":"error","count":%[1]d}],`, total) + summary(complete + "," + oddRange)[1:]
}

func TestATailCatchesUpInOrderOfTime(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", lineAt(1, "a"), summary(complete))
	var caughtUp atomic.Bool
	s.replies.Store("tail", func(r *http.Request) string {
		records := map[string][]string{
			"":  {`{"checkpoint":{"cursor":"1"}}`},
			"1": {lineAt(2, "a"), lineAt(6, "b"), `{"checkpoint":{"cursor":"2","behind":true}}`, lineAt(3, "a"), `{"checkpoint":{"cursor":"3","behind":true}}`},
			"3": {`{"checkpoint":{"cursor":"3","behind":true}}`},
			"4": {lineAt(0, "late"), `{"checkpoint":{"cursor":"5"}}`},
			"5": {`{"checkpoint":{"cursor":"5"}}`},
		}
		if caughtUp.Load() {
			records["3"] = []string{lineAt(4, "a"), `{"checkpoint":{"cursor":"4"}}`}
		}
		return strings.Join(append(records[r.FormValue("cursor")], summary(complete)), "\n")
	})
	b := openBrowser(t, s.url+"/?live=1")
	b.expect(".toolbar .verdict", "Catching up")
	caughtUp.Store(true)
	b.expect(".toolbar .verdict", "Live")
	b.until("a late line on top of the others, in order", `[...document.querySelectorAll('.rows .message')].map((e) => e.textContent[5]).join('') === '064321'`)

	b.click(".toolbar button", "Pause")
	s.replies.Store("tail", hang)
	b.click(".toolbar button", "Resume")
	b.expectFocus("button", "Pause")
	if verdict := b.text(".toolbar .verdict"); strings.Contains(verdict, "Live") {
		t.Errorf("with no word from the gateway, the verdict is %q", verdict)
	}
}

func TestAClickedFilterIsNotReadAsPartOfTheQuery(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", lineAt(1, "/"), summary(complete))
	b := openBrowser(t, "about:blank")
	for typed, meant := range map[string]string{
		`/login`:              `"/login" host:="/"`,
		`"guest"OR timeout`:   `(` + syntax.MustParse(`"guest"OR timeout`).Filter.String() + `) host:="/"`,
		`connect(fd OR guest`: `("connect(fd" OR guest) host:="/"`,
	} {
		b.do(chromedp.Navigate(s.url + "/?q=" + url.QueryEscape(typed)))
		b.click(".rows .row", "line 1")
		b.until("the filter's button", `document.querySelector('.detail [aria-label^="Only host"]').click() ?? true`)
		b.until("the filter", `document.querySelector('#query').value.endsWith(':=/')`)
		if got := b.query(); syntax.MustParse(got).Filter.String() != syntax.MustParse(meant).Filter.String() {
			t.Errorf("%s became %s, and want %s", typed, got, meant)
		}
	}
}

func TestABarAtTheEdgeListsWhatItCounted(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", summary(complete+","+oddRange))
	s.reply("count", countOf(37))
	b := openBrowser(t, "about:blank")
	for bound, want := range map[string]string{"from": oddFrom, "to": oddTo} {
		b.do(chromedp.Navigate(s.url + "/?from=" + oddFrom + "&to=" + oddTo))
		b.expect(".legend", "37 lines")
		box := b.box(".chart", "")
		x := map[string]float64{"from": box[0] + 2, "to": box[0] + box[2] - 2}[bound]
		b.do(chromedp.MouseClickXY(x, box[1]+box[3]/2))
		b.until("the zoom", fmt.Sprintf(`!(%q + %q).includes([...new URLSearchParams(location.search).values()].join(''))`, oddFrom, oddTo))
		if got := b.address().Get(bound); got != want {
			t.Errorf("%s became %s", bound, got)
		}
	}
}

func TestALinkMaySpellItsRangeAsTheAPIDoes(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", summary(complete))
	var step atomic.Value
	s.replies.Store("count", func(r *http.Request) string {
		step.Store(r.FormValue("step"))
		return countOf(1)
	})
	b := openBrowser(t, "about:blank")
	for _, link := range []string{"/?from=1w", "/?from=1h&to=now"} {
		b.do(chromedp.Navigate(s.url + link))
		b.expect(".legend", "1 line")
		if step.Load() == "86400000ms" {
			t.Errorf("%s gets bars of a day", link)
		}
	}
}

func TestALiveChartStaysDimUntilItIsOfTheNewQuery(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", summary(complete))
	s.reply("tail", `{"checkpoint":{"cursor":"1"}}`, summary(complete))
	s.reply("count", countOf(77))
	b := openBrowser(t, s.url+"/?live=1")
	b.expect(".legend", "77 lines")
	s.replies.Store("count", func(r *http.Request) string {
		if r.FormValue("q") != "other" {
			return countOf(77)
		}
		return hang(r)
	})
	evaluate[bool](b, `{ const real = fetch; window.counts = 0; window.fetch = (to, init) => (counts += to.endsWith('count') && init.body.get('q') === 'other', real(to, init)); true }`)
	b.typeOver("#query", "other"+kb.Enter)
	b.until("the chart's first refresh", `counts >= 2`)
	if shown := b.text(".histogram:not(.stale) .legend"); strings.Contains(shown, "77") {
		t.Errorf("the new query's chart says %q", shown)
	}
}

func TestAnExportTellsOfAFrozenGateway(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", lineAt(1, "a"), summary(complete+","+oddRange))
	b := openBrowser(t, s.url)
	b.expect(".toolbar .verdict", "Complete")
	s.replies.Store("search", hang)
	s.frozen.Store(true)
	evaluate[bool](b, `window.unhurried = setTimeout, true`)
	b.hurryTimers()
	b.click("button", "Export")
	b.click(".menu-item", "CSV")
	b.expect(".toast", "Nothing was exported. The gateway is silent.")

	evaluate[bool](b, `window.setTimeout = unhurried, true`)
	s.frozen.Store(false)
	s.reply("search", lineAt(1, "a"), summary(complete+","+oddRange))
	b.export("CSV", "*.csv")
	if toasts := b.text(".toast"); strings.Contains(toasts, "Nothing") {
		t.Errorf("after a retry the page says %q", toasts)
	}
}

func TestNothingOutlivesItsQuery(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", lineAt(1, "a"), summary(complete+","+oddRange))
	s.reply("count", countOf(37))
	b := openBrowser(t, s.url+"/?q=first")
	for selector, open := range map[string]func(){
		".menu-item":    func() { b.click("button", "Export") },
		"dialog.fanout": func() { b.click("button", "Fan-out") },
		".tip": func() {
			b.box(".legend", "37 lines")
			evaluate[bool](b, `document.querySelector('.histogram .chart').dispatchEvent(new PointerEvent('pointermove', { clientX: 600 }))`)
		},
	} {
		b.typeOver("#query", "second"+kb.Enter)
		b.expect(".toolbar .verdict", "Complete")
		open()
		visible := fmt.Sprintf(`[...document.querySelectorAll(%q)].some((e) => e.checkVisibility())`, selector)
		b.until(selector, visible)
		evaluate[bool](b, `history.back(), true`)
		b.until("the first query, without "+selector, `document.querySelector('#query').value === 'first' && !`+visible)
	}
}

func TestFieldsAreCountedOnceTheyCanBeSeen(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", lineAt(1, "a"), summary(complete))
	s.reply("fields", `{"names":["host"],"values":[{"value":"web-9","count":1}],"total":1,`+summary(complete)[1:])
	b := openBrowser(t, "about:blank")
	b.do(chromedp.EmulateViewport(600, 800), chromedp.Navigate(s.url))
	b.until("the hidden panel", `document.querySelector('.fields:not(.stale)')?.textContent.includes('Counting')`)
	b.do(chromedp.EmulateViewport(1600, 900))
	b.expect(".fields", "web-9")
}

func TestAllTimeReachesBefore1970(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	const at = "1969-07-20T20:17:40.500000000Z"
	s.replies.Store("search", func(r *http.Request) string {
		if from, to := r.FormValue("from"), r.FormValue("to"); to == "" || from > at || to < at {
			return summary(complete)
		}
		return `{"id":"a","shard":0,"time":"` + at + `","message":"landed","fields":{}}` + "\n" + summary(complete)
	})
	b := openBrowser(t, s.url)
	b.click("button", "Search all time")
	b.expect(".rows", "landed")
}

func TestOnlyStoredWordsAreLinks(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", strings.Replace(lineAt(1, "a"), "line 1", `user\u001b[1m778899 paid \u001b[1m88-4123\u001b[0m`, 1), summary(complete))
	b := openBrowser(t, s.url)
	b.click(".rows .row", "paid")
	b.expect(".full-message", "user778899")
	if links := b.text(".full-message a"); links != "88-4123" {
		t.Errorf("the links are %q", links)
	}
}

func TestTheListStopsAtItsLimit(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.replies.Store("search", func(r *http.Request) string {
		lines, _ := strconv.Atoi(r.FormValue("newest"))
		return strings.Repeat(lineAt(1, "a")+"\n", lines) + summary(complete+`,"next":"more"`)
	})
	b := openBrowser(t, s.url+"/?size=130000&timeout=600")
	b.expect(".extent", "Newest 130,000 lines")
	b.until("the end of the list", `document.querySelector('.list').scrollTop = 1e9, `+shows(".list-footer", "The page holds 250,000 lines"))
	b.expect(".extent", "Newest 250,000 lines")
}

func TestAPileOfAccentsIsSpelledOut(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", strings.Replace(lineAt(1, "a"), "line 1", "pile e"+strings.Repeat("\u0301", 25_000)+" end", 1), summary(complete))
	b := openBrowser(t, s.url)
	b.click(".rows .row", "pile")
	b.until("the button", `document.querySelector('.full-message button').click() ?? true`)
	b.expect(".full-message", `\u0301 end`)
	if marks := strings.Count(b.text(".full-message"), "\u0301"); marks != 30 {
		t.Errorf("%d accents are laid out on one letter", marks)
	}
}

func TestAHiddenPageChecksItsTokenWhenItIsShown(t *testing.T) {
	t.Parallel()
	address, authority, tokens := guardedGateway(t)
	reader, grant, _ := authority.NewToken("reader", creds.Search)
	b := openBrowser(t, address+"/?q=one")
	// The page's own polling is turned off, as in a hidden tab.
	evaluate[bool](b, `{ const real = setTimeout; window.setTimeout = (f, ms) => (ms < 10_000 ? real(f, ms) : 0); true }`)
	b.typeOver("[name=token]", reader+kb.Enter)
	b.expect(".rows", "one line")
	tokens.SetSettings(settings.Of(settings.Revoked.Put(grant.ID, struct{}{})))
	evaluate[bool](b, `document.dispatchEvent(new Event('visibilitychange'))`)
	b.expect(".sign-in", "no longer accepts")
	b.expectNo("body", "one line")
}

func TestTheLastVerdictGoesWhileAStatsQueryIsParsed(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", lineAt(1, "a"), summary(complete))
	s.reply("tail", `{"checkpoint":{"cursor":"1"}}`, summary(complete))
	b := openBrowser(t, "about:blank")
	for link, verdict := range map[string]string{"/": "Complete", "/?live=1": "Live"} {
		b.do(chromedp.Navigate(s.url + link))
		b.expect(".toolbar .verdict", verdict)
		b.expect(".rows", "line 1")
		evaluate[bool](b, `window.fetch = () => new Promise(() => {}), true`)
		b.typeOver("#query", "other | stats count()"+kb.Enter)
		b.expect(".toolbar .verdict", "Searching")
		b.expectNo(".rows", "line 1")
	}
}

func TestTheRangeMovesFromThatOfTheTable(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("parse", `{"stats":true}`)
	s.reply("stats", `{"rows":[],"summary":{`+complete+`,"from":"2020-07-05T00:00:00Z","to":"2020-07-06T00:00:00Z","stats":{"elapsed_ms":1}}}`)
	b := openBrowser(t, s.url+"/?q="+url.QueryEscape("* | stats count()"))
	b.expect(".stats-status", "Complete")
	b.press("[")
	b.until("half a day earlier", `new URLSearchParams(location.search).get('from')?.startsWith('2020-07-04T12:00') ?? false`)
}
