package intake_test

import (
	"bytes"
	"compress/flate"
	"compress/zlib"
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

func deflate(bare bool, text string) string {
	var b bytes.Buffer
	var w io.WriteCloser = zlib.NewWriter(&b)
	if bare {
		w, _ = flate.NewWriter(&b, flate.DefaultCompression)
	}
	_, _ = io.WriteString(w, text)
	w.Close()
	return b.String()
}

func TestABodyIsReadToItsEndOrRefused(t *testing.T) {
	for _, bare := range []bool{false, true} {
		g, stream := newGateway(t), deflate(bare, timed)
		g.expect(g.post(ingestPath, stream+deflate(bare, "")+stream, "Content-Encoding", "deflate"), http.StatusOK, `"accepted":2`, 2)
		for _, rest := range []string{timed, stream[:len(stream)/2], stream[:1]} {
			g.expect(g.post(ingestPath, stream+rest, "Content-Encoding", "deflate"), http.StatusBadRequest, "not valid deflate", 2)
		}
	}
	g := newGateway(t)
	stream := deflate(false, timed)
	for _, body := range []string{stream[:len(stream)-4], "\x48\x89" + stream[2:], compress("gzip", timed), compress("zstd", timed), deflate(false, timed), "\x78\xda" + deflate(false, timed)[2:], "BZh91AY&SY"} {
		g.expect(g.post("/logs/_doc", body), http.StatusBadRequest, "compressed", 0)
		g.expect(g.post(ingestPath, body), http.StatusBadRequest, "compressed", 0)
	}
	g.expect(g.post(ingestPath, "x^2 is too large"), http.StatusOK, "", 1)
	if status := callGRPC(t, g.listen(g.service.ServeGRPC, intake.Port{}), bytes.NewReader(slices.Repeat(grpcMessage(), 2))); status != "3" {
		t.Errorf("a call with two messages got the status %s", status)
	}
}

func TestLinesUnderAMistakenNameAreRefused(t *testing.T) {
	const entries, records = `[["1799143200000000000","m"]]`, `[{"body":{"stringValue":"m"}}]`
	f := func(path, body string, status, lines int) {
		t.Helper()
		g := newGateway(t)
		g.expect(g.post(path, body, "Content-Type", "application/json"), status, "", lines)
	}
	f("/loki/api/v1/push", `{"streams":[{"stream":{"a":"b"},"Values":`+entries+`}]}`, http.StatusBadRequest, 0)
	f("/loki/api/v1/push", `{"streams":[{"tags":["x"],"values":`+entries+`},{"stream":{"a":"b"},"tags":[]}]}`, http.StatusNoContent, 1)
	f("/v1/logs", `{"resourceLogs":[{"scopeLogs":[{"LogRecords":`+records+`}]}]}`, http.StatusBadRequest, 0)
	f("/v1/logs", `{"resourceLogs":[{"scopeLogs":`+records+`}]}`, http.StatusBadRequest, 0)
	f("/v1/logs", `{"resourceLogs":[{"logRecords":`+records+`}]}`, http.StatusBadRequest, 0)
	f("/v1/logs", `{"resourceLogs":[{"scopeLogs":[{"records":[{"message":"m"}]}]}]}`, http.StatusBadRequest, 0)
	f("/v1/logs", `{"resourceLogs":[{"scopeLogs":[{"body":"m"}]}]}`, http.StatusBadRequest, 0)
	f("/loki/api/v1/push", `{"streams":[{"stream":{"a":"b"},"line":"m"}]}`, http.StatusBadRequest, 0)
	// A list that a later OTLP may add is ignored, also where there are no records beside it.
	f("/v1/logs", `{"resourceLogs":[{"later":[{"a":1}]},{"scopeLogs":[{"later":{"a":[1]}},{"logRecords":`+records+`}]}]}`, http.StatusOK, 1)
	f("/v1/logs", `{"resourceLogs":[{"later":[1],"scopeLogs":[{"scope":{},"schemaUrl":"u"},{"later":[1],"logRecords":`+records+`}]}]}`, http.StatusOK, 1)
}

// stored posts a body, and returns its lines without their times.
func stored(t *testing.T, path, contentType, body string) string {
	g := newGateway(t)
	if w := g.post(path, body, "Content-Type", contentType); w.Code/100 != 2 {
		t.Errorf("%s: %d %s", body, w.Code, w.Body)
	}
	var lines []string
	for _, r := range g.store.Records() {
		r.Fields = pushed.WithoutHidden(r.Fields)
		_, rest, _ := strings.Cut(intaketest.Format(r), "|")
		lines = append(lines, rest)
	}
	return strings.Join(lines, "\n")
}

func TestNoRecordIsDroppedOrFiledUnderAnother(t *testing.T) {
	f := func(path, body string, want ...string) {
		t.Helper()
		if got := stored(t, path, "application/json", body); got != strings.Join(want, "\n") {
			t.Errorf("%s\ngave\n%s", body, got)
		}
	}
	const first, second, two = `{"index":{"_id":"1"}}` + "\n", `{"index":{"_id":"2"}}` + "\n", `{"message":"two"}` + "\n"
	f("/_bulk", first+"\n"+second+two, "|_id=1", "two|_id=2")
	f("/_bulk", first+second+two, "|_id=1", "two|_id=2")
	f("/_bulk", first+"\n"+`{"delete":{"_id":"3"}}`+"\n"+second+two, "|_id=1", "two|_id=2")
	f("/_bulk", strings.Repeat(`{"create":{}}`+"\n\n", 3), "", "", "")
	f("/_bulk", second+two+first+"\n", "two|_id=2", "|_id=1")
	f("/_bulk", first+"\n"+two, "two|_id=1")
	f("/_bulk", first+"{}\n"+`{"indx":{"_id":"2"}}`+"\n"+two, "|_id=1", "|indx._id=2", "two")
	f("/_bulk", first+"{\"message\":\"a\nb\"}\n", `{"message":"a|_id=1`, `b"}|_id=1`)

	loki := func(labels, text string, want string) {
		t.Helper()
		f("/loki/api/v1/push", `{"streams":[{`+labels+`,"values":[["1799143200000000000","`+strings.ReplaceAll(text, `"`, `\"`)+`"]]}]}`, want)
	}
	loki(`"stream":{"log":"access"}`, `{"status":500}`, `{"status":500}|log=access|status=500`)
	loki(`"stream":{"textPayload":"x"}`, `{"status":500}`, `{"status":500}|status=500|textPayload=x`)
	loki(`"stream":{"log":"access"}`, `{"msg":"m"}`, `m|log=access`)
	loki(`"labels":"{job=\"a\"}"`, "m", "m|job=a")
	loki(`"labels":{"job":"a"},"stream":{"app":"b"}`, "m", "m|app=b|job=a")

	f("/v1/logs", `{"resourceLogs":[{"instrumentationLibraryLogs":[{"instrumentationLibrary":{"name":"n"},"logs":[{"body":{"stringValue":"m"}}]}]}]}`, "m|scope.name=n")
	for body, want := range map[string]string{"status": "|log=access|status=m", "@m": "m|log=access"} {
		f("/v1/logs", `{"resourceLogs":[{"resource":{"attributes":[{"key":"log","value":{"stringValue":"access"}}]},"scopeLogs":[{"logRecords":[`+
			`{"body":{"kvlistValue":{"values":[{"key":"`+body+`","value":{"stringValue":"m"}}]}}}]}]}]}`, want)
	}
	journald := func(message, want string) {
		t.Helper()
		f("/v1/logs", `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"body":{"kvlistValue":{"values":[{"key":"__CURSOR","value":{"stringValue":"c"}},`+
			`{"key":"MESSAGE","value":`+message+`}]}}}]}]}]}`, want+"|__CURSOR=c")
	}
	journald(`{"stringValue":"[104,7]"}`, "[104,7]")
	journald(`{"arrayValue":{"values":[{"intValue":104},{"intValue":7}]}}`, "h\a")
	const logs = `[{"logRecords":[{"body":{"stringValue":"m"}}]}]`
	f("/v1/logs", `{"resourceLogs":[{"instrumentationLibraryLogs":`+logs+`,"scopeLogs":`+logs+`}]}`, "m")
	scope, _ := proto.Marshal(intaketest.OTLP(sample).GetResourceLogs()[0].GetScopeLogs()[0])
	field := func(number protowire.Number, value []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
	}
	for _, resource := range [][]byte{field(1000, scope), append(field(1000, scope), field(2, scope)...)} {
		if got := stored(t, "/v1/logs", "application/x-protobuf", string(field(1, resource))); strings.Count(got, sample[0].Message) != 1 {
			t.Errorf("the scopes of OTLP 0.15 gave %q", got)
		}
	}
}

func TestAnotherTokensRequestIsNoRetry(t *testing.T) {
	g, token := newGateway(t), "first"
	g.service = intake.New(intake.Config{Writer: g.store, Caller: func(context.Context) string { return token }, Token: func(sender string) string { return sender }})
	g.store.SetFault(func() (bool, error) { return true, ingest.ErrBusy })
	g.expect(g.post(ingestPath, timed), http.StatusServiceUnavailable, "", 1)
	g.store.SetFault(nil)
	token = "second"
	g.expect(g.post(ingestPath, timed), http.StatusOK, "", 2)
	token = "first"
	g.expect(g.post(ingestPath, timed), http.StatusOK, "", 2)
}

func TestARetryWithIDsIsStoredOnceWhateverOtherTimesItNames(t *testing.T) {
	for _, document := range []string{
		`{"@timestamp":"2027-01-05T10:00:00Z","message":"{\"timestamp\":\"2027-01-05T10:00:00Z\",\"date\":\"2200-01-01T00:00:00Z\"}"}`,
		`{"@timestamp":"2027-01-05T10:00:00Z","message":"time=\"Jan  5 10:00:00\" level=info msg=hi"}`,
		`{"timestamp":"2200-01-01T00:00:00Z","ts":"2200-01-01T00:00:01Z"}`,
		`{"time":"Jan  5 10:00:00"}`,
	} {
		synctest.Test(t, func(t *testing.T) {
			g := newGateway(t)
			for range 2 {
				g.expect(g.post("/_bulk", `{"create":{"_id":"1"}}`+"\n"+document), http.StatusOK, "", 1)
				time.Sleep(time.Second)
			}
			if !strings.Contains(document, "@timestamp") {
				return
			}
			g.store.SetFault(func() (bool, error) { return true, ingest.ErrBusy })
			g.expect(g.post(ingestPath, document), http.StatusServiceUnavailable, "", 2)
			g.store.SetFault(nil)
			g.expect(g.post(ingestPath, document), http.StatusOK, "", 2)
		})
	}
}
