package otlp

import (
	"encoding/base64"
	"encoding/hex"
	"math"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// Field tags, from opentelemetry-proto's logs.proto and common.proto.
const (
	// The first two fields of every container, and a map's keys and values.
	first  = 1*scan.Field + scan.Sized
	second = 2*scan.Field + scan.Sized

	// libraryLogs is where OTLP 0.15 to 0.18 may put a resource's scopes, in place of second.
	libraryLogs = 1000*scan.Field + scan.Sized

	scopeAttributes = 3*scan.Field + scan.Sized

	recordTime         = 1*scan.Field + scan.Fixed64
	recordSeverity     = 2*scan.Field + scan.Varint
	recordSeverityText = 3*scan.Field + scan.Sized
	recordBody         = 5*scan.Field + scan.Sized
	recordAttributes   = 6*scan.Field + scan.Sized
	recordTraceID      = 9*scan.Field + scan.Sized
	recordSpanID       = 10*scan.Field + scan.Sized
	recordObserved     = 11*scan.Field + scan.Fixed64
	recordEventName    = 12*scan.Field + scan.Sized

	stringValue = 1*scan.Field + scan.Sized
	boolValue   = 2*scan.Field + scan.Varint
	intValue    = 3*scan.Field + scan.Varint
	doubleValue = 4*scan.Field + scan.Fixed64
	arrayValue  = 5*scan.Field + scan.Sized
	mapValue    = 6*scan.Field + scan.Sized
	bytesValue  = 7*scan.Field + scan.Sized
)

type protoDecoder struct {
	b      *normal.Builder
	failed bool
	origin
}

// DecodeProto adds the records of an ExportLogsServiceRequest.
func DecodeProto(b *normal.Builder, body string) error {
	d := protoDecoder{b: b}
	d.each(body, first, d.resourceLogs)
	if d.failed {
		return scan.ErrProto
	}
	return nil
}

// each calls f with every field of a message that has the tag.
func (d *protoDecoder) each(message string, tag scan.Tag, f func(string)) {
	for p := scan.NewProto(message, &d.failed); p.Next() && !d.failed && !d.b.Stopped(); {
		if p.Tag == tag {
			f(p.Data)
		}
	}
}

// Protobuf allows fields in any order, so a container is walked twice.
func (d *protoDecoder) resourceLogs(message string) {
	d.each(message, first, func(resource string) { d.addMap(resource, "", 1) })
	d.b.Take(&d.resource)
	found := false
	d.each(message, second, func(scope string) {
		found = true
		d.scopeLogs(scope)
	})
	if !found { // a sender that fills both puts the same records in each
		d.each(message, libraryLogs, func(scope string) {
			d.b.Regroup() // the base rules skip these
			d.scopeLogs(scope)
		})
	}
}

func (d *protoDecoder) scopeLogs(message string) {
	d.each(message, first, func(scope string) {
		d.each(scope, first, func(name string) { d.b.AddIfSet("scope.name", name) })
		d.each(scope, second, func(version string) { d.b.AddIfSet("scope.version", version) })
		d.each(scope, scopeAttributes, func(pair string) { d.addPair(pair, "", 1) })
	})
	d.b.Take(&d.scope)
	d.each(message, second, d.record)
}

func (d *protoDecoder) record(message string) {
	var r record
	for p := scan.NewProto(message, &d.failed); p.Next(); {
		switch p.Tag {
		case recordTime:
			r.time = p.Number
		case recordObserved:
			r.observed = p.Number
		case recordSeverity:
			r.SeverityNumber = p.Number
		case recordSeverityText:
			r.SeverityText = p.Data
		case recordEventName:
			r.EventName = p.Data
		case recordTraceID:
			r.TraceID = d.hexID(p.Data)
		case recordSpanID:
			r.SpanID = d.hexID(p.Data)
		case recordAttributes:
			d.addPair(p.Data, "", 1)
		case recordBody:
			if v := d.value(p.Data); v.tag == mapValue {
				d.addMap(v.data, "", 1)
			} else if v.tag == bytesValue {
				d.b.SetMessageBytes(d.text(v))
			} else if v.tag != 0 {
				d.b.SetMessage(d.text(v))
			}
		}
	}
	r.end(d.b, &d.origin)
}

func (d *protoDecoder) hexID(id string) string {
	if strings.TrimLeft(id, "\x00") == "" {
		return "" // all zeros means that there is none
	}
	return d.b.Arena.Keep(hex.AppendEncode(d.b.Arena.Room(2*len(id)), scan.Bytes(id)))
}

// value is an AnyValue. Its tag is 0 if it is empty.
type value struct {
	tag    scan.Tag
	number uint64
	data   string
}

func (d *protoDecoder) value(message string) (v value) {
	for p := scan.NewProto(message, &d.failed); p.Next(); {
		switch p.Tag {
		case stringValue, boolValue, intValue, doubleValue, arrayValue, mapValue, bytesValue:
			v = value{p.Tag, p.Number, p.Data}
		}
	}
	return v
}

func (d *protoDecoder) pair(message string) (key string, v value) {
	for p := scan.NewProto(message, &d.failed); p.Next(); {
		switch p.Tag {
		case first:
			key = p.Data
		case second:
			v = d.value(p.Data)
		}
	}
	return key, v
}

// shortPair reads a key and a string, if every length takes one byte, as in
// nearly every attribute:
//
//	first LENGTH key second LENGTH stringValue LENGTH text
func shortPair(message string) (key, text string, ok bool) {
	if len(message) < 6 || len(message) > 0x7f || message[0] != byte(first) || int(message[1])+6 > len(message) {
		return "", "", false
	}
	key, rest := message[2:2+message[1]], message[2+message[1]:]
	ok = rest[0] == byte(second) && int(rest[1]) == len(rest)-2 && rest[2] == byte(stringValue) && int(rest[3]) == len(rest)-4
	return key, rest[4:], ok
}

func (d *protoDecoder) addMap(message, prefix string, depth int) {
	d.each(message, first, func(pair string) { d.addPair(pair, prefix, depth) })
}

func (d *protoDecoder) addPair(message, prefix string, depth int) {
	if key, text, ok := shortPair(message); ok {
		d.b.Add(join(d.b, prefix, key), text)
		return
	}
	key, v := d.pair(message)
	switch name := join(d.b, prefix, key); {
	case v.tag == stringValue:
		d.b.Add(name, v.data)
	case v.tag == mapValue && v.data != "" && flattens(name, depth):
		d.addMap(v.data, name, depth+1)
	case v.tag == bytesValue:
		d.b.AddBytes(name, d.text(v))
	case v.tag == arrayValue:
		d.b.Add(name, d.b.NoteArray(d.text(v)))
	case v.tag != 0:
		d.b.Add(name, d.text(v))
	}
}

func (d *protoDecoder) text(v value) string {
	arena := &d.b.Arena
	switch v.tag {
	case stringValue:
		return v.data
	case bytesValue:
		return arena.Keep(base64.StdEncoding.AppendEncode(arena.Room(2*len(v.data)), scan.Bytes(v.data)))
	}
	return arena.Keep(d.appendJSON(arena.Room(32), v, 1))
}

// maxTextDepth is where a value's JSON text stops following its nesting, and
// quotes the rest as it came.
const maxTextDepth = 100

func (d *protoDecoder) appendJSON(dst []byte, v value, depth int) []byte {
	switch {
	case v.tag == 0:
		return append(dst, "null"...)
	case v.tag == boolValue:
		return strconv.AppendBool(dst, v.number != 0)
	case v.tag == intValue:
		return strconv.AppendInt(dst, int64(v.number), 10)
	case v.tag == doubleValue:
		f, format := math.Float64frombits(v.number), byte('f')
		if size := math.Abs(f); size >= 1e21 || size != 0 && size < 1e-6 {
			format = 'e'
		}
		return strconv.AppendFloat(dst, f, format, -1, 64)
	case v.tag == bytesValue:
		return append(base64.StdEncoding.AppendEncode(append(dst, '"'), scan.Bytes(v.data)), '"')
	case v.tag == stringValue || depth > maxTextDepth:
		return scan.AppendQuoted(dst, v.data)
	}
	brackets := "[]"
	if v.tag == mapValue {
		brackets = "{}"
	}
	dst = append(dst, brackets[0])
	start := len(dst)
	for p := scan.NewProto(v.data, &d.failed); p.Next(); {
		if p.Tag != first {
			continue
		}
		if len(dst) > start {
			dst = append(dst, ',')
		}
		if v.tag == arrayValue {
			dst = d.appendJSON(dst, d.value(p.Data), depth+1)
			continue
		}
		key, member := d.pair(p.Data)
		dst = d.appendJSON(append(scan.AppendQuoted(dst, key), ':'), member, depth+1)
	}
	return append(dst, brackets[1])
}
