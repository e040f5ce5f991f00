package intake_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

// withSettings returns the configuration of a cluster that has had a settings file since 1970.
func withSettings(t rapid.TB, text string, write writerFunc) intake.Config {
	file, err := settings.ParseFile(text)
	if err != nil {
		t.Fatal(err)
	}
	layout := new(shardmap.Map)
	if layout.Settings, err = file.Apply(settings.Set{}, 1); err != nil {
		t.Fatal(err)
	}
	return intake.Config{
		Writer: write, Map: func() *shardmap.Map { return layout },
	}
}

func postKeyed(ctx context.Context, service *intake.Service, body string) int {
	r, w := httptest.NewRequestWithContext(ctx, http.MethodPost, "/api/v1/ingest", strings.NewReader(body)), httptest.NewRecorder()
	r.Header.Set("Idempotency-Key", "k")
	service.ServeHTTP(w, r)
	return w.Code
}

func TestIDsFollowFromMaskedTextOnlyWithTheSecret(t *testing.T) {
	var ids []line.BatchID
	cluster := func() func(card string, lines int) []line.BatchID {
		service := intake.New(withSettings(t, `rules: [{mask: '\d{16}'}]`, func(request ingest.Request) {
			for b := range ingest.Batches(request, line.BatchID{}) {
				ids = append(ids, b.ID)
			}
		}))
		return func(card string, lines int) []line.BatchID {
			ids = nil
			postKeyed(t.Context(), service, `{"time":"2027-01-01T00:00:00Z","message":"`+card+"\"}\n"+strings.Repeat("m\n", lines))
			return ids
		}
	}
	ours, guessers := cluster(), cluster()
	for _, lines := range []int{0, 20_000} {
		stored := ours("4111111111111111", lines)
		if len(stored) == 0 || !slices.Equal(stored, ours("4111111111111111", lines)) {
			t.Fatal("a retry has other IDs")
		}
		other, guessed := ours("5500000000000004", lines), guessers("4111111111111111", lines)
		for i, id := range stored {
			const dateBytes = 8
			sharesHash := [6]byte(id[16:]) == [6]byte(guessed[i][16:]) || lines > 0 && [dateBytes]byte(id[:]) == [dateBytes]byte(guessed[i][:])
			if id == other[i] || sharesHash {
				t.Fatalf("batch %d is %x, that of another card %x, and that of another cluster %x", i, id, other[i], guessed[i])
			}
		}
	}
}

func TestRoutedLinesPayTheirNewDatasetsQuota(t *testing.T) {
	service := intake.New(withSettings(t, `
datasets: {noisy: {quota: 1KB/s}}
rules: [{match: noise, dataset: noisy}]`, func(ingest.Request) {}))
	body := func(message string) string {
		return strings.Repeat(`{"time":"2027-01-01T00:00:00Z","message":"`+message+"\"}\n", 10_000)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	got := []int{postKeyed(t.Context(), service, body("noise")), postKeyed(ctx, service, body("more noise")), postKeyed(t.Context(), service, body("signal"))}
	if !slices.Equal(got, []int{http.StatusOK, http.StatusServiceUnavailable, http.StatusOK}) {
		t.Errorf("got %v", got)
	}
}

// BenchmarkRules is BenchmarkRequest with no rule, with 20 (12 that route, 4 that drop and 4 masks), and with one sample or removal.
func BenchmarkRules(b *testing.B) {
	twenty := `
datasets: {other: {}}
rules:
  - {mask: '\b\d{16}\b'}
  - {mask: '[\w.]+@[\w.]+\.\w{2,}'}
  - {mask: '(?i)password=\S+'}
  - {mask: 'Bearer [\w.-]+'}
  - {match: "path:=/healthz", drop: true}
  - {match: "level:trace", drop: true}
  - {match: '"liveness probe"', drop: true}
  - {match: "service:=web status:=304", drop: true}
  - {match: "service:=payments", dataset: other}
`
	for team := range 11 {
		twenty += fmt.Sprintf("  - {match: \"service:=team%d\", dataset: other}\n", team)
	}
	for _, shape := range []gen.Shape{gen.Fleet, gen.Container} {
		for _, c := range [][2]string{
			{"0", "rules: []"}, {"20", twenty}, {"sample", `rules: [{match: "*", sample: 1}]`},
			{"remove", "rules: [{remove: [trace_id]}]"}, {"remove-absent", "rules: [{remove: [cookie]}]"},
		} {
			text := c[1]
			b.Run(fmt.Sprint(shape, "/", c[0]), func(b *testing.B) {
				post, lines := requestsTo(b, intake.New(withSettings(b, text, func(ingest.Request) {})), intaketest.Protocols[0], 300, shape, "k")
				for b.Loop() {
					post()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*lines), "ns/line")
			})
		}
	}
}
