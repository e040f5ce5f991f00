package intake_test

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// A retry comes when its lines are no longer live, when another of their readings is, and in another year.
func TestAKeyedRetryIsStoredOnceHoweverLate(t *testing.T) {
	const sent = "2026-12-31T23:55:00Z"
	documents := []string{
		`{"@timestamp":"2026-12-31 17:55:00 CST"}`, `{"time":"2027-01-01 05:25:00 IST"}`, `{"message":"2027-01-01 07:55:00 CST [7] LOG:  up"}`,
		`{"message":"2027-01-01 02:55:00 +03 apples"}`, `{"message":"2026-12-31 23:55:00 +03 apples"}`, `{"message":"2026-12-31 23:55:00 -03 apples"}`,
		`{"message":"2026-12-31 23:55:00 EST arrival"}`, `{"message":"INFO 2026-12-31 23:55:00 up"}`,
		`{"message":"Dec 31 23:55:00 web-1 cron[7]: up"}`, `{"message":"Jan  1 00:55:00 web-1 cron[7]: up"}`, `{"time":"Dec 31 23:55:00"}`,
	}
	const other = `{"time":"` + sent + `"}`
	routes := map[string]func(g *gateway, query, document string) int{
		"key": func(g *gateway, query, document string) int {
			return g.post(ingestPath+query, document+"\n"+other, "Idempotency-Key", "k").Code
		},
		"bulk": func(g *gateway, query, document string) int {
			return g.post("/_bulk"+query, fmt.Sprintf("{\"create\":{\"_id\":\"1\"}}\n%s\n{\"create\":{\"_id\":\"2\"}}\n%s\n", document, other)).Code
		},
		"document": func(g *gateway, query, document string) int {
			g.post("/logs/_doc/1"+query, document)
			return g.post("/logs/_doc/2"+query, other).Code
		},
	}
	first, _ := time.Parse(time.RFC3339, sent)
	for name, send := range routes {
		for _, query := range []string{"", "?sent_at=" + sent} {
			for _, document := range documents {
				synctest.Test(t, func(t *testing.T) {
					g := newGateway(t)
					for _, minutes := range []time.Duration{0, 10, 20, 180, 210, 270, 300, 840, 30 * 24 * 60} {
						time.Sleep(time.Until(first.Add(minutes * time.Minute)))
						if status := send(g, query, document); status > http.StatusCreated || len(g.store.Records()) != 2 {
							t.Errorf("%s%s, %s, %d minutes later: status %d, with %d lines stored", name, query, document, minutes, status, len(g.store.Records()))
							return
						}
					}
				})
			}
		}
	}
}

func TestADocumentWithNoIDIsLiveByItsArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t)
		g.expect(g.post("/_bulk", `{"create":{}}`+"\n"+`{"@timestamp":"2000-01-01 08:00:00 CST"}`+"\n"), http.StatusOK, "", 1)
		if got := time.Unix(0, g.store.Records()[0].Time); !got.Equal(time.Now()) {
			t.Errorf("it is stored at %s", got.UTC())
		}
	})
}

// Without the arrival these would have wrong times, so it still dates them. A late retry is then repeated, and never lost.
func TestARetryThatItsArrivalDatesOtherwiseIsStoredAgain(t *testing.T) {
	for _, c := range [][2]string{
		{"?zone=Europe/Paris", `{"time":"2026-10-25 02:30:00"}`},
		{"", `{"timestamp":"2026-10-25T00:30:00Z","date":"2026-10-25T01:30:00Z"}`},
		{"", `{"message":"2026-10-26 01:00:00 certificate expires"}`},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := newGateway(t)
			for try := range 2 {
				time.Sleep(time.Until(time.Date(2026, 10, 25, try, 30, 0, 0, time.UTC)))
				g.expect(g.post("/logs/_doc/1"+c[0], c[1]), http.StatusCreated, "", try+1)
			}
		})
	}
}
