package intake_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
)

// BenchmarkText times requests of plain lines, whose heads the gateway has to read.
func BenchmarkText(b *testing.B) {
	const message, lines = "payment failed for order 88-4123 after 3 attempts with the card issuer", 300
	for _, format := range [][2]string{
		{"java", "2027-01-05 10:00:00,123 ERROR [main] c.e.Payments - " + message},
		{"bracket", "2027-01-05 10:00:00,123 [error] " + message},
		{"postgres", "2027-01-05 13:00:00.123 +03 [7] LOG:  " + message},
		{"syslog", "Jan  5 10:00:00 web-17 payments: " + message},
		{"shipped", `{"time":1799143200000000000,"host":"web-17","log_file":"/var/log/app.log","message":"2027-01-05 10:00:00,123 ERROR ` + message + `"}`},
	} {
		b.Run(format[0], func(b *testing.B) {
			service, body := intake.New(intake.Config{Writer: writerFunc(func(ingest.Request) {})}), strings.Repeat(format[1]+"\n", lines)
			for b.Loop() {
				r, w := httptest.NewRequest(http.MethodPost, sentAt, strings.NewReader(body)), httptest.NewRecorder()
				r.Header.Set("Idempotency-Key", "k")
				if service.ServeHTTP(w, r); w.Code != http.StatusOK {
					b.Fatal(w.Code)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*lines), "ns/line")
		})
	}
}
