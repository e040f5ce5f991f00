// Package otlp decodes OpenTelemetry's log export requests.
//
// The attributes of a record, its scope and its resource become fields under
// their own names, in that order of precedence. A body that is a map is
// flattened like a JSON line, and any other body is the message.
//
// The generated decoders would not do. They refuse a whole request for one
// byte of invalid UTF-8, and protojson reads hexadecimal IDs as base64.
package otlp

import (
	"math"
	"strconv"

	"github.com/shardlight/shardlight/internal/intake/normal"
	"github.com/shardlight/shardlight/internal/line"
)

// record is a LogRecord's own values, in either encoding.
type record struct {
	time, observed  uint64
	severity        uint64
	severityText    string
	traceID, spanID string // in hexadecimal
	eventName       string
}

// origin is the fields that a scope's records share.
type origin struct{ resource, scope []line.Field }

// severities names each run of four severity numbers, from 1.
var severities = [...]string{"trace", "debug", "info", "warn", "error", "fatal"}

// end closes a record whose body and attributes have been added.
func (r *record) end(b *normal.Builder, from *origin) {
	switch {
	case r.time > 0 && r.time < math.MaxInt64:
		b.SetTime(int64(r.time))
	case r.time > 0:
		b.Add(normal.TimeOriginal, strconv.FormatUint(r.time, 10))
		fallthrough
	default:
		if r.observed > 0 && r.observed < math.MaxInt64 && !hasOwnTime(b) {
			b.SetTime(int64(r.observed))
		}
	}
	if r.severity >= 1 && r.severity <= 24 && !normal.IsLevel(r.severityText) {
		b.Add("level", severities[(r.severity-1)/4])
		b.AddIfSet(normal.LevelOriginal, r.severityText)
	} else {
		b.AddIfSet("level", r.severityText)
	}
	b.AddIfSet("trace_id", r.traceID)
	b.AddIfSet("span_id", r.spanID)
	b.AddIfSet("event_name", r.eventName)
	b.AddAll(from.scope)
	b.AddAll(from.resource)
	b.End()
}

func hasOwnTime(b *normal.Builder) bool {
	survey := b.Survey(b.Clock())
	return survey.HasTime()
}

// join names a member of a map.
func join(b *normal.Builder, prefix, key string) string {
	if prefix == "" {
		return key
	}
	return b.Arena.Dotted(prefix, key)
}

// flattens reports whether a map at this place becomes fields, rather than JSON text.
func flattens(name string, depth int) bool {
	return depth < normal.MaxDepth && len(name) < normal.MaxNameBytes
}
