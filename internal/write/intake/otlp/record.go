// Package otlp decodes OpenTelemetry's log export requests.
//
// The attributes of a record, its scope and its resource become fields under
// their own names, and the resource's outrank the others. A body that is a map is
// flattened like a JSON line, and any other body is the message.
//
// The generated decoders would not do. They refuse a whole request for one
// byte of invalid UTF-8, and protojson reads hexadecimal IDs as base64.
package otlp

import (
	"math"
	"strconv"

	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// record is a LogRecord's own values, in either encoding.
type record struct {
	time, observed uint64
	normal.Members
}

// origin is the fields that a scope's records share.
type origin struct{ resource, scope normal.Shared }

// end closes a record whose body and attributes have been added.
func (r *record) end(b *normal.Builder, from *origin) {
	switch {
	case r.time > 0 && r.time < math.MaxInt64:
		b.SetTime(int64(r.time))
	case r.time > 0:
		b.Add(normal.TimeOriginal, strconv.FormatUint(r.time, 10))
	}
	if r.observed > 0 && r.observed < math.MaxInt64 {
		b.SetObservedTime(int64(r.observed))
	}
	b.AddMembers(&r.Members)
	if from.scope.NamesMessage || from.resource.NamesMessage {
		b.SettleMessage()
	}
	b.AddAll(&from.scope)
	b.AddOrigin(&from.resource)
	b.End()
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
