package search

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
)

// With their levels spelled out, the longer queries pass a limit of the text that a delete stores.
func TestADeleteSelectsWhatASearchFindsOrIsRefused(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 1}, func(t *testing.T, r *rig) {
		r.save([]line.Record{{Time: at(1), Fields: fieldsOf("level", "warn")}, {Time: at(2), Fields: fieldsOf("level", "info")}}, 0, 0)
		for _, c := range []struct {
			term    string
			repeats int
			refused bool
		}{{"level!=warning ", 1, false}, {"level!=warn ", 1024, false}, {"level!=warning ", 1024, true}} {
			q := strings.Repeat(c.term, c.repeats)
			request := api.DeleteRequest{Query: q, From: rfc(at(0)), To: rfc(at(10)), Timeout: "10m"}
			lines, err := r.service.Select(httptest.NewRequest(http.MethodPost, "/", nil), request).Count()
			if found := r.count("q", q).Total; found != 1 || (err != nil) != c.refused || err == nil && lines != found {
				t.Errorf("%d times %s: a count finds %d lines, and a delete %d: %v", c.repeats, c.term, found, lines, err)
			}
		}
	})
}
