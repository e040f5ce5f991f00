package normal

import (
	"encoding/binary"
	"slices"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

// The kinds of field.
const (
	ordinary = iota
	timeKind
	messageKind
	levelKind
	hostKind
	serviceKind
	traceKind
	spanKind
	// A shapeKind name has no role, but suggests a record that needs reshaping.
	shapeKind
	// Nor has a transportKind name, which shows that syslog, journald or Docker has carried the line.
	transportKind
	kinds
)

// baseNames lists each kind's names, the plain one first. Of those that a line
// has, the earliest here serves. These lists belong to the base rules (see
// base.go), so a new name goes into laterNames.
var baseNames = [kinds][]string{
	timeKind: {"time", "@timestamp", "timestamp", "ts", "@t", "timereported", "Timestamp", "timeStamp", "Time",
		"__REALTIME_TIMESTAMP", "datetime", "asctime", "timeMillis", "date", "t", "t.$date"},
	messageKind: {"message", "msg", "@message", "@m", "Message", "MESSAGE", "short_message", "_msg", "log", "@mt"},
	levelKind:   unpack.BaseLevelNames,
	hostKind:    {"host", "hostname", "host.name", "host_name", "hostName", "Hostname", "_HOSTNAME", "host.hostname", "fromhost", "k8s.node.name"},
}

// laterNames continues each list of baseNames.
var laterNames = [kinds][]string{
	timeKind: {"_time", "@time", "eventTime", "eventtime", "event_time", "EventTime", "TimeGenerated", "EdgeStartTimestamp", "log_time", "logTime",
		"time_iso8601", "time_local", "timeUnixNano", "time_unix_nano"},
	messageKind: {"fields.message", "jsonPayload.message", "textPayload", "RenderedMessage"},
	levelKind:   unpack.LaterLevelNames,
	serviceKind: {"service", "service.name", "service_name", "serviceName", "ServiceName"},
	traceKind:   {"trace_id", "traceId", "traceID", "TraceId", "TraceID", "traceid", "trace.id"},
	spanKind:    {"span_id", "spanId", "spanID", "SpanId", "SpanID", "spanid", "span.id"},
	shapeKind:   {"shard", "__CURSOR"},
	transportKind: {"CONTAINER_ID", "_container_id", "_TRANSPORT", "SYSLOG_FACILITY", "syslogfacility", "syslogfacility-text", "facility_label", "facility",
		"log.syslog.facility.code"},
}

// role is a name's place in baseNames followed by laterNames.
type role struct{ kind, rank uint8 }

// isBase reports whether the base rules know the name.
func (r role) isBase() bool { return int(r.rank) < len(baseNames[r.kind]) }

// plainName returns the name under which a kind of field is stored.
func plainName(kind int) string {
	if len(baseNames[kind]) > 0 {
		return baseNames[kind][0]
	}
	return laterNames[kind][0]
}

// roleSlot holds a known name. head and tail are its first and last bytes, which
// with its length are all of a name of up to 16, so most names need no comparison.
type roleSlot struct {
	head, tail uint64
	name       string
	role
}

const slotBits = 9

// roleSlots is a hash table with open addressing. A free slot has no name.
var roleSlots [1 << slotBits]roleSlot

func init() {
	for kind := range kinds {
		for rank, name := range slices.Concat(baseNames[kind], laterNames[kind]) {
			at, head, tail := findSlot(name)
			roleSlots[at] = roleSlot{head, tail, name, role{uint8(kind), uint8(rank)}}
		}
	}
}

// findSlot returns the slot that has a name, or else the free one that it belongs in.
func findSlot(name string) (at uint, head, tail uint64) {
	switch text, n := scan.Bytes(name), len(name); {
	case n >= 8:
		head, tail = binary.LittleEndian.Uint64(text), binary.LittleEndian.Uint64(text[n-8:])
	case n >= 4:
		head, tail = uint64(binary.LittleEndian.Uint32(text)), uint64(binary.LittleEndian.Uint32(text[n-4:]))
	case n > 0:
		head, tail = uint64(text[0])|uint64(text[n/2])<<8, uint64(text[n-1])
	}
	for at = uint((head*31 + tail) * 0x9e3779b97f4a7c15 >> (64 - slotBits)); ; at++ {
		at %= uint(len(roleSlots))
		known := &roleSlots[at]
		if known.name == "" || known.head == head && known.tail == tail && len(known.name) == len(name) && (len(name) <= 16 || known.name == name) {
			return at, head, tail
		}
	}
}

func roleOf(name string) role {
	at, _, _ := findSlot(name)
	return roleSlots[at].role
}

// TimeRank reports whether a name is one for a record's time, and its place among those. The lowest serves.
func TimeRank(name string) (rank int, ok bool) {
	r := roleOf(name)
	return int(r.rank), r.kind == timeKind
}

// PlainName returns the name under which a sender's field serves: message for msg,
// and level for severity. It returns "" for a name that has no role.
func PlainName(name string) string {
	kind := int(roleOf(name).kind)
	if kind == ordinary || kind >= shapeKind {
		return ""
	}
	return plainName(kind)
}
