package intake_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
)

// readAnew has lines that release 0.3.3 stored with other fields, but at the same times. TIME stands for a precise one.
var readAnew = []struct{ name, path, text string }{
	{"late pairs", ingestPath, `{"time":"TIME","level":"error","msg":"declined order=7 user=ann"}`},
	{"tenant", ingestPath, `TIME INFO copied tenant=acme n=7`},
	{"wrapped host", ingestPath, `{"time":"TIME","host":"h","log":"{\"level\":\"error\",\"host\":\"inner\"}"}`},
	{"repeated pair", ingestPath, `time=TIME a=1 b=2 {"a":2,"c":"d"}`},
	{"journald", ingestPath, `{"time":"TIME","PRIORITY":"6","MESSAGE":"ERROR declined"}`},
	{"no level", ingestPath, `{"time":"TIME","severity":"DEFAULT","message":"ERROR declined"}`},
	{"colours", ingestPath, `{"time":"TIME","level":"\u001b[31merror\u001b[39m","message":"declined"}`},
	{"kubernetes", ingestPath, `{"ts":"TIME","caller":"a/b.go:1","msg":"sync failed","err":"gone"}`},
	{"klog", ingestPath, `{"time":"TIME","log":"E0105 10:00:00.000000       1 b.go:1] \"sync failed\" pod=\"a/b\""}`},
	{"pino", ingestPath, `{"time":"TIME","level":50,"pid":1,"pathname":"/cart","processName":"web","msg":"x"}`},
	{"access log", ingestPath, `{"time":"TIME","log":"::1 - - [05/Jan/2027:10:00:00 +0000]  502 \"GET /a HTTP/1.1\" 404 \"-\" \"curl\""}`},
	{"loki label", "/loki/api/v1/push", `["NANOS","{\"app\":\"inner\",\"level\":\"error\"}"]`},
	{"otlp attribute", "/v1/logs", `{"timeUnixNano":"NANOS","body":{"stringValue":"failed"},"attributes":[{"key":"service.name","value":{"stringValue":"billing"}}]}`},
}

// idsOfManyChunks sends a line often enough to fill several chunks, and sums up the batches' IDs and bounds.
func idsOfManyChunks(t *testing.T, path, text, key string) string {
	lines := make([]string, 12_000)
	for i := range lines {
		nanos := fmt.Sprintf("%09d", 123456789+7919*i+i*i%977)
		lines[i] = strings.NewReplacer("TIME", "2027-01-05T10:00:00."+nanos+"Z", "NANOS", "1799143200"+nanos).Replace(text)
	}
	body := strings.Join(lines, "\n")
	switch all := strings.Join(lines, ","); path {
	case "/loki/api/v1/push":
		body = `{"streams":[{"stream":{"app":"web","level":"info"},"values":[` + all + `]}]}`
	case "/v1/logs":
		body = `{"resourceLogs":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"cart"}}]},"scopeLogs":[{"logRecords":[` + all + `]}]}]}`
	}
	batches := batchesOf(t, path, body, http.Header{"Content-Type": {"application/json"}, "Idempotency-Key": {key}, "X-Scope-Orgid": {"shop"}})
	var described []string
	for _, b := range batches {
		described = append(described, fmt.Sprint(b.BatchRef, b.Lines))
	}
	return fmt.Sprintf("%d batches, %016x", len(batches), xxh3.HashString(fmt.Sprint(described)))
}

func batchesOf(t *testing.T, path, body string, header http.Header) (batches []*line.Batch) {
	config := withSettings(t, "rules: []", func(request ingest.Request) {
		batches = slices.AppendSeq(batches, ingest.Batches(request, line.BatchID{}))
	})
	config.Map().ClusterVersion = shardmap.SupportedClusterVersion
	service := intake.New(config)
	service.TakeAnyTime()
	r, w := httptest.NewRequest(http.MethodPost, path, strings.NewReader(body)), httptest.NewRecorder()
	r.Header = header
	if service.ServeHTTP(w, r); w.Code/100 != 2 {
		t.Errorf("%.200s gets %d %s", body, w.Code, w.Body)
	}
	return batches
}

// The file was written by release 0.3.3, and must never be rewritten. A request with no key may repeat if its fields differ, but not for late pairs.
func TestFieldsThatAnUpgradeAddsChangeNoID(t *testing.T) {
	t.Parallel()
	got := []string{"no key: " + idsOfManyChunks(t, ingestPath, readAnew[0].text, "")}
	for _, c := range readAnew {
		got = append(got, c.name+": "+idsOfManyChunks(t, c.path, c.text, "k"))
	}
	golden, err := os.ReadFile("testdata/read_anew.txt")
	if err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(strings.Split(strings.TrimSpace(string(golden)), "\n"), got); diff != "" {
		t.Error(diff)
	}
}

// A retry that shared an ID with a first try's batch of other lines would lose its own.
func TestALineThatAnUpgradeDatesOrSplitsOtherwiseCostsNoLine(t *testing.T) {
	t.Parallel()
	half := strings.Repeat("2026-01-05T10:00:00Z n\n", 10_000)
	const unchanged = `{"time":"2026-01-05T10:00:00Z","PRIORITY":"6","MESSAGE":"{\"time\":\"2026-01-05T09:00:00Z\",\"level\":\"error\"}"}`
	for text, before := range map[string]string{ // Release 0.3.3 had these bytes in every batch's ID.
		`{"time":"2026-01-05 07:00:00 BRT","msg":"z"}`:                                               "3960552b",
		`Mon Jan 05 17:00:00 ICT 2026 ERROR down`:                                                    "126fd9e3",
		`{"orders":[{"time":"2026-01-05T10:00:00Z","id":1},{"time":"2026-01-05T10:00:00Z","id":2}]}`: "32f1c21e",
		unchanged: "82acefdc",
	} {
		var lines uint32
		for _, b := range batchesOf(t, ingestPath, half+text+"\n"+half, http.Header{"Idempotency-Key": {"k"}}) {
			lines += b.Lines
			if now := fmt.Sprintf("%x", b.ID[16:20]); (now == before) != (text == unchanged) {
				t.Errorf("%s: the ID had %s, and has %s", text, before, now)
			}
		}
		if lines != 20_001 {
			t.Errorf("%s: %d lines", text, lines)
		}
	}
}
