package rules

import (
	"iter"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

// value is a field's value, or one of several that ingest has put in one field:
// those of an array, of a repeated name, or of a line that is past the limits.
type value struct {
	name, text string
	// field is the index of the field, which has the text as spelled, from start on.
	field, start int
	spelled      string
}

// inField returns where some joined spans of the text lie in the field.
func (v *value) inField(spans []span) (placed []span) {
	if len(spans) > 0 && v.text != v.spelled {
		if decoded := (&view{text: v.spelled}).decoded(escapeAt); decoded.text == v.text {
			spans = decoded.toText(slices.Clone(spans))
		} else { // It has a broken escape.
			spans = []span{{End: len(v.spelled)}}
		}
	}
	for _, s := range spans {
		placed = append(placed, span{Start: v.start + s.Start, End: v.start + s.End})
	}
	return placed
}

func holdsValues(f line.Field) bool {
	return f.Value != "" && (f.Value[0] == '[' || f.Value[0] == '{' || f.Name == unpack.ExtraFields) && !pushed.IsHidden(f.Name)
}

// valuesOf leaves out empty values, and the hidden fields that only repeat the others. An array may have millions.
func valuesOf(r *line.Record) iter.Seq[value] {
	return func(yield func(value) bool) { eachValue(r, yield) }
}

func eachValue(r *line.Record, yield func(value) bool) {
	more := true
	for i, f := range r.Fields {
		add := func(name, text string, start, end int) {
			more = more && (text == "" || yield(value{name, text, i, start, f.Value[start:end]}))
		}
		if f.Name != pushed.SkeletonField && f.Name != pushed.TextField && f.Name != pushed.LabelsField {
			add(f.Name, f.Value, 0, len(f.Value))
		}
		if f.Name == unpack.ExtraFields {
			eachExtra(f.Value, add)
		} else if holdsValues(f) {
			eachScalar(f, add)
		}
	}
}

// eachExtra visits the values in the text of unpack.ExtraFields, and those inside them.
func eachExtra(extra string, visit func(name, text string, start, end int)) {
	for f, start := range unpack.Extras(extra) {
		visit(f.Name, f.Value, start, start+len(f.Value))
		if holdsValues(f) && f.Name != unpack.ExtraFields {
			eachScalar(f, func(name, text string, from, to int) { visit(name, text, start+from, start+to) })
		}
	}
}

// coverExtraLines is for the values of several lines in unpack.ExtraFields, whose text cannot show where they end.
func (c *cover) coverExtraLines(m *mask, fields []line.Field, unlisted *line.Unlisted) {
	if unlisted == nil {
		return
	}
	at := slices.IndexFunc(fields, func(f line.Field) bool { return f.Name == unpack.ExtraFields })
	for f := range unlisted.Fields() {
		if at < 0 || !strings.Contains(f.Value, "\n") {
			continue
		}
		spans := m.spansAsPair(&value{name: f.Name, text: f.Value})
		if spans == nil {
			continue
		}
		extra, start := fields[at].Value, -1
		c.steps -= len(extra)
		if c.steps >= 0 {
			start = strings.Index(extra, f.Name+"="+f.Value+"\n")
		}
		if start < 0 && (c.steps < 0 || strings.Contains(extra, f.Name+"=")) { // An earlier mask has changed it, or there are too many.
			c.fields[at] = []span{{End: len(extra)}}
			return
		} else if start >= 0 {
			c.add(&value{field: at, start: start + len(f.Name) + 1}, spans)
		}
	}
}

// eachScalar visits the strings and numbers of a field that is JSON, at any depth, each with the last key before it.
func eachScalar(f line.Field, visit func(name, text string, start, end int)) {
	var arena scan.Arena
	name := f.Name
	var end int
	for start := 0; start < len(f.Value); start = end {
		text := endsToken.firstToken(f.Value[start:])
		end = start + len(text)
		if text == `"` {
			j := scan.NewJSON(f.Value[start:], &arena)
			text = j.String()
			rest, sound := j.Rest()
			if !sound {
				return
			}
			end = len(f.Value) - len(rest)
			if strings.HasPrefix(strings.TrimLeft(rest, blanks), ":") {
				name = text
			} else {
				visit(name, text, start+1, end-1)
			}
		} else if !endsToken[text[0]] {
			visit(name, text, start, end)
		}
	}
}

const blanks = " \t\r\n"

// endsToken holds the bytes that stand beside a value, in the layouts that ingest reads.
var endsToken = setOf(tokenEnds)

const tokenEnds = blanks + `"'=:,;|()[]{}<>\`

// endsWord adds those that stand beside a value in a sentence or a URL.
var endsWord = setOf(tokenEnds + "./?&!#@`")

type byteSet [256]bool

func setOf(members string) *byteSet {
	set := new(byteSet)
	for _, c := range []byte(members) {
		set[c] = true
	}
	return set
}

// firstToken returns what comes before a text's first byte of the set, or else that byte.
func (ends *byteSet) firstToken(text string) string {
	n := 0
	for n < len(text) && !ends[text[n]] {
		n++
	}
	return text[:max(n, 1)]
}
