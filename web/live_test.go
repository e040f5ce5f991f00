//go:build external

package web_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// saveMany saves lines with one time, and one word in their messages.
func saveMany(c *clustertest.Cluster, lines int, at time.Time, word string) {
	records := make([]clustertest.Record, lines)
	for i := range records {
		records[i] = clustertest.Record{"time": at, "message": fmt.Sprint(word, " ", i)}
	}
	c.Save(records...)
}

const listedLines = `document.querySelector('.rows').offsetHeight / document.querySelector('.rows .row')?.offsetHeight`

// holdTails keeps the page's requests for a tail from the gateway, until thaw is called. held then counts them.
func (b *browser) holdTails() {
	evaluate[bool](b, `{ const real = fetch, thawed = new Promise((resolve) => (window.thaw = resolve)); window.held = 0;
		window.fetch = (url, init) => url.endsWith('/tail') ? (held++, thawed.then(() => real(url, init))) : real(url, init); true }`)
}

func TestLiveHasEveryLineThatWasSentAfterThePress(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 2})
	dates := map[string]time.Duration{"ahead": time.Hour, "lately": -1500 * time.Millisecond, "behind": -time.Minute, "old": -48 * time.Hour}
	for word, offset := range dates {
		// The longer wait is past what the request allowed for, and past the seconds by which a tail may begin early.
		for _, waitMS := range []int{0, 5500} {
			word := fmt.Sprint(word, waitMS)
			t.Run(word, func(t *testing.T) {
				b := openBrowser(t, c.URL()+patient+"&q="+word)
				b.expect(".toolbar .verdict", "Complete")
				b.holdTails()
				b.click("button", "Live")
				b.until("the request", "held > 0")
				saveMany(c, 300, time.Now().Add(offset), word)
				evaluate[bool](b, `new Promise((resolve) => setTimeout(resolve, %s)).then(() => (thaw(), true))`, fmt.Sprint(waitMS))
				b.until("every line", listedLines+" === 300")
				b.expect(".toolbar .verdict.live", "following every shard")
				if notice := b.text(".answer .banner"); strings.Contains(notice, "skipped") || strings.Contains(notice, "dated ahead") {
					t.Error(notice)
				}
			})
		}
	}
}

func TestLiveThatIsPausedBeforeItBeginsLosesNothing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	b := openBrowser(t, c.URL()+patient)
	b.expect(".toolbar .verdict", "Complete")
	b.holdTails()
	b.click("button", "Live")
	b.until("the request", "held > 0")
	b.click(".toolbar button", "Pause")
	b.expect(".toolbar .verdict", "Paused")
	saveMany(c, 300, time.Now().Add(-48*time.Hour), "old")
	evaluate[bool](b, "thaw(), true")
	b.click(".toolbar button", "Resume")
	b.until("every line", listedLines+" === 300")
	b.expect(".toolbar .verdict.live", "following every shard")
}

// The tail is replaced by one that has no lines, so all that the list holds is the backlog.
func TestLiveBeginsWithTheRecentLines(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	saveMany(c, 12_000, time.Now().Add(-time.Minute), "many recent")
	saveMany(c, 12_000, time.Now().Add(2*time.Hour), "many future")
	saveMany(c, 3, time.Now().Add(-time.Minute), "few recent")
	saveMany(c, 3, time.Now().Add(2*time.Hour), "few future")
	for q, want := range map[string]struct {
		lines int
		hint  string
	}{"many+recent": {100, ""}, "many": {100, "dated ahead of now, and are not listed"}, "few": {6, ""}} {
		t.Run(q, func(t *testing.T) {
			b := openBrowser(t, c.URL()+patient+"&q="+q)
			b.expect(".toolbar .verdict", "Complete")
			evaluate[bool](b, `{ const real = fetch, idle = '{"checkpoint":{"cursor":"1"}}\n' + %s + '\n';
				window.fetch = (url, init) => new Promise((resolve) => setTimeout(resolve, 320)).then(() => url.endsWith('/tail') ? new Response(idle) : real(url, init)); true }`, summary(complete))
			b.click("button", "Live")
			b.expect(".toolbar .verdict.live", "following every shard")
			b.until("the backlog", fmt.Sprint(listedLines, " === ", want.lines))
			if notices := b.text(".answer .banner"); (notices == "") != (want.hint == "") || !strings.Contains(notices, want.hint) {
				t.Errorf("the page says %q", notices)
			}
			if rows := b.text(".rows"); strings.Contains(rows, "many future") {
				t.Errorf("the list begins with %.200q", rows)
			}
		})
	}
}

// A tail begins a little before the press. Here the lines come while its request is held, which has the same effect.
func TestLinesDatedAheadThatCameAtThePressDoNotBuryTheRecentOnes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	saveMany(c, 3, time.Now().Add(-time.Minute), "recent")
	saveMany(c, 200, time.Now().Add(2*time.Hour), "future")
	b := openBrowser(t, c.URL()+patient)
	b.expect(".toolbar .verdict", "Complete")
	b.holdTails()
	b.click("button", "Live")
	b.until("the request", "held > 0")
	saveMany(c, 200, time.Now().Add(2*time.Hour), "future")
	evaluate[bool](b, "thaw(), true")
	b.expect(".toolbar .verdict.live", "following every shard")
	b.until("every line", listedLines+" >= 203")
	if first := evaluate[string](b, "document.querySelector('.rows .row').textContent"); !strings.Contains(first, "recent") {
		t.Errorf("the list begins with %q", first)
	}
	b.expect(".answer", "listed last")
}

func TestLiveTellsOfAShardThatCannotRewind(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", lineAt(1, "a"), summary(complete))
	s.replies.Store("tail", func(r *http.Request) string {
		if r.FormValue("rewind") == "" {
			return hang(r)
		}
		return `{"checkpoint":{"cursor":"1","gaps":[{"shard":1,"reason":"it no longer knows"}]}}` + "\n" + summary(complete)
	})
	b := openBrowser(t, s.url+"/?live=1")
	b.expect(".banner", "shard 1: it no longer knows")
}

func TestAFailedTailCannotBePaused(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	b := openBrowser(t, c.URL()+"/?live=1&dataset=absent")
	b.expect(".toolbar .verdict", "Failed")
	b.expectNo(".toolbar button", "Pause")
}
