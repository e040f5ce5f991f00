package search

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

func TestASlipCannotSilenceAProbe(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 2}, func(t *testing.T, r *rig) {
		r.save(slices.Repeat([]line.Record{{Time: at(1), Message: "card declined and kept", Fields: fieldsOf("level", "error", "app", "pay")}}, 5), 0, 0)
		for _, q := range []string{"level:error|stats count()", "declined or refused", `{app="pay"} |= "declined"`, `count_over_time({app="pay"}[5m])`} {
			if status, body := r.get("probe", "q", q); status != http.StatusBadRequest {
				t.Errorf("%s: %d %s", q, status, body)
			}
		}
		for q, want := range map[string]string{
			`"declined and kept"`:           "0",
			"level:fatal | stats count()":   "0",
			"levl:error":                    "1",
			"level:error | stats avg(took)": "1",
			`"a\nb":error`:                  "1",
		} {
			status, body := r.get("probe", "q", q, "timeout", "1m")
			if status != http.StatusOK || !strings.Contains(string(body), "\nshardlight_query_hints "+want+"\n") {
				t.Errorf("%s: %d %s", q, status, body)
			}
			for text := range strings.Lines(string(body)) {
				if !strings.HasPrefix(text, "# ") && !strings.HasPrefix(text, "shardlight_query_") {
					t.Errorf("%s gives the line %q", q, text)
				}
			}
		}
	})
}
