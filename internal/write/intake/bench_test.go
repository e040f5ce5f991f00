package intake_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/testing/race"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

// requests returns a function that posts the fleet's lines, and how many lines that is.
func requests(t testing.TB, p intaketest.Protocol, rate float64, shape gen.Shape, key string) (post func(), lines int) {
	return requestsTo(t, intake.New(intake.Config{Writer: writerFunc(func(ingest.Request) {})}), p, rate, shape, key)
}

func requestsTo(t testing.TB, service *intake.Service, p intaketest.Protocol, rate float64, shape gen.Shape, key string) (post func(), lines int) {
	const senders = 16
	generator := gen.New(gen.Config{Seed: 1, Rate: senders * rate, Senders: senders, Shape: shape})
	var bodies [][]byte
	for sender := range senders {
		var batch gen.Batch
		generator.Append(&batch, sender, 1799143200)
		bodies, lines = append(bodies, p.Encode(batch.Records)), lines+len(batch.Records)
	}
	r := httptest.NewRequest(http.MethodPost, p.Path, nil)
	r.Header = http.Header{"Content-Type": {p.ContentType}, "Idempotency-Key": {key}}
	return func() {
		for _, body := range bodies {
			w := httptest.NewRecorder()
			w.Body, r.Body, r.ContentLength = nil, io.NopCloser(bytes.NewReader(body)), int64(len(body))
			if service.ServeHTTP(w, r); w.Code/100 != 2 {
				t.Fatal(w.Code)
			}
		}
	}, lines
}

// BenchmarkRequest times everything between the socket and the Writer.
func BenchmarkRequest(b *testing.B) { benchmarkRequests(b, "k") }

// BenchmarkUnkeyedRequest is the same for requests that are their own keys.
func BenchmarkUnkeyedRequest(b *testing.B) { benchmarkRequests(b, "") }

func benchmarkRequests(b *testing.B, key string) {
	for _, p := range intaketest.Protocols {
		for _, shape := range []gen.Shape{gen.Fleet, gen.Long} {
			b.Run(p.Name+"/"+string(shape), func(b *testing.B) {
				post, lines := requests(b, p, 300, shape, key)
				for b.Loop() {
					post()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*lines), "ns/line")
			})
		}
	}
}

func TestLinesAllocateNothing(t *testing.T) {
	race.Skip(t, race.MeasuresMemory)
	for _, p := range intaketest.Protocols {
		post, lines := requests(t, p, 2000, gen.Fleet, "k")
		if perLine := testing.AllocsPerRun(3, post) / float64(lines); perLine > 0.1 {
			t.Errorf("%s: %.2f allocations a line", p.Name, perLine)
		}
	}
}
