//go:build external

package web_test

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"
)

func TestThePageReadsTheTerminalsTimes(t *testing.T) {
	t.Parallel()
	var spellings struct {
		Zone, Now string
		Cases     []struct{ Text, From, Want, Error string }
	}
	data, err := os.ReadFile("../internal/display/term/testdata/times.json")
	if err == nil {
		err = json.Unmarshal(data, &spellings)
	}
	if err != nil {
		t.Fatal(err)
	}
	s := newScript(t)
	s.reply("search", lineAt(1, "a"), summary(complete))
	b := openBrowser(t, s.url)
	b.setZone(spellings.Zone)
	for _, c := range spellings.Cases {
		got := evaluate[string](b, `import('./assets/lib/bound.js').then((m) => m.parseBound(%s, %s, Date.parse(%s))).catch((error) => error.message)`,
			c.Text, c.From, spellings.Now)
		if c.Error == "" && got != c.Want || !strings.Contains(got, c.Error) {
			t.Errorf("%+v: got %q", c, got)
		}
	}
	b.click(".range", "")
	b.typeOver(".menu [name=from]", "now-1w"+kb.Enter)
	b.expect(".range", "Last week")
}

func TestAnAxisDatesEachDayWhereItBegins(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("search", lineAt(1, "a"), summary(complete))
	b := openBrowser(t, s.url)
	// Each tick is given as its label and its hours from the start.
	for _, c := range []struct{ zone, start, want string }{
		{"America/New_York", "2026-10-31T00:00:00Z", "10-31@4 11-01@28 11-02@53 11-03@77"},
		{"America/New_York", "2026-03-07T00:00:00Z", "03-07@5 03-08@29 03-09@52 03-10@76"},
		{"America/Havana", "2026-03-07T00:00:00Z", "03-07@5 03-08@29 03-09@52 03-10@76"},
		{"America/Havana", "2026-10-31T00:00:00Z", "10-31@4 11-01@28 11-02@53 11-03@77"},
	} {
		b.setZone(c.zone)
		got := evaluate[string](b, `import('./assets/search/chart.js').then((m) => m.timeTicks(Date.parse(%s), Date.parse(%s) + 96 * 36e5, 0, 480, 0)
			.map((tick) => tick.textContent + '@' + Math.round(tick.getAttribute('x') / 5)).join(' '))`, c.start, c.start)
		if got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}
