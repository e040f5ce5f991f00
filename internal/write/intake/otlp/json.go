package otlp

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

type jsonDecoder struct {
	b *normal.Builder
	j scan.JSON
	origin
}

// DecodeJSON adds the records of an ExportLogsServiceRequest in JSON. Members
// may come in any order, and under their protobuf names as well.
func DecodeJSON(b *normal.Builder, body string) error {
	d := jsonDecoder{b: b, j: scan.NewJSON(strings.TrimPrefix(body, normal.ByteOrderMark), &b.Arena)}
	members, found := 0, false
	for ok := d.j.Enter('{'); ok; ok = d.j.More('}') {
		members++
		if key := d.j.Key(); key != "resourceLogs" && key != "resource_logs" {
			d.j.Raw()
			continue
		}
		found = true
		d.each(d.resourceLogs)
	}
	if d.j.Done() && members > 0 && !found {
		return errors.New(`the request has no "resourceLogs"`)
	}
	return d.j.Err()
}

// each calls f at every element of an array.
func (d *jsonDecoder) each(f func()) {
	for ok := d.j.Enter('['); ok; ok = d.j.More(']') {
		f()
		if d.b.Stopped() {
			d.j.Fail()
		}
	}
}

// reread calls f to read a value that was skipped earlier.
func (d *jsonDecoder) reread(raw string, f func()) {
	outer := d.j
	d.j = scan.NewJSON(raw, &d.b.Arena)
	f()
	if !d.j.Done() {
		outer.Fail()
	}
	d.j = outer
}

// A list has two present names, in JSON's spelling and in protobuf's. Those after them are from before OTLP 0.15.
const presentNames = 2

var (
	resourceKeys   = []string{"resource"}
	scopeListKeys  = []string{"scopeLogs", "scope_logs", "instrumentationLibraryLogs", "instrumentation_library_logs"}
	scopeKeys      = []string{"scope", "instrumentationLibrary", "instrumentation_library"}
	recordListKeys = []string{"logRecords", "log_records", "logs"}
)

// container reads an object with a head and a list of items that depend on it.
func (d *jsonDecoder) container(headKeys []string, head func(), listKeys []string, item func()) {
	headed, listed, skippedRecords := false, false, false
	var early, old []string
	for ok := d.j.Enter('{'); ok; ok = d.j.More('}') {
		key := d.j.Key()
		list := slices.Index(listKeys, key)
		listed = listed || list >= 0 && list < presentNames
		switch {
		case slices.Contains(headKeys, key):
			head()
			headed = true
		case list < 0:
			skippedRecords = hasRecords(&d.j, key) || skippedRecords
		case list >= presentNames:
			old = append(old, d.j.Raw())
		case headed:
			d.each(item)
		default:
			early = append(early, d.j.Raw())
		}
	}
	if !listed && len(old) == 0 && skippedRecords {
		d.j.Fail()
	}
	if !listed && len(old) > 0 { // a sender that fills both puts the same records in each
		d.b.Regroup() // the base rules skip these
		early = old
	}
	for _, list := range early {
		d.reread(list, func() { d.each(item) })
	}
}

func (d *jsonDecoder) resourceLogs() {
	d.resource.Clear()
	d.container(resourceKeys, func() {
		d.addList("attributes", "", 1)
		d.b.Take(&d.resource)
	}, scopeListKeys, d.scopeLogs)
}

func (d *jsonDecoder) scopeLogs() {
	d.scope.Clear()
	d.container(scopeKeys, func() {
		for ok := d.j.Enter('{'); ok; ok = d.j.More('}') {
			switch d.j.Key() {
			case "name":
				d.b.AddIfSet("scope.name", d.j.Text())
			case "version":
				d.b.AddIfSet("scope.version", d.j.Text())
			case "attributes":
				d.addPairs("", 1)
			default:
				d.j.Raw()
			}
		}
		d.b.Take(&d.scope)
	}, recordListKeys, d.record)
}

func (d *jsonDecoder) record() {
	var r record
	for ok := d.j.Enter('{'); ok; ok = d.j.More('}') {
		switch d.j.Key() {
		case "timeUnixNano", "time_unix_nano":
			r.time = d.nanos()
		case "observedTimeUnixNano", "observed_time_unix_nano":
			r.observed = d.nanos()
		case "severityNumber", "severity_number":
			r.SeverityNumber = normal.SeverityNumber(d.j.Text())
		case "severityText", "severity_text":
			r.SeverityText = d.j.Text()
		case "eventName", "event_name":
			r.EventName = d.j.Text()
		case "traceId", "trace_id":
			r.TraceID = hexID(d.j.Text())
		case "spanId", "span_id":
			r.SpanID = hexID(d.j.Text())
		case "attributes":
			d.addPairs("", 1)
		case "body":
			switch text, form := d.value("", 0); form {
			case plain:
				d.b.SetMessage(text)
			case encoded:
				d.b.SetMessageBytes(text)
			}
		default:
			d.j.Raw()
		}
	}
	r.end(d.b, &d.origin)
}

func (d *jsonDecoder) nanos() uint64 {
	text := d.j.Text()
	nanos, err := strconv.ParseUint(text, 10, 64)
	if err == nil || text == "" {
		return nanos
	}
	if t, ok := d.b.Clock().ParseBase(text); ok && !t.NoYear && t.Nanos > 0 { // such as 1.7e18
		return uint64(t.Nanos)
	}
	d.b.Add(normal.TimeOriginal, text)
	return 0
}

// hexID spells an ID as the protobuf decoder does.
func hexID(text string) string {
	if strings.TrimLeft(text, "0") == "" {
		return ""
	}
	if len(text) != 16 && len(text) != 32 {
		return text
	}
	return strings.ToLower(text)
}

// addList reads an object, and adds the pairs that it has under key.
func (d *jsonDecoder) addList(key, prefix string, depth int) (pairs int) {
	for ok := d.j.Enter('{'); ok; ok = d.j.More('}') {
		if d.j.Key() == key {
			pairs += d.addPairs(prefix, depth)
		} else {
			d.j.Raw()
		}
	}
	return pairs
}

// addPairs reads an array of {"key":…,"value":…}.
func (d *jsonDecoder) addPairs(prefix string, depth int) (pairs int) {
	for ok := d.j.Enter('['); ok; ok = d.j.More(']') {
		pairs++
		if key, text, ok := d.plainPair(); ok {
			d.b.Add(join(d.b, prefix, key), text)
			continue
		}
		var name, early string
		named := false
		add := func() {
			switch text, form := d.value(name, depth); form {
			case plain:
				d.b.Add(name, text)
			case encoded:
				d.b.AddBytes(name, text)
			}
		}
		for ok := d.j.Enter('{'); ok; ok = d.j.More('}') {
			switch key := d.j.Key(); {
			case key == "key":
				name, named = join(d.b, prefix, d.j.Text()), true
			case key != "value":
				d.j.Raw()
			case named:
				add()
			default:
				early = d.j.Raw()
			}
		}
		if early != "" {
			d.reread(early, add)
		}
	}
	return pairs
}

// plainPair reads a pair whose value is a string, if it is written with no
// space and no escape, as nearly every attribute is.
func (d *jsonDecoder) plainPair() (key, text string, ok bool) {
	rest, _ := d.j.Rest()
	after, ok := strings.CutPrefix(rest, `{"key":"`)
	if ok {
		key, after = scan.CutPlain(after)
		after, ok = strings.CutPrefix(after, `","value":{"stringValue":"`)
	}
	if ok {
		text, after = scan.CutPlain(after)
		after, ok = strings.CutPrefix(after, `"}}`)
	}
	if ok {
		d.j.Skip(len(rest) - len(after))
	}
	return key, text, ok
}

// The forms that a value's text can have.
const (
	absent = iota
	plain
	encoded // bytes, in base64
)

// value reads an AnyValue as text. A map is added as fields under name
// instead, and then, as for an empty value, there is no text.
func (d *jsonDecoder) value(name string, depth int) (text string, form int) {
	if c := d.j.Peek(); c == 'n' {
		return d.j.Text(), absent
	} else if c != '{' {
		return d.j.Text(), plain
	}
	for ok := d.j.Enter('{'); ok; ok = d.j.More('}') {
		switch kind := d.j.Key(); {
		case isMap(kind) && flattens(name, depth):
			if d.addList("values", name, depth+1) == 0 && depth > 0 {
				text, form = "{}", plain
			}
		case isMap(kind), isArray(kind):
			text, form = d.b.NoteArray(string(d.appendValues(nil, isMap(kind), 1))), plain
		case d.j.Peek() == 'n':
			d.j.Raw()
		case kind == "bytesValue", kind == "bytes_value":
			text, form = d.j.Text(), encoded
		default:
			text, form = d.j.Text(), plain
		}
	}
	return text, form
}

func isMap(kind string) bool   { return kind == "kvlistValue" || kind == "kvlist_value" }
func isArray(kind string) bool { return kind == "arrayValue" || kind == "array_value" }

// appendValues rewrites an array's or a map's {"values":[…]} as plain JSON.
func (d *jsonDecoder) appendValues(dst []byte, pairs bool, depth int) []byte {
	if depth > maxTextDepth {
		return append(dst, d.j.Raw()...)
	}
	brackets := "[]"
	if pairs {
		brackets = "{}"
	}
	dst = append(dst, brackets[0])
	start := len(dst)
	for ok := d.j.Enter('{'); ok; ok = d.j.More('}') {
		if d.j.Key() != "values" {
			d.j.Raw()
			continue
		}
		for ok := d.j.Enter('['); ok; ok = d.j.More(']') {
			if len(dst) > start {
				dst = append(dst, ',')
			}
			if pairs {
				dst = d.appendPair(dst, depth)
			} else {
				dst = d.appendValue(dst, depth)
			}
		}
	}
	return append(dst, brackets[1])
}

func (d *jsonDecoder) appendPair(dst []byte, depth int) []byte {
	key, value := "", []byte("null")
	for ok := d.j.Enter('{'); ok; ok = d.j.More('}') {
		switch d.j.Key() {
		case "key":
			key = d.j.Text()
		case "value":
			value = d.appendValue(nil, depth)
		default:
			d.j.Raw()
		}
	}
	return append(append(scan.AppendQuoted(dst, key), ':'), value...)
}

func (d *jsonDecoder) appendValue(dst []byte, depth int) []byte {
	if d.j.Peek() != '{' {
		return append(dst, d.j.Raw()...)
	}
	start := len(dst)
	for ok := d.j.Enter('{'); ok; ok = d.j.More('}') {
		switch kind := d.j.Key(); {
		case isMap(kind), isArray(kind):
			dst = d.appendValues(dst[:start], isMap(kind), depth+1)
		case kind == "intValue", kind == "int_value":
			dst = append(dst[:start], d.j.Text()...)
		default:
			dst = append(dst[:start], d.j.Raw()...)
		}
	}
	if len(dst) == start {
		return append(dst, "null"...)
	}
	return dst
}
