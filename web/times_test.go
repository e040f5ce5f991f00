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
