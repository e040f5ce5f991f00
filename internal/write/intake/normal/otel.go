package normal

import (
	"encoding/base64"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
)

// Members are an OpenTelemetry record's own values, as against its attributes.
type Members struct {
	SeverityNumber  uint64
	SeverityText    string
	TraceID, SpanID string
	EventName       string
}

// AddMembers adds a record's own values, after its attributes. An attribute
// with the name of one of them becomes attributes.NAME.
func (b *Builder) AddMembers(m *Members) {
	attributes := len(b.fields) - b.open
	b.severity = otelLevel(m.SeverityNumber)
	if _, known := baseLevel(m.SeverityText); b.severity != "" && !known {
		b.Add("level", b.severity)
		b.AddIfSet(LevelOriginal, m.SeverityText)
	} else {
		b.AddIfSet("level", m.SeverityText)
	}
	b.AddIfSet("trace_id", m.TraceID)
	b.AddIfSet("span_id", m.SpanID)
	b.AddIfSet("event_name", m.EventName)

	fields := b.fields[b.open:]
	for _, own := range fields[attributes:] {
		if i := indexOf(fields[:attributes], own.Name); i >= 0 && fields[i].Value != own.Value {
			b.own, b.ownFrom, b.amended = append(b.own, own.Name), attributes, true
		}
	}
}

// hexID respells a trace's or a span's ID that is in base64, as stock protobuf
// libraries write it.
func (b *Builder) hexID(id string) string {
	if len(id) != 24 && len(id) != 12 || id[len(id)-1] != '=' {
		return id
	}
	var room [18]byte
	n, err := base64.StdEncoding.Decode(room[:], scan.Bytes(id))
	if err != nil || n != 16 && n != 8 {
		return id
	}
	return b.Arena.Keep(hex.AppendEncode(b.Arena.Room(2*n), room[:n]))
}

// The names that exporters give an OpenTelemetry record's parts, when they
// write it as a plain JSON document.
var (
	otelBodies   = []string{"body.text", "body", "Body", "body.stringValue"}
	otelSigns    = []string{"severity_text", "severityText", "SeverityText", "severity_number", "severityNumber", "SeverityNumber", "observed_timestamp"}
	otelPrefixes = []string{"resource.attributes.", "scope.attributes.", "attributes.", "Attributes.", "resources.", "Resource.",
		"ResourceAttributes.", "LogAttributes.", "body.structured.", "body.flattened.", "body.", "Body."}
)

// unwrapOTel gives such a document the names that it has through OTLP, and
// reports whether the open record was one.
func (b *Builder) unwrapOTel() bool {
	hasBody := b.hasAny("body", "Body") || b.hasUnder("body.") || b.hasUnder("Body.")
	if !hasBody || !b.hasAny(otelSigns...) && !slices.ContainsFunc([]string{"resource.attributes.", "resources.", "Resource."}, b.hasUnder) {
		return false
	}
	b.preferTime("time", "@timestamp", "timestamp", "Timestamp")
	for _, name := range [...]string{"observed_timestamp", "ObservedTimestamp", "observedTimeUnixNano", "observed_time_unix_nano"} {
		written, _ := b.value(name)
		if t, ok := b.clock.Parse(written); ok {
			b.observed = t.Nanos
		}
	}
	for _, name := range otelBodies {
		if body, ok := b.take(name); ok {
			b.SetMessage(body)
			break
		}
	}
	var s Survey
	b.survey(&s)
	own := map[string]bool{}
	for _, name := range [...]string{"level", "trace_id", "span_id", "event_name"} {
		own[name] = b.Has(&s, name)
	}
	for i := b.open; i < len(b.fields); i++ {
		for _, prefix := range otelPrefixes {
			if name, ok := strings.CutPrefix(b.fields[i].Name, prefix); ok && !own[name] {
				b.fields[i].Name = name
				if strings.EqualFold(prefix[:min(len(prefix), len("resource"))], "resource") {
					b.origin = append(b.origin, b.fields[i])
				}
				break
			}
		}
	}
	return true
}
