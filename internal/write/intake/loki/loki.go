// Package loki decodes Loki's push requests, as protobuf and as JSON.
//
// Labels and structured metadata become fields. So do the members of a line
// that is itself a JSON object, as most application loggers send.
package loki

import (
	"errors"
	"math"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
	"github.com/shardlight/shardlight/internal/write/intake/stamp"
)

// The protobuf messages, by field number:
//
//	request:   1 streams
//	stream:    1 labels, 2 entries
//	entry:     1 timestamp, 2 line, 3 metadata
//	timestamp: 1 seconds, 2 nanoseconds
//	metadata:  1 name, 2 value
const (
	first  = 1*scan.Field + scan.Sized
	second = 2*scan.Field + scan.Sized
	third  = 3*scan.Field + scan.Sized
)

// DecodeProto adds the entries of a request that has been decompressed.
func DecodeProto(b *normal.Builder, body string) error {
	var failed bool
	var labels normal.Shared
	for request := scan.NewProto(body, &failed); request.Next(); {
		if request.Tag != first {
			continue
		}
		for stream := scan.NewProto(request.Data, &failed); stream.Next(); {
			if stream.Tag == first {
				addLabels(b, stream.Data)
			}
		}
		b.Take(&labels)
		for stream := scan.NewProto(request.Data, &failed); stream.Next() && !failed && !b.Stopped(); {
			if stream.Tag == second {
				addProtoEntry(b, &labels, stream.Data, &failed)
			}
		}
	}
	if failed {
		return scan.ErrProto
	}
	return nil
}

func addProtoEntry(b *normal.Builder, labels *normal.Shared, data string, failed *bool) {
	b.AddAll(labels)
	var text string
	for entry := scan.NewProto(data, failed); entry.Next(); {
		switch entry.Tag {
		case first:
			setProtoTime(b, entry.Data, failed)
		case second:
			text = entry.Data
		case third:
			b.Add(metadata(entry.Data, failed))
		}
	}
	b.EndPushed(text, labels)
}

// metadata reads a name and a value. Nearly always each length takes one byte.
func metadata(data string, failed *bool) (name, value string) {
	if len(data) >= 4 && len(data) <= 0x7f && data[0] == byte(first) && int(data[1])+4 <= len(data) {
		rest := data[2+data[1]:]
		if rest[0] == byte(second) && int(rest[1]) == len(rest)-2 {
			return data[2 : 2+data[1]], rest[2:]
		}
	}
	for pair := scan.NewProto(data, failed); pair.Next(); {
		switch pair.Tag {
		case first:
			name = pair.Data
		case second:
			value = pair.Data
		}
	}
	return name, value
}

func setProtoTime(b *normal.Builder, data string, failed *bool) {
	var seconds, nanos int64
	for t := scan.NewProto(data, failed); t.Next(); {
		switch t.Tag {
		case 1*scan.Field + scan.Varint:
			seconds = int64(t.Number)
		case 2*scan.Field + scan.Varint:
			nanos = int64(int32(t.Number))
		}
	}
	if seconds > 0 && seconds < math.MaxInt64/1_000_000_000-3 {
		b.SetTime(seconds*1e9 + nanos)
	} else if seconds != 0 {
		b.Add(normal.TimeOriginal, strconv.FormatInt(seconds, 10))
	}
}

// addLabels reads {a="b", c="d"}. What it cannot read is kept in one field.
func addLabels(b *normal.Builder, text string) {
	rest := strings.TrimPrefix(strings.TrimSpace(text), "{")
	for {
		rest = strings.TrimLeft(rest, ", ")
		if rest == "" || rest == "}" {
			return
		}
		name, after, _ := strings.Cut(rest, "=")
		after = strings.TrimLeft(after, " ")
		quoted, err := strconv.QuotedPrefix(after)
		if err != nil {
			b.Add("labels", rest)
			return
		}
		value, _ := strconv.Unquote(quoted) // QuotedPrefix has checked it
		b.Add(strings.Trim(name, `" `), value)
		rest = after[len(quoted):]
	}
}

// DecodeJSON adds the entries of
//
//	{"streams":[{"stream":{"a":"b"},"values":[["<nanoseconds>","line",{"k":"v"}]]}]}
func DecodeJSON(b *normal.Builder, body string) error {
	j := scan.NewJSON(strings.TrimPrefix(body, normal.ByteOrderMark), &b.Arena)
	var labels normal.Shared
	found := false
	for ok := j.Enter('{'); ok; ok = j.More('}') {
		if j.Key() != "streams" {
			j.Raw()
			continue
		}
		found = true
		for ok := j.Enter('['); ok; ok = j.More(']') {
			addJSONStream(b, &j, &labels)
		}
	}
	if j.Done() && !found {
		return errors.New(`the request has no "streams"`)
	}
	return j.Err()
}

func addJSONStream(b *normal.Builder, j *scan.JSON, labels *normal.Shared) {
	labels.Clear()
	labelled, added, skippedItems := false, false, false
	var early string // values that came before their labels
	for ok := j.Enter('{'); ok; ok = j.More('}') {
		switch key := j.Key(); {
		case (key == "stream" || key == "labels") && added: // labels that would go unsaved
			j.Fail()
		case key == "stream", key == "labels":
			if key == "labels" || labelled {
				b.Regroup() // the base rules keep only the last "stream"
			}
			b.AddAll(labels)
			if key == "labels" && j.Peek() == '"' { // as in protobuf
				addLabels(b, j.Text())
			} else {
				addJSONPairs(b, j)
			}
			b.Take(labels)
			labelled = labelled || key == "stream"
		case key == "values" && labelled:
			addJSONValues(b, j, labels)
			added = true
		case key == "values" && early == "":
			early = j.Raw()
		case key == "values", key == "entries": // lines that would go unsaved
			j.Fail()
		default:
			skippedItems = j.SkipsContent() || skippedItems
		}
	}
	if skippedItems && !added && early == "" { // They may be the lines, under a mistaken name.
		j.Fail()
	}
	if early != "" {
		values := scan.NewJSON(early, &b.Arena)
		addJSONValues(b, &values, labels)
		if !values.Done() {
			j.Fail()
		}
	}
}

func addJSONValues(b *normal.Builder, j *scan.JSON, labels *normal.Shared) {
	for ok := j.Enter('['); ok; ok = j.More(']') {
		if b.Stopped() {
			j.Fail()
		}
		b.AddAll(labels)
		if j.Peek() != '[' {
			b.EndPushed(j.Text(), labels)
			continue
		}
		var text string
		for i, ok := 0, j.Enter('['); ok; i, ok = i+1, j.More(']') {
			switch i {
			case 0:
				setJSONTime(b, j.Text())
			case 1:
				text = j.Text()
			default:
				addJSONPairs(b, j)
			}
		}
		b.EndPushed(text, labels)
	}
}

func setJSONTime(b *normal.Builder, text string) {
	if nanos, ok := plainNanos(text); ok {
		b.SetTime(nanos)
		return
	}
	if t, ok := (stamp.Context{Zone: b.Clock().Zone}).ParseBase(text); ok {
		b.SetTime(t.Nanos)
	} else if text != "" {
		b.Add(normal.TimeOriginal, text)
	}
}

// plainNanos is a short cut for the 19 digits that nearly every sender writes.
func plainNanos(text string) (nanos int64, ok bool) {
	if len(text) != 19 || text[0] < '1' || text[0] > '8' {
		return 0, false
	}
	for _, c := range []byte(text) {
		if c-'0' >= 10 {
			return 0, false
		}
		nanos = nanos*10 + int64(c-'0')
	}
	return nanos, true
}

func addJSONPairs(b *normal.Builder, j *scan.JSON) {
	if c := j.Peek(); c != '{' && c != 'n' {
		b.Add("labels", j.Text())
		return
	}
	for ok := j.Enter('{'); ok; ok = j.More('}') {
		if name, value, plain := j.PlainMember(); plain {
			b.Add(name, value)
			continue
		}
		if name := j.Key(); j.Peek() == 'n' {
			j.Raw()
		} else {
			b.Add(name, j.Text())
		}
	}
}
