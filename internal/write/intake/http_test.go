package intake_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/shardlight/shardlight/internal/base/fair"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

const (
	ingestPath = "/api/v1/ingest"
	timed      = `{"time":"2027-01-05T10:00:00Z","message":"m"}` + "\n"
)

var sample = []line.Record{{Time: 1799143200123456789, Message: `payment "failed" é`, Fields: []line.Field{{Name: "host", Value: "web-17"}, {Name: "level", Value: "error"}}}}

type gateway struct {
	t       *testing.T
	store   *intaketest.Store
	service *intake.Service
}

func newGateway(t *testing.T) *gateway {
	g := &gateway{t: t, store: new(intaketest.Store)}
	g.service = intake.New(intake.Config{Writer: g.store})
	t.Cleanup(func() {
		if n := g.store.Admitted(); n != 0 {
			t.Errorf("%d bytes were never released", n)
		}
	})
	return g
}

// post sends a body with headers given as name, value, name, value.
func (g *gateway) post(target, body string, headers ...string) *httptest.ResponseRecorder {
	r := httptest.NewRequest(http.MethodPost, target, strings.NewReader(body))
	for pair := range slices.Chunk(headers, 2) {
		if r.Header.Set(pair[0], pair[1]); pair[0] == "Transfer-Encoding" {
			r.ContentLength = -1
		}
	}
	w := httptest.NewRecorder()
	g.service.ServeHTTP(w, r)
	return w
}

func (g *gateway) expect(w *httptest.ResponseRecorder, status int, text string, stored int) {
	g.t.Helper()
	if n := len(g.store.Records()); w.Code != status || !strings.Contains(w.Body.String(), text) || n != stored {
		g.t.Errorf("got %d %.200s with %d lines stored, want %d %s with %d", w.Code, w.Body, n, status, text, stored)
	}
}

// expectSample checks that what all protocols share arrived under the same names.
func (g *gateway) expectSample(protocol string) {
	g.t.Helper()
	records := g.store.Records()
	if len(records) != 1 {
		g.t.Fatalf("%s: %d lines stored", protocol, len(records))
	}
	got := records[0]
	got.Fields = slices.DeleteFunc(got.Fields, func(f line.Field) bool { return f.Name != "host" && f.Name != "level" })
	if intaketest.Format(got) != intaketest.Format(sample...) {
		g.t.Errorf("%s: %s", protocol, intaketest.Format(got))
	}
}

func compress(encoding, text string) string {
	var b bytes.Buffer
	var w io.WriteCloser
	switch encoding {
	case "gzip":
		w, _ = gzip.NewWriterLevel(&b, gzip.BestSpeed)
	case "zstd": // as a stream, which does not declare its size
		w, _ = zstd.NewWriter(&b, zstd.WithEncoderLevel(zstd.SpeedFastest))
	default:
		return string(s2.EncodeSnappy(nil, []byte(text)))
	}
	_, _ = io.WriteString(w, text)
	w.Close()
	return b.String()
}

func TestEveryProtocolGivesTheSameLine(t *testing.T) {
	for _, p := range intaketest.Protocols {
		g := newGateway(t)
		if w := g.post(p.Path, string(p.Encode(sample)), "Content-Type", p.ContentType); w.Code/100 != 2 {
			t.Errorf("%s: %d %s", p.Name, w.Code, w.Body)
		}
		g.expectSample(p.Name)
	}
}

func TestEveryProtocolSaysRetryWhenTheClusterCannotSave(t *testing.T) {
	for _, p := range intaketest.Protocols {
		g := newGateway(t)
		g.store.SetFault(func() (bool, error) { return false, ingest.ErrUnavailable })
		if w := g.post(p.Path, string(p.Encode(sample)), "Content-Type", p.ContentType); w.Code != 503 || w.Header().Get("Retry-After") == "" {
			t.Errorf("%s: %d, Retry-After %q", p.Name, w.Code, w.Header().Get("Retry-After"))
		}
	}
}

func TestEncodings(t *testing.T) {
	const n = 40_000 // outgrows every first guess at its size
	body := strings.Repeat(timed, n)
	for _, encoding := range []string{"gzip", "zstd", "snappy"} {
		g := newGateway(t)
		packed := compress(encoding, body)
		g.expect(g.post(ingestPath, packed[:len(packed)/2], "Content-Encoding", encoding), 400, "not valid "+encoding, 0)
		g.expect(g.post(ingestPath, packed, "Content-Encoding", encoding, "Transfer-Encoding", "chunked"), 200, fmt.Sprintf(`{"accepted":%d}`, n), n)
	}
	g := newGateway(t)
	g.expect(g.post(ingestPath, timed, "Content-Encoding", "br"), 415, "gzip or zstd", 0)
	g.expect(g.post(ingestPath, compress("gzip", timed)), 400, "Content-Encoding", 0)
	g.expect(g.post(ingestPath, ""), 200, `{"accepted":0}`, 0)
	g.expect(g.post(ingestPath, "\xff\xfeh\x00i\x00\r\x00\n\x00"), 200, `{"accepted":1}`, 1)
	if got := g.store.Messages(); got[0] != "hi" {
		t.Errorf("UTF-16 was read as %q", got)
	}
}

func TestSizeLimits(t *testing.T) {
	t.Parallel()
	g := newGateway(t)
	full := strings.Repeat(" ", intake.MaxRequestBytes-len(timed)) + timed
	g.expect(g.post(ingestPath, full), 200, `"accepted":1`, 1)
	g.expect(g.post(ingestPath, full+" "), 413, "64 MiB", 1)
	g.expect(g.post(ingestPath, full+" ", "Transfer-Encoding", "chunked"), 413, "64 MiB", 1)
	g.expect(g.post("/_bulk", "{\"create\":{}}\n"+full), 200, `"errors":false`, 2)
	for i, encoding := range []string{"gzip", "zstd", "snappy"} {
		g.expect(g.post(ingestPath, compress(encoding, full), "Content-Encoding", encoding), 200, `"accepted":1`, 3+i)
		g.expect(g.post(ingestPath, compress(encoding, full+" "), "Content-Encoding", encoding), 413, "64 MiB", 3+i)
	}
}

func TestBombsStopAtTheLimit(t *testing.T) {
	for _, encoding := range []string{"gzip", "zstd"} {
		g := newGateway(t)
		bomb := strings.Repeat(compress(encoding, strings.Repeat("\n", 16<<20)), 128) // 2 GiB
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		g.expect(g.post(ingestPath, bomb, "Content-Encoding", encoding), 413, "64 MiB", 0)
		if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 3*intake.MaxRequestBytes {
			t.Errorf("%s: allocated %d MiB", encoding, (after.TotalAlloc-before.TotalAlloc)>>20)
		}
	}
}

func TestKeyedRequests(t *testing.T) {
	g := newGateway(t)
	key := []string{"Idempotency-Key", "k"}
	g.expect(g.post(ingestPath, timed+timed, key...), 200, `{"accepted":2}`, 2)
	g.expect(g.post(ingestPath, timed+timed, key...), 200, `{"accepted":2}`, 2)
	g.expect(g.post(ingestPath+"?dataset=default", compress("gzip", timed+timed), append(key, "Content-Encoding", "gzip")...), 200, "2", 2)
	g.expect(g.post(ingestPath, timed+timed, "Idempotency-Key", "other"), 200, "2", 4)
	g.expect(g.post(ingestPath, timed, key...), 200, "1", 5)
	g.expect(g.post(ingestPath+"?zone=Asia/Tokyo", timed, key...), 200, "1", 6)
	g.expect(g.post(ingestPath, timed), 200, "1", 7)
	g.expect(g.post(ingestPath, timed), 200, "1", 8)

	g.expect(g.post(ingestPath, "no time", key...), 400, "sent_at", 8)
	g.expect(g.post(ingestPath, `{"time":"Jan  5 10:00:00"}`, key...), 400, "sent_at", 8)
	g.expect(g.post(ingestPath+"?sent_at=2001-01-01T01:00:00+01:00", "no time", key...), 200, "1", 9)
	if got := intaketest.Format(g.store.Records()[0]); got != "2001-01-01T00:00:00Z|no time" {
		t.Error(got)
	}
}

type writerFunc func(ingest.Request)

func (writerFunc) Admit(context.Context, fair.Flow, int) (func(), error) { return func() {}, nil }

func (f writerFunc) Write(_ context.Context, r ingest.Request) error {
	f(r)
	return nil
}

// A retry may cross an upgrade, so this value can never change.
func TestTheDigestIsStable(t *testing.T) {
	var got string
	g := newGateway(t)
	g.service = intake.New(intake.Config{Writer: writerFunc(func(r ingest.Request) { got = fmt.Sprintf("%x %s %d", *r.Digest, r.Stream, r.Sequence) })})
	g.post(ingestPath+"?stream=s&sequence=3&zone=Europe/Paris&sent_at=1799143200", timed, "Idempotency-Key", "k")
	if want := "6b3e932fb4cfd51dab056a0da067b516c32db0eeca5fa15dcdc9bff57400aac7 s 768"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestBadParameters(t *testing.T) {
	g := newGateway(t)
	for query, text := range map[string]string{
		"zone=Mars": "time zone", "sent_at=soon": "sent_at", "stream=s": "go together", "stream=s&sequence=1099511627776": "sequence",
	} {
		g.expect(g.post(ingestPath+"?"+query, timed), 400, text, 0)
	}
}

func TestTiesKeepTheOrderSent(t *testing.T) {
	var want []string
	for i := range 60_000 { // several chunks, of several batches each
		want = append(want, fmt.Sprint(i))
	}
	body := func(lines []string) string { return strings.Join(lines, "\n") }
	const tied = ingestPath + "?sent_at=1799143200"
	for name, send := range map[string]func(g *gateway){
		"plain": func(g *gateway) { g.post(tied, body(want)) },
		"keyed, and cut short once": func(g *gateway) {
			writes := 0
			g.store.SetFault(func() (bool, error) {
				if writes++; writes == 2 {
					return true, ingest.ErrBusy
				}
				return true, nil
			})
			g.post(tied, body(want), "Idempotency-Key", "k")
			g.post(tied, body(want), "Idempotency-Key", "k")
		},
		"a stream, arriving out of order": func(g *gateway) {
			g.post(tied+"&stream=s&sequence=1", body(want[50_000:]))
			g.post(tied+"&stream=s&sequence=0", body(want[:50_000]))
		},
	} {
		g := newGateway(t)
		if send(g); !slices.Equal(g.store.Messages(), want) {
			t.Errorf("%s: lines were lost, repeated or reordered", name)
		}
	}
}

func TestBulkIsKeyedByItsIDs(t *testing.T) {
	item := func(id, document string) string { return `{"create":{` + id + "}}\n" + document }
	for body, stored := range map[string]int{
		item(`"_id":"1"`, timed) + item(`"_id":"2"`, timed): 2,
		item(`"_id":"1"`, timed) + item("", timed):          4,
		item(`"_id":"1"`, timed) + item(`"_id":"2"`, "{}"):  2,
	} {
		g := newGateway(t)
		g.post("/logs/_bulk", body)
		g.expect(g.post("/logs/_bulk", body), 200, `"errors":false,"items":[`, stored)
	}
}

func TestEachRefusalSparesOneRepeat(t *testing.T) {
	t.Parallel()
	for _, lines := range []int{1, 400_000} { // the second takes several chunks
		g, body := newGateway(t), strings.Repeat(timed, lines)
		g.store.SetFault(func() (bool, error) { return true, ingest.ErrBusy })
		g.post(ingestPath, body)
		g.post(ingestPath, body)
		g.store.SetFault(nil)
		g.expect(g.post(ingestPath, body), 200, "", lines)
		g.expect(g.post(ingestPath, body), 200, "", 2*lines)
	}
}

func TestEqualRequestsRacingForOneRefusalAreAllStored(t *testing.T) {
	g := newGateway(t)
	g.store.SetFault(func() (bool, error) { return true, ingest.ErrBusy })
	g.post(ingestPath, timed)
	g.store.SetFault(nil)
	var senders sync.WaitGroup
	for range 50 {
		senders.Go(func() { g.post(ingestPath, timed) })
	}
	senders.Wait()
	g.expect(g.post(ingestPath, timed), 200, "", 51)
}

func TestARefusalIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t)
		g.store.SetFault(func() (bool, error) { return true, ingest.ErrBusy })
		g.post(ingestPath, timed)
		g.post(ingestPath, "no time")
		g.store.SetFault(nil)
		time.Sleep(time.Second)
		g.expect(g.post(ingestPath, "no time"), 200, "", 3) // it has another arrival time
		time.Sleep(time.Hour)
		g.expect(g.post(ingestPath, timed), 200, "", 4)
	})
}

func TestElasticHandshakes(t *testing.T) {
	for path, text := range map[string]string{
		"/": `"number":"8.19.0"`, "/_cluster/health": "green", "/_cat/health": "green", "/_license": "active",
		"/_index_template/x": "{}", "/_ilm/policy/x": "{}", "/_data_stream/x": "{}", "/_ingest/pipeline/x": "{}",
	} {
		g, r, w := newGateway(t), httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
		g.service.ServeHTTP(w, r)
		if g.expect(w, 200, text, 0); !intake.Handles(r) || w.Header().Get("X-Elastic-Product") != "Elasticsearch" {
			t.Errorf("%s would not pass for Elasticsearch", path)
		}
	}
	browser := httptest.NewRequest(http.MethodGet, "/", nil)
	browser.Header.Set("Accept", "text/html,*/*")
	if intake.Handles(browser) || intake.Handles(httptest.NewRequest(http.MethodGet, "/api/v1/search", nil)) {
		t.Error("a reader's request was taken for a sender's")
	}
}

// fullWriter never has room.
type fullWriter struct{ intake.Writer }

func (fullWriter) Admit(ctx context.Context, _ fair.Flow, _ int) (func(), error) {
	<-ctx.Done()
	return nil, ingest.ErrBusy
}

type watchedReader struct {
	io.Reader
	read atomic.Bool
}

func (w *watchedReader) Read(p []byte) (int, error) {
	w.read.Store(true)
	return w.Reader.Read(p)
}

func TestNothingIsReadBeforeItIsAdmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body, w := &watchedReader{Reader: strings.NewReader(timed)}, httptest.NewRecorder()
		var serving sync.WaitGroup
		serving.Go(func() {
			intake.New(intake.Config{Writer: fullWriter{}}).ServeHTTP(w, httptest.NewRequest(http.MethodPost, ingestPath, body))
		})
		if synctest.Wait(); body.read.Load() {
			t.Error("the body was read while the request waited")
		}
		if serving.Wait(); w.Code != 503 {
			t.Errorf("got %d", w.Code)
		}
	})
}

// Each of these needs far more than it was admitted with, and all at once.
func TestRequestsThatOutgrowTheirMemoryAllFinish(t *testing.T) {
	g := newGateway(t)
	body := compress("gzip", strings.Repeat(" ", 6<<20)+timed)
	var senders sync.WaitGroup
	for range 40 {
		senders.Go(func() {
			for g.post(ingestPath, body, "Content-Encoding", "gzip").Code == 503 { // only on a very busy machine
			}
		})
	}
	if senders.Wait(); len(g.store.Records()) != 40 {
		t.Errorf("%d requests were saved", len(g.store.Records()))
	}
}
