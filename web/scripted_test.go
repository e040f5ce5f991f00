//go:build external

package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/shardlight/shardlight/web"
)

// script is a gateway whose replies a test sets as it goes.
type script struct {
	url     string
	replies sync.Map    // by endpoint, a func(*http.Request) string
	frozen  atomic.Bool // it does not even answer probes
}

func newScript(t *testing.T) *script {
	s := new(script)
	mux := http.NewServeMux()
	web.Routes(mux)
	mux.HandleFunc("/api/v1/{endpoint}", func(w http.ResponseWriter, r *http.Request) {
		// An overview gets the reply of a search, as if it broke off after the lines.
		reply, ok := s.replies.Load(strings.Replace(r.PathValue("endpoint"), "overview", "search", 1))
		if !ok {
			http.Error(w, `{"error":"out of order"}`, http.StatusBadGateway)
			return
		}
		_ = r.ParseForm()
		fmt.Fprintln(w, reply.(func(*http.Request) string)(r))
	})
	mux.HandleFunc("/healthz", func(_ http.ResponseWriter, r *http.Request) {
		if s.frozen.Load() {
			<-r.Context().Done()
		}
	})
	gateway := httptest.NewServer(web.Public(mux))
	t.Cleanup(gateway.Close)
	s.url = gateway.URL
	return s
}

func (s *script) reply(endpoint string, records ...string) {
	s.replies.Store(endpoint, func(*http.Request) string { return strings.Join(records, "\n") })
}

func lineAt(second int, host string) string {
	return fmt.Sprintf(`{"id":"%02d","shard":0,"time":"2027-07-05T10:00:%02d.000000000Z","message":"line %d","fields":{"host":%q}}`, second, second, second, host)
}

const (
	complete = `"status":"complete","answered":[0,1],"missing":[]`
	partial  = `"status":"partial","answered":[0],"missing":[{"shard":1,"reason":"no replica answered"}]`
)

func summary(members string) string {
	return `{"summary":{` + members + `,"lines":1,"stats":{"elapsed_ms":1}}}`
}

func clusterStatus(controller, controls string, healthy bool) string {
	return fmt.Sprintf(`{"healthy":%t,"controller":%q,"controls":[%s],"gateways":[],"nodes":[],
		"problems":[{"severity":"notice","message":"A notice","action":"shardlight do this"}],
		"shards":[{"shard":0,"replicas":["n0"],"healthy":%[1]t,"available":true}]}`, healthy, controller, controls)
}

func TestClusterViewStaysTrue(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("cluster", clusterStatus("c0", `{"name":"c0","up":true}`, true))
	b := openBrowser(t, s.url+"/?view=cluster")
	b.expect(".cluster .verdict", "Every shard is healthy")
	evaluate[bool](b, `getSelection().selectAllChildren(document.querySelector('.cluster .banner p')), true`)
	s.reply("cluster", clusterStatus("c0", `{"name":"c0","up":true}`, false))
	b.expect(".cluster .verdict", "1 shard short of replicas")
	if selected := evaluate[string](b, `String(getSelection())`); selected != "shardlight do this" {
		t.Errorf("the selection became %q", selected)
	}

	s.reply("cluster", clusterStatus("", "", true))
	b.expect(".cluster .verdict.caution", "Control is out of reach")
	b.expectNo(".cluster", "Control up0 of 0")
	b.until("a warning in the header", `!!document.querySelector('nav .dot.caution')`)
}

func TestTimesAroundAChangeOfTheClocks(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", lineAt(1, "a"), summary(complete))
	b := openBrowser(t, "about:blank")
	b.setZone("America/New_York")
	evaluate[bool](b, `location.assign(%s), true`, s.url+"/?from=2026-11-01T05:30:00.000000001Z&to=2026-11-01T06:30:00Z")
	b.expect(".range", "2026-11-01 01:30:00 -04:00 – 01:30:00 -05:00")
	b.press("t")
	b.typeOver(".menu [name=to]", "2026-11-01 01:30"+kb.Enter)
	b.expect(".menu", "Add -04:00 for the first, or -05:00 for the second")
	b.typeOver(".menu [name=to]", "2026-03-08 02:30"+kb.Enter)
	b.expect(".menu", "To does not exist")
	b.typeOver(".menu [name=to]", "2026-11-01 01:45 -05:00"+kb.Enter)
	b.expect(".range", "01:45:00 -05:00")
	// A hidden input can keep the focus until the next frame, and would take the key.
	b.until("the focus to leave the menu", `!document.activeElement.closest(".menu")`)
	b.press("t")
	b.click(".menu button", "Apply")
	b.expectNo(".menu", "Apply")
	if address, _ := url.QueryUnescape(evaluate[string](b, "location.search")); address != "?from=2026-11-01T05:30:00.000000001Z&to=2026-11-01T06:45:00Z" {
		t.Errorf("the address became %s", address)
	}
	b.click(".rows .row", "line 1")
	b.expect(".detail .time", "06:00:01.000000000 EDT")
	b.expect(".zone", "Local time,ET")
}

func TestFanOutExplainsALaterPage(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.replies.Store("search", func(r *http.Request) string {
		if r.FormValue("cursor") == "" {
			return lineAt(2, "a") + "\n" + summary(complete+`,"next":"more"`)
		}
		return lineAt(1, "a") + "\n" + summary(partial)
	})
	b := openBrowser(t, s.url)
	b.expect(".toolbar .verdict", "Partial")
	b.press("f")
	b.expect(".fanout .verdict", "Partial")
	b.expect(".fanout .shard.is-missing", "1")
	b.expect(".fanout", "page 2")
}

func TestOneRequestFillsThePage(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	const about = `"summary":{` + complete + `,"from":"2027-07-05T10:00:00Z","to":"2027-07-05T10:30:00Z","stats":{}}`
	s.reply("search", lineAt(1, "a"), summary(complete),
		`{"histogram":{"total":77,"buckets":[{"time":"2027-07-05T10:00:00Z","value":"error","count":77}],`+about+`}}`,
		`{"fields":{"names":["host"],`+about+`}}`,
		`{"fields":{"field":"host","values":[{"value":"web-9","count":77}],"total":77,`+about+`}}`)
	b := openBrowser(t, s.url)
	b.expect(".rows", "line 1")
	b.expect(".legend", "77 lines")
	b.expect(".fields .values", "web-9")
}

func TestATailBegunInAnOutageSaysWhatItLacks(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", lineAt(1, "a"), summary(partial))
	s.reply("tail", `{"checkpoint":{"cursor":"1"}}`)
	b := openBrowser(t, s.url+"/?live=1")
	b.expect(".banner", "Lines from before the tail began may be missing.shard 1: no replica answered")
	b.expect(".rows", "line 1")
}

func TestLinesAroundInTrouble(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", lineAt(2, "a"), summary(complete))
	s.reply("context", lineAt(1, "b"), lineAt(3, "b"), summary(partial))
	b := openBrowser(t, s.url)
	b.click(".rows .row", "line 2")
	b.press("c")
	b.click(".segments button", "All lines")
	b.expect(".context .message", "line 1\nline 2\nline 3")
	b.expect(".context [aria-selected=true]", "line 2")
	s.replies.Delete("context")
	b.click(".segments button", "host")
	b.expect(".context-verdict", "out of order")
	b.expectNo(".context", "line 1")
}

func TestALinkCopiedDuringASearchHasAFixedRange(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.replies.Store("search", func(r *http.Request) string {
		<-r.Context().Done()
		return ""
	})
	b := openBrowser(t, s.url+patient)
	b.expect(".verdict", "Searching")
	expectFixed(t, b.copied())
}

func expectFixed(t *testing.T, link string) {
	t.Helper()
	u, _ := url.Parse(link)
	if q := u.Query(); !strings.HasSuffix(q.Get("from"), "Z") || !strings.HasSuffix(q.Get("to"), "Z") || q.Has("live") {
		t.Errorf("the link is %s", link)
	}
}

func TestMarksFollowTheRulesForWords(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", strings.Replace(lineAt(1, "a"), "line 1", "%2F88-4123 88-4123을 188-4123", 1), summary(complete))
	b := openBrowser(t, s.url+"/?q=88-4123")
	b.until("two marks", `document.querySelectorAll('.rows mark').length === 2`)
}

func TestHintsAndDoubts(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", summary(complete+`,"hints":[{"message":"No line has the field <b>servce</b>.","query":"service:payments"},{"message":"Past the retention."}]`))
	b := openBrowser(t, s.url+"/?q=servce:payments")
	b.expect(".hints", "No line has the field <b>servce</b>.")
	b.expect(".hints", "Past the retention.")
	s.reply("search", lineAt(1, "a"), summary(`"status":"partial","answered":[],"missing":[{"shard":0,"reason":"restored","doubt":true}]`))
	b.click(".hints button", "service:payments")
	b.expect(".verdict", "Partial, 1 of 1 shards, 1 in doubt")
	b.expectNo("main", "servce")
	if q := b.query(); q != "service:payments" {
		t.Errorf("the query is %q", q)
	}
}
