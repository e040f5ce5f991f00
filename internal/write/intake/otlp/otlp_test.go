package otlp_test

import (
	"strings"
	"testing"

	logsv1 "go.opentelemetry.io/proto/otlp/collector/logs/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
	"github.com/shardlight/shardlight/internal/write/intake/otlp"
)

const at = "2027-01-05T10:00:00.000000001Z"

func request(records string) string {
	return `{"resourceLogs":[{"resource":{"attributes":[{"key":"host.name","value":{"stringValue":"web-17"}}]},
		"scopeLogs":[{"scope":{"name":"lib"},"logRecords":[` + records + `]}]}]}`
}

// toProto encodes with the stock library, which wants IDs in base64.
func toProto(t testing.TB, text string) string {
	var message logsv1.ExportLogsServiceRequest
	if err := protojson.Unmarshal([]byte(strings.ReplaceAll(text, "EEE19B7EC3C1B174", "7uGbfsPBsXQ=")), &message); err != nil {
		t.Fatal(err)
	}
	data, err := proto.Marshal(&message)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

const everyValue = `{"timeUnixNano":"1799143200000000001","severityNumber":17,"spanId":"EEE19B7EC3C1B174","body":{"stringValue":"failed"},"attributes":[
	{"key":"b","value":{"boolValue":true}},{"key":"i","value":{"intValue":"-7"}},{"key":"d","value":{"doubleValue":637.704}},
	{"key":"e","value":{}},{"value":{"bytesValue":"AQI="},"key":"y"},
	{"key":"a","value":{"arrayValue":{"values":[{"stringValue":"x\""},{"intValue":"1"},{"kvlistValue":{"values":[{"key":"k","value":{}}]}}]}}},
	{"key":"m","value":{"kvlistValue":{"values":[{"key":"n","value":{"stringValue":"o"}},{"key":"p","value":{"kvlistValue":{}}}]}}}]}`

func TestBothEncodingsAgree(t *testing.T) {
	f := func(record, want string) {
		t.Helper()
		intaketest.Expect(t, otlp.DecodeJSON, request(record), want)
		intaketest.Expect(t, otlp.DecodeProto, toProto(t, request(record)), want)
	}
	const host = "host=web-17|host.name=web-17|"
	f(everyValue, at+`|failed|a=["x\"",1,{"k":null}]|b=true|d=637.704|`+host+"i=-7|level=error|m.n=o|m.p={}|scope.name=lib|span_id=eee19b7ec3c1b174|y=AQI=")
	f(`{"observedTimeUnixNano":1799143200000000001,"severityText":"Warning","severityNumber":13}`, at+"||"+host+"level=warn|level_original=Warning|scope.name=lib")
	f(`{"timeUnixNano":"1799143200000000001","severityText":"OOPS","severityNumber":"SEVERITY_NUMBER_FATAL2"}`, at+"||"+host+"level=fatal|level_original=OOPS|scope.name=lib")
	f(`{"observedTimeUnixNano":"5","body":{"kvlistValue":{"values":[{"key":"msg","value":{"stringValue":"inner"}},{"key":"time","value":{"stringValue":"`+at+`"}}]}}}`,
		at+"|inner|"+host+"scope.name=lib")
	f(`{"timeUnixNano":"18446744073709551615","attributes":[{"key":"host.name","value":{"stringValue":"own"}}]}`,
		`2027-01-01T00:00:30Z||host=web-17|host.name=web-17|host.name_2=own|host_2=own|scope.name=lib|time_original=18446744073709551615`)

	// A record's own members keep their names, and bytes that are text are text.
	const timed = `{"timeUnixNano":"1799143200000000001",`
	f(timed+`"severityNumber":17,"severityText":"ERROR","attributes":[{"key":"level","value":{"stringValue":"gold"}}]}`,
		at+"||attributes.level=gold|"+host+"level=ERROR|scope.name=lib")
	f(timed+`"severityNumber":13,"severityText":"30"}`, at+"||"+host+"level=warn|level_original=30|scope.name=lib")
	f(timed+`"traceId":"CvdlGRbNQ92ESOshHIAxnQ=="}`, at+"||"+host+"scope.name=lib|trace_id=0af7651916cd43dd8448eb211c80319d")
	f(timed+`"body":{"bytesValue":"ZGVjbGluZWQ="},"attributes":[{"key":"service.name","value":{"bytesValue":"Y2FydA=="}}]}`,
		at+"|declined|"+host+"scope.name=lib|service=cart|service.name=cart")

	// An attribute that cannot be when the line was written stays a field.
	attribute := func(name, value string) string {
		return `{"observedTimeUnixNano":"1799143200000000001","attributes":[{"key":"` + name + `","value":{"stringValue":"` + value + `"}}]}`
	}
	for _, value := range []string{"1200000000", "1790000000", "250000000", "2500000000", "1200000000000", "2030-01-01T00:00:00Z"} {
		f(attribute("time", value), at+"||"+host+"scope.name=lib|time_original="+value)
	}
	f(attribute("date", "1985-03-01T00:00:00Z"), at+"||date=1985-03-01T00:00:00Z|"+host+"scope.name=lib")
	f(attribute("time", "1799143100"), "2027-01-05T09:58:20Z||"+host+"scope.name=lib")
	f(attribute("time", "2019-01-01T00:00:00Z"), "2019-01-01T00:00:00Z||"+host+"scope.name=lib")
	f(`{"observedTimeUnixNano":"1799143200000000001","body":{"stringValue":"{\"time\":1200000000}"}}`, at+`|{"time":1200000000}|`+host+"scope.name=lib|time_original=1200000000")
	f(`{"observedTimeUnixNano":"1799143200000000001","body":{"stringValue":"1500000000 bytes copied"}}`, at+"|1500000000 bytes copied|"+host+"scope.name=lib")

	// A body's own time beats the collector's, unless its zone is a guess.
	const observed = `{"observedTimeUnixNano":"1799143200000000001","body":{"stringValue":"`
	f(observed+`2027-01-05T09:00:00Z ERROR x"}}`, "2027-01-05T09:00:00Z|2027-01-05T09:00:00Z ERROR x|"+host+"level=ERROR|scope.name=lib")
	f(observed+`2027-01-05 09:00:00 ERROR x"}}`, at+"|2027-01-05 09:00:00 ERROR x|"+host+"level=ERROR|scope.name=lib")
	f(`{"timeUnixNano":"5","observedTimeUnixNano":"1799143200000000001"}`, at+"||"+host+"scope.name=lib|time_original=1970-01-01T00:00:00.000000005Z")
}

func TestJSONMembersInAnyOrder(t *testing.T) {
	intaketest.Expect(t, otlp.DecodeJSON, `{"unknown":1,"resource_logs":[{"scope_logs":[{"log_records":[{"body":{"string_value":"m"},"time_unix_nano":1799143200000000001}],
		"scope":{"name":"lib"}}],"resource":{"attributes":[{"key":"k","value":{"intValue":1}}]}}]}`, at+"|m|k=1|scope.name=lib")
}

func TestInvalidUTF8IsKept(t *testing.T) {
	data := strings.Replace(toProto(t, request(`{"body":{"stringValue":"bad ? byte"}}`)), "?", "\xff", 1)
	if records, err := intaketest.Decode(t, otlp.DecodeProto, data); err != nil || records[0].Message != "bad \xff byte" {
		t.Fatal(records, err)
	}
}

func TestMalformedIsRefused(t *testing.T) {
	data := toProto(t, request(everyValue))
	if _, err := intaketest.Decode(t, otlp.DecodeProto, data[:len(data)-1]); err == nil {
		t.Error("a cut protobuf passed")
	}
	for _, text := range []string{request(everyValue)[:200], `{"resourceSpans":[]}`, `[]`} {
		if _, err := intaketest.Decode(t, otlp.DecodeJSON, text); err == nil {
			t.Errorf("%s passed", text)
		}
	}
}

func FuzzProto(f *testing.F) {
	f.Add(toProto(f, request(everyValue)))
	f.Fuzz(func(t *testing.T, data string) {
		records, err := intaketest.Decode(t, otlp.DecodeProto, data)
		var message logsv1.ExportLogsServiceRequest
		if err != nil || proto.Unmarshal([]byte(data), &message) != nil {
			return
		}
		want := 0
		for _, resource := range message.ResourceLogs {
			for _, scope := range resource.ScopeLogs {
				want += len(scope.LogRecords)
			}
		}
		if len(records) < want {
			t.Fatalf("%d records of %d", len(records), want)
		}
	})
}

func FuzzJSON(f *testing.F) {
	f.Add(request(everyValue))
	f.Fuzz(func(t *testing.T, text string) {
		if records, err := intaketest.Decode(t, otlp.DecodeJSON, text); err == nil && len(records) > len(text) {
			t.Fatalf("%d records from %d bytes", len(records), len(text))
		}
	})
}
