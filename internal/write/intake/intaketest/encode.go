package intaketest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"github.com/klauspost/compress/s2"
	logsv1 "go.opentelemetry.io/proto/otlp/collector/logs/v1"
	common "go.opentelemetry.io/proto/otlp/common/v1"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	resource "go.opentelemetry.io/proto/otlp/resource/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
)

// Protocol is a way to send records over HTTP.
type Protocol struct {
	Name, Path, ContentType string
	// Encode takes the records of one host.
	Encode func([]line.Record) []byte
}

// Protocols lists every one, the store's own first.
var Protocols = []Protocol{
	{"json", "/api/v1/ingest", "application/x-ndjson", func(r []line.Record) []byte { return jsonLines(r, "", "time") }},
	{"bulk", "/_bulk", "application/x-ndjson", func(r []line.Record) []byte { return jsonLines(r, "{\"create\":{}}\n", "@timestamp") }},
	{"otlp-protobuf", "/v1/logs", "application/x-protobuf", func(r []line.Record) []byte { return must(proto.Marshal(OTLP(r))) }},
	{"otlp-json", "/v1/logs", "application/json", otlpJSON},
	{"loki-protobuf", "/loki/api/v1/push", "application/x-protobuf", lokiProto},
	{"loki-json", "/loki/api/v1/push", "application/json", lokiJSON},
}

func must(data []byte, err error) []byte {
	if err != nil {
		panic(err)
	}
	return data
}

func appendMember(b []byte, name, value string) []byte {
	return scan.AppendQuoted(append(scan.AppendQuoted(b, name), ':'), value)
}

func rfc3339(r line.Record) string { return time.Unix(0, r.Time).UTC().Format(time.RFC3339Nano) }

// otlpJSON has no spaces, like the Collector's. protojson adds some in about half of all builds.
func otlpJSON(records []line.Record) []byte {
	var compact bytes.Buffer
	err := json.Compact(&compact, must(protojson.Marshal(OTLP(records))))
	return must(compact.Bytes(), err)
}

func jsonLines(records []line.Record, action, timeName string) (b []byte) {
	for _, r := range records {
		b = appendMember(append(append(b, action...), '{'), timeName, rfc3339(r))
		b = appendMember(append(b, ','), "message", r.Message)
		for _, f := range r.Fields {
			b = appendMember(append(b, ','), f.Name, f.Value)
		}
		b = append(b, "}\n"...)
	}
	return b
}

// OTLP returns an export request, with the host in its resource.
func OTLP(records []line.Record) *logsv1.ExportLogsServiceRequest {
	text := func(s string) *common.AnyValue {
		return &common.AnyValue{Value: &common.AnyValue_StringValue{StringValue: s}}
	}
	scope := &logs.ScopeLogs{Scope: &common.InstrumentationScope{}}
	for _, r := range records {
		record := &logs.LogRecord{TimeUnixNano: uint64(r.Time), Body: text(r.Message)}
		for _, f := range r.Fields {
			if f.Name == "level" {
				record.SeverityText = f.Value
			} else if f.Name != "host" {
				record.Attributes = append(record.Attributes, &common.KeyValue{Key: f.Name, Value: text(f.Value)})
			}
		}
		scope.LogRecords = append(scope.LogRecords, record)
	}
	return &logsv1.ExportLogsServiceRequest{ResourceLogs: []*logs.ResourceLogs{{
		Resource:  &resource.Resource{Attributes: []*common.KeyValue{{Key: "host.name", Value: text(hostOf(records))}}},
		ScopeLogs: []*logs.ScopeLogs{scope},
	}}}
}

func hostOf(records []line.Record) string {
	host, _ := records[0].Field("host")
	return host
}

func sized(b []byte, number protowire.Number, data []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(b, number, protowire.BytesType), data)
}

func lokiProto(records []line.Record) []byte {
	stream := sized(nil, 1, fmt.Appendf(nil, "{host=%q}", hostOf(records)))
	for _, r := range records {
		when := protowire.AppendVarint([]byte{1 << 3}, uint64(r.Time/1e9))
		when = protowire.AppendVarint(append(when, 2<<3), uint64(r.Time%1e9))
		entry := sized(sized(nil, 1, when), 2, []byte(r.Message))
		for _, f := range r.Fields {
			if f.Name != "host" {
				entry = sized(entry, 3, sized(sized(nil, 1, []byte(f.Name)), 2, []byte(f.Value)))
			}
		}
		stream = sized(stream, 2, entry)
	}
	return s2.EncodeSnappy(nil, sized(nil, 1, stream))
}

func lokiJSON(records []line.Record) []byte {
	b := append(appendMember([]byte(`{"streams":[{"stream":{`), "host", hostOf(records)), `},"values":[`...)
	for _, r := range records {
		b = append(scan.AppendQuoted(fmt.Appendf(b, `["%d",`, r.Time), r.Message), ",{"...)
		for _, f := range r.Fields {
			if f.Name == "host" {
				continue
			}
			if b[len(b)-1] != '{' {
				b = append(b, ',')
			}
			b = appendMember(b, f.Name, f.Value)
		}
		b = append(b, "}],"...)
	}
	return append(b[:len(b)-1], "]}]}"...)
}

// Syslog returns a record as an RFC 5424 message, with no framing.
func Syslog(r line.Record) []byte {
	level, _ := r.Field("level")
	host, _ := r.Field("host")
	severity := map[string]int{"fatal": 2, "error": 3, "warn": 4, "info": 6, "debug": 7}[level]
	b := fmt.Appendf(nil, "<%d>1 %s %s - - - [f", 16*8+severity, rfc3339(r), host)
	for _, f := range r.Fields {
		if f.Name != "host" && f.Name != "level" {
			b = strconv.AppendQuote(fmt.Appendf(b, " %s=", f.Name), f.Value)
		}
	}
	if head, empty := bytes.CutSuffix(b, []byte(" [f")); empty {
		return append(append(head, " - "...), r.Message...)
	}
	return append(append(b, "] "...), r.Message...)
}
