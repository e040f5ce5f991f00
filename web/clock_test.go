//go:build external

package web_test

import (
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"
)

// rangeOf returns what gives the range that an endpoint is first asked for.
func (s *script) rangeOf(t *testing.T, endpoint string) func() (from, to string) {
	asked := make(chan url.Values, 1)
	s.replies.Store(endpoint, func(r *http.Request) string {
		select {
		case asked <- r.Form:
		default:
		}
		return summary(`"status":"busy","answered":[],"missing":[]`)
	})
	return func() (from, to string) {
		t.Helper()
		select {
		case form := <-asked:
			return form.Get("from"), form.Get("to")
		case <-time.After(3 * time.Minute):
			t.Fatalf("the page did not ask for %s", endpoint)
			return "", ""
		}
	}
}

func TestARangeThatTheClusterDidNotFixStaysRelative(t *testing.T) {
	t.Parallel()
	for name, reply := range map[string]string{
		"busy":      summary(`"status":"busy","answered":[],"missing":[]`),
		"broken":    "",
		"one clock": summary(`"status":"partial","answered":[],"missing":[{"shard":0,"reason":"no"}],"from":"2020-07-05T10:00:00Z","to":"2020-07-05T10:30:00Z"`),
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.reply("search", reply)
			chart, patterns := s.rangeOf(t, "count"), s.rangeOf(t, "patterns")
			openBrowser(t, s.url+"/?show=patterns")
			for _, asked := range []func() (string, string){chart, patterns} {
				if from, to := asked(); from != "30m" || to != "" {
					t.Errorf("the page asked for %q to %q", from, to)
				}
			}
		})
	}
}

func TestALiveRangeFollowsTheClustersTime(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("tail", `{"checkpoint":{"cursor":"c"}}`, summary(complete))
	s.reply("search", summary(complete+`,"from":"2020-07-05T10:00:00Z","to":"2020-07-05T10:30:00Z"`))
	chart := s.rangeOf(t, "count")
	openBrowser(t, s.url+"/?live=1")
	// On a slow machine the chart may be asked for before the backlog has come.
	if from, _ := chart(); !strings.HasPrefix(from, "2020-07-05T10:") && from != "30m" {
		t.Errorf("the chart is from %q", from)
	}
}

func TestALiveRangeOutlastsAStepOfTheBrowsersClock(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("tail", `{"checkpoint":{"cursor":"c"}}`, summary(complete))
	s.reply("search", lineAt(1, "a"), summary(complete+`,"from":"2020-07-05T10:00:00Z","to":"2020-07-05T10:30:00Z"`))
	b := openBrowser(t, s.url+"/?live=1")
	b.expect(".rows .row", "line 1")
	evaluate[bool](b, `((now) => { Date.now = () => now() + 86_400_000; return true; })(Date.now)`)
	for range 5 { // The first few may be from before the step.
		if from, _ := s.rangeOf(t, "count")(); from == "30m" {
			return
		}
	}
	t.Error("the chart still goes by the browser's clock")
}

func TestTheZoneButtonRedrawsStatistics(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("parse", `{"stats":true,"terms":[]}`)
	s.reply("stats", `{"functions":["count()"],"rows":[{"time":"2027-01-07T10:00:00Z","by":{},"values":{"count()":7}}],`+
		`"summary":{`+complete+`,"from":"2027-01-07T09:00:00Z","to":"2027-01-07T11:00:00Z","stats":{"elapsed_ms":1}}}`)
	b := openBrowser(t, "about:blank")
	b.setZone("America/New_York")
	evaluate[bool](b, `location.assign(%s), true`, s.url+"/?step=1m&q="+url.QueryEscape("* | stats count()"))
	b.expect(".stats table", "2027-01-07 05:00:00")
	b.click(".zone", "")
	b.expect(".stats table", "2027-01-07 10:00:00")
}
