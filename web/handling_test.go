//go:build external

package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/web"
)

// numberedLine is the nth newest line.
func numberedLine(n int) string {
	return fmt.Sprintf(`{"id":"%04d","shard":0,"time":"2027-07-05T10:00:00.%09dZ","message":"line %d.","fields":{"host":"a"}}`, n, 9999-n, n)
}

// scriptPages answers any search with three pages of 500 lines.
func scriptPages(s *script, verdict string) {
	s.replies.Store("search", func(r *http.Request) string {
		first, _ := strconv.Atoi(r.FormValue("cursor"))
		var records []string
		for n := range 500 {
			records = append(records, numberedLine(first+n))
		}
		next := ""
		if first < 1000 {
			next = fmt.Sprintf(`,"next":"%d"`, first+500)
		}
		return strings.Join(append(records, summary(verdict+next)), "\n")
	})
}

func (b *browser) expectFocus(selector, text string) {
	b.t.Helper()
	b.until("the focus on "+selector, fmt.Sprintf(`document.activeElement.matches(%q) && document.activeElement.textContent.includes(%q)`, selector, text))
}

func TestTheListKeepsItsPlace(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	scriptPages(s, complete)
	s.reply("context", numberedLine(1200), summary(complete))
	b := openBrowser(t, s.url+"/?line=2027-07-05T10:00:00.000008799Z_1200")
	b.expect(".rows [aria-selected=true]", "line 1200.")
	evaluate[int](b, `document.querySelector('.list').scrollTop = 700 * 24`)
	b.expect(".rows", "line 700.")
	b.typeOver("#query", "other"+kb.Enter)
	b.expect(".rows", "line 0.")
	evaluate[bool](b, `history.back(), true`)
	b.expect(".rows", "line 700.")
}

func TestThePageOnAPhone(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	scriptPages(s, partial)
	b := openBrowser(t, s.url+"/?q=line")
	b.do(chromedp.EmulateViewport(667, 320))
	b.expect(".banner", "Some lines may be missing")
	b.until("room for a line", `innerHeight - document.querySelector('.list').getBoundingClientRect().top >= 62`)
	b.click(".rows .row", "line 0.")
	b.expect(".detail", "line 0.")
	evaluate[bool](b, `history.back(), true`)
	b.until("the list again", `document.querySelector('.detail').hidden && location.search === '?q=line'`)
	b.click(".rows .row", "line 0.")
	b.expect(".detail", "line 0.")
	b.press(kb.Escape)
	b.until("no entry left for the closed line", `location.search === '?q=line' && navigation.canGoForward`)
}

func TestColumnsLeaveRoomForTheMessage(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	wide := strings.Repeat("x", 40)
	s.reply("search", strings.Replace(numberedLine(0), `"host":"a"`, fmt.Sprintf(`"a":%q,"b":%[1]q,"c":%[1]q`, wide), 1), summary(complete))
	b := openBrowser(t, s.url+`/?columns=["a","b","c"]`)
	b.do(chromedp.EmulateViewport(1280, 800))
	b.expect(".rows", "line 0.")
	b.until("a wide message", `(({ width, right }) => width > 500 && right <= 1280)(document.querySelector('.rows .message').getBoundingClientRect())`)
}

func TestTheKeyboardKeepsItsFocus(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", numberedLine(30), summary(complete))
	s.replies.Store("context", func(r *http.Request) string {
		before, _ := strconv.Atoi(r.FormValue("before"))
		var records []string
		for n := 30 + before; n >= 29; n-- {
			records = append(records, numberedLine(n))
		}
		return strings.Join(append(records, summary(complete)), "\n")
	})
	b := openBrowser(t, s.url+"/?from=2027-07-05T09:00:00Z&to=2027-07-05T11:00:00Z")
	b.expect(".rows", "line 30.")
	b.press("t")
	b.expectFocus(".presets button", "Last 5 minutes")
	b.press(kb.Escape)
	b.press("jc")
	b.expect("#active-line", "line 30.")
	b.press(kb.Tab + kb.Enter)
	b.expect(".context", "line 155.")
	b.expectFocus("button", "Show earlier lines")
	evaluate[bool](b, `document.querySelector('.context .list').focus(), true`)
	b.press("kk" + kb.ArrowDown + kb.Enter)
	b.expect(".detail", "line 31.")
}

func TestQueriesAreNotLost(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	long := `{"id":"01","shard":0,"time":"2027-07-05T10:00:00.000000000Z","message":"` + strings.Repeat("hay ", 6000) + `needle","fields":{}}`
	s.reply("search", summary(complete))
	s.reply("count", `{"total":1,"buckets":[{"time":"2027-07-05T10:00:00Z","value":"error","count":1}],`+summary(complete)[1:])
	b := openBrowser(t, s.url+"/?from=7d")
	b.expect(".empty", "Search the last 30 days")

	evaluate[bool](b, `import('./assets/search/completion.js').then((m) => [...Array(50).keys()].every((n) => !m.addToHistory('old' + n)))`)
	b.typeOver("#query", kb.ArrowDown+kb.ArrowUp+kb.Enter)
	b.until("the oldest query", `location.search.includes('q=old0&')`)

	b.expect(".legend", "error")
	b.typeOver("#query", "typed ")
	b.click(".legend button", "error")
	b.until("both terms", `new URLSearchParams(location.search).get('q') === 'typed level=error'`)

	s.reply("search", long, summary(complete))
	b.typeOver("#query", "needle"+kb.Enter)
	b.click(".rows .row", "hay")
	b.click(".detail button", "Show the match further down")
	b.expect(".detail mark", "needle")
}

func TestAHiddenTailGivesUpItsConnection(t *testing.T) {
	t.Parallel()
	var open atomic.Int64
	gateway := httptest.NewServer(web.Public(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = r.ParseForm()
		if r.URL.Path == "/api/v1/search" {
			fmt.Fprintln(w, summary(complete))
			return
		}
		if r.URL.Path != "/api/v1/tail" {
			http.NotFound(w, r)
			return
		}
		open.Add(1)
		defer open.Add(-1)
		for ; r.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			fmt.Fprintln(w, `{"checkpoint":{"cursor":"c"}}`)
			_ = http.NewResponseController(w).Flush()
		}
	})))
	t.Cleanup(gateway.Close)
	b := openBrowser(t, gateway.URL+"/?live=1")
	b.expect(".toolbar .verdict", "Live")
	var began string // with gaps, if a starved browser dropped the first connection
	clustertest.Eventually(t, "the tail to be live", func() error {
		began = b.text(".toolbar .verdict")
		if !strings.Contains(began, "Live") {
			return fmt.Errorf("it is %q", began)
		}
		return nil
	})
	b.click(".toolbar button", "Pause")
	b.expectFocus("button", "Resume")
	b.press(kb.Enter)
	b.expectFocus("button", "Pause")

	for _, hidden := range []bool{false, true, false} {
		b.until("the tab to change", fmt.Sprintf(`Object.defineProperty(document, 'hidden', { value: %t, configurable: true }).dispatchEvent(new Event('visibilitychange'))`, hidden))
		clustertest.Eventually(t, fmt.Sprint("the connection to follow hidden=", hidden), func() error {
			if n := open.Load(); (n == 0) != hidden {
				return fmt.Errorf("%d are open", n)
			}
			return nil
		})
	}
	b.expect(".toolbar .verdict", began)
}
