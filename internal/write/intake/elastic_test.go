package intake_test

import (
	"bytes"
	"compress/flate"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"

	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

func TestNoDeletionOrRedactionIsConfirmed(t *testing.T) {
	g := newGateway(t)
	f := func(request, body string, status int, text string) {
		t.Helper()
		method, path, _ := strings.Cut(request, " ")
		r, w := httptest.NewRequest(method, path, strings.NewReader(body)), httptest.NewRecorder()
		g.service.ServeHTTP(w, r)
		if g.expect(w, status, text, 0); !intake.Handles(r) {
			t.Errorf("%s does not reach the service", request)
		}
	}
	f("DELETE /_data_stream/logs", "", 405, "nothing is deleted")
	f("DELETE /logs/_doc/1", "", 405, "nothing is deleted")
	f("POST /logs/_delete_by_query", "{}", 404, "only indexing")
	f("POST /_data_stream/_modify", "{}", 404, "only indexing")
	f("PUT /_cluster/settings", "{}", 404, "only indexing")
	f("PUT /_data_stream/logs/_lifecycle", `{"data_retention":"7d"}`, 404, "only indexing")
	f("PUT /_ilm/policy/logs", `{"policy":{"phases":{"delete":{"actions":{"delete":{}}}}}}`, 400, "admin retention")
	f("PUT /_index_template/logs", `{"template":{"lifecycle":{"data_retention":"7d"}}}`, 400, "admin retention")
	f("PUT /logs", `{"mappings":{"_source":{"excludes":["card"]}}}`, 400, "hide nothing")
	for _, processor := range []string{"redact", "remove", "gsub", "set", "script", "drop", "pipeline", "foreach"} {
		f("PUT /_ingest/pipeline/clean", `{"processors":[{"grok":{"on_failure":[{"`+processor+`":{}}]}}]}`, 400, processor)
	}
	f("PUT /_ingest/pipeline/filebeat-8.19.0-x", `{"processors":[{"redact":{}}]}`, 400, "redact")

	// What senders need in order to start.
	f("PUT /_ingest/pipeline/filebeat-8.19.0-nginx-access-pipeline", `{"processors":[{"grok":{}},{"remove":{}}]}`, 200, "acknowledged")
	f("PUT /_ingest/pipeline/parse", `{"processors":[{"grok":{}}]}`, 200, "acknowledged")
	f("PUT /_ilm/policy/logs", `{"policy":{"phases":{"hot":{"actions":{"rollover":{}}}}}}`, 200, "acknowledged")
	f("PUT /_index_template/logs", `{"template":{"mappings":{"properties":{"delete":{},"data_retention":{}}}}}`, 200, "acknowledged")
	f("PUT /_data_stream/logs", "", 200, "acknowledged")
	f("PUT /%3Clogstash-%7Bnow%2Fd%7D-000001%3E", `{"aliases":{"logstash":{}}}`, 200, "acknowledged")
	f("HEAD /logstash", "", 200, "")
	f("GET /_nodes/ingest", "", 200, `"nodes":{}`)
	if intake.Handles(httptest.NewRequest(http.MethodHead, "/healthz", nil)) {
		t.Error("a health check was taken for a sender's request")
	}
}

func TestADocumentWithAnIDIsStoredOnce(t *testing.T) {
	g := newGateway(t)
	g.expect(g.post("/logs/_doc/1", timed), 201, `"_id":"1"`, 1)
	g.expect(g.post("/logs/_doc/1", timed), 201, `"_id":"1"`, 1)
	g.expect(g.post("/logs/_create/2", timed), 201, `"_id":"2"`, 2)
	g.expect(g.post("/logs/_doc", timed), 201, `"_index":"logs"`, 3)
}

func TestFluentBitGetsAReplyThatItCanRead(t *testing.T) {
	const lines = 20_000
	g, body := newGateway(t), strings.Repeat(`{"create":{"_index":"logs"}}`+"\n"+timed, lines)
	w := g.post("/_bulk", body, "User-Agent", "Fluent-Bit")
	if g.expect(w, 200, `"errors":false,"items":[`, lines); w.Body.Len() > 512_000 {
		t.Errorf("the reply has %d bytes", w.Body.Len())
	}
	if items := strings.Count(g.post("/_bulk", body).Body.String(), `"_index":"logs"`); items != lines {
		t.Errorf("another sender got %d items", items)
	}
}

func TestOtherPathsAndEncodings(t *testing.T) {
	deflate := func(text string) string {
		var b bytes.Buffer
		w, _ := flate.NewWriter(&b, flate.BestSpeed)
		_, _ = io.WriteString(w, text)
		w.Close()
		return b.String()
	}
	for _, p := range intaketest.Protocols {
		path, body := strings.Replace(p.Path, "/v1/logs", "/otlp/v1/logs", 1), string(p.Encode(sample))
		bodies := [][2]string{{"gzip", compress("gzip", body)}, {"deflate", deflate(body)}}
		if p.Name == "loki-protobuf" { // whose body is under snappy already
			plain, _ := s2.Decode(nil, []byte(body))
			bodies = append(bodies, [2]string{"gzip", compress("gzip", string(plain))})
		}
		for _, pair := range bodies {
			encoding, packed := pair[0], pair[1]
			g := newGateway(t)
			g.post(path, packed, "Content-Type", p.ContentType, "Content-Encoding", encoding)
			g.expectSample(p.Name + " under " + encoding)
		}
	}
}

func TestAnOTLPExportAsAJSONLine(t *testing.T) {
	for _, p := range intaketest.Protocols {
		if p.Name == "otlp-json" {
			g := newGateway(t)
			g.post(ingestPath, string(p.Encode(sample)))
			g.expectSample(p.Name)
		}
	}
}

func TestAnIndexNameMayHaveAnEscapedSlash(t *testing.T) {
	const document = `{"@timestamp":"2027-01-05T10:00:00Z","message":"m"}`
	for end, body := range map[string]string{"/_doc": document, "/_doc/7": document, "/_bulk": `{"index":{}}` + "\n" + document + "\n"} {
		g := newGateway(t)
		w := g.post("/logs-%7Bnow%2Fd%7D"+end, body)
		isCreated := w.Code == http.StatusCreated && strings.Contains(w.Body.String(), `"logs-{now/d}"`)
		if end == "/_bulk" && w.Code != http.StatusOK || end != "/_bulk" && !isCreated {
			t.Fatalf("%s gets %d %s", end, w.Code, w.Body)
		}
		if index, _ := g.store.Records()[0].Field("_index"); index != "logs-{now/d}" {
			t.Errorf("%s has the index %q", end, index)
		}
	}
}
