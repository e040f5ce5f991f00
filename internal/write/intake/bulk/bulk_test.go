package bulk_test

import (
	"bufio"
	"encoding/json"
	"regexp"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/write/intake/bulk"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

const (
	at     = "2027-01-05T10:00:00Z"
	sample = `{"index":{"_index":"own","_type":"_doc","_id":7}}
{"@timestamp":"` + at + `","log":"first"}

{ "create" : { } }
not JSON
{"create":{}}
{"index":{"is":"a document"}}`
)

func reply(r *bulk.Request) string {
	var text strings.Builder
	w := bufio.NewWriter(&text)
	r.WriteReply(w)
	w.Flush()
	return text.String()
}

func TestEveryDocumentIsSavedAndAnswered(t *testing.T) {
	r := bulk.Request{Index: "logs"}
	intaketest.Expect(t, r.Decode, sample, at+"|first|_id=7|_index=own", at+"|not JSON|_index=logs", at+"||_index=logs|index.is=a document")
	const created = `"status":201,"result":"created","_id":`
	want := regexp.MustCompile(`^{"took":1,"errors":false,"items":\[{"index":{"_index":"own",` + created + `"7"}},` +
		`{"create":{"_index":"logs",` + created + `"\w{10}1"}},{"create":{"_index":"logs",` + created + `"\w{10}2"}}]}\n$`)
	if got := reply(&r); !want.MatchString(got) || r.Identified() {
		t.Errorf("identified %t, reply %s", r.Identified(), got)
	}
}

func TestADeleteFailsAlone(t *testing.T) {
	var r bulk.Request
	intaketest.Expect(t, r.Decode, `{"delete":{"_id":"1"}}`+"\n"+`{"create":{"_id":"2"}}`+"\n"+`{"time":"`+at+`"}`, at+"||_id=2")
	if got := reply(&r); !strings.Contains(got, `"errors":true`) || !strings.Contains(got, `"_id":"1"}},{"create":{"_index":"","status":201,"result":"created","_id":"2"}}`) {
		t.Error(got)
	}
}

func TestDocuments(t *testing.T) {
	f := func(action, document, want string) {
		t.Helper()
		intaketest.Expect(t, new(bulk.Request).Decode, action+"\n"+document, want)
	}
	const timed = `{"@timestamp":"` + at + `",`
	f(`{"index":{},"attempts":0}`, timed+`"message":"m"}`, at+"|m")
	f(`{"create":{}}`, timed+`"time":"2027-01-01T00:00:00Z"}`, at+"||time_original=2027-01-01T00:00:00Z")
	f(`{"update":{}}`, `{"doc":`+timed+`"message":"m","level":"warn"},"doc_as_upsert":true}`, at+"|m|level=warn")
	f(`{"update":{}}`, `{"script":"s","upsert":`+timed+`"message":"m"}}`, at+"|m|script=s")
	f(`{"create":{}}`, timed+`"doc":{"a":1}}`, at+"||doc.a=1")
}

func TestPlainJSONLinesAreRefused(t *testing.T) {
	if _, err := intaketest.Decode(t, new(bulk.Request).Decode, `{"message":"no action"}`); err == nil {
		t.Error("a body with no actions passed")
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(sample)
	f.Add("{\"update\":{\"_id\":\"\\\"\xff" + strings.Repeat("é", 300) + "\"}}\n{}")
	f.Fuzz(func(t *testing.T, body string) {
		var r bulk.Request
		records, err := intaketest.Decode(t, r.Decode, body)
		got := reply(&r)
		if err == nil && (!json.Valid([]byte(got)) || strings.Count(got, `"status":20`) > len(records)) {
			t.Fatalf("%d records, and the reply %s", len(records), got)
		}
	})
}
