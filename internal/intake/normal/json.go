package normal

import (
	"iter"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/intake/scan"
	"github.com/shardlight/shardlight/internal/line"
)

// ByteOrderMark is what some editors and shells put at the start of a file.
const ByteOrderMark = "\ufeff"

// Lines yields the lines of text that are not blank, without their line ends.
// Any of them may start with a byte-order mark, since files get concatenated.
func Lines(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for text != "" {
			var next string
			next, text, _ = strings.Cut(text, "\n")
			if next = TrimLine(next); !Blank(next) && !yield(next) {
				return
			}
		}
	}
}

// TrimLine removes a line's byte-order mark and its carriage return.
func TrimLine(text string) string {
	return strings.TrimPrefix(strings.TrimSuffix(text, "\r"), ByteOrderMark)
}

// Blank reports whether text is only white space.
func Blank(text string) bool {
	for _, c := range []byte(text) {
		if c != ' ' && c != '\t' && c != '\r' {
			return false
		}
	}
	return true
}

// JSONLines decodes a body of one JSON object a line.
func (b *Builder) JSONLines(body string) {
	for text := range Lines(body) {
		if !b.AddJSON(text) {
			b.SetMessage(text)
		}
		if b.End(); b.Stopped() {
			return
		}
	}
}

// AddJSON adds the members of a JSON object as fields, nested objects under
// dotted names. If it returns false, the caller should keep text as the
// message. It has then added nothing, or, for an object that is sound but past
// the limits, only the time, level and host.
func (b *Builder) AddJSON(text string) bool {
	j := scan.NewJSON(text, &b.Arena)
	if j.Peek() != '{' {
		return false
	}
	start := len(b.fields)
	within := b.flatten(&j, "", 1)
	if !j.Done() {
		b.fields = b.fields[:start]
		return false
	}
	if !within {
		kept := slices.DeleteFunc(b.fields[start:], func(f line.Field) bool {
			kind := roleOf(f.Name).kind
			return kind == ordinary || kind == messageKind
		})
		b.fields = b.fields[:start+len(kept)]
	}
	return within
}

// AddBrokenJSON adds the members that come before an object's first fault.
func (b *Builder) AddBrokenJSON(text string) {
	j := scan.NewJSON(text, &b.Arena)
	b.flatten(&j, "", 1)
}

// flatten reads one object, and reports whether it was within the limits.
func (b *Builder) flatten(j *scan.JSON, prefix string, depth int) (within bool) {
	within = true
	if !j.Enter('{') {
		if depth > 1 {
			return b.addMember(prefix, "{}")
		}
		return true
	}
	for ok := true; ok; ok = j.More('}') {
		if depth == 1 {
			if name, value, plain := j.PlainMember(); plain {
				within = b.addMember(name, value) && within
				continue
			}
		}
		name := j.Key()
		if depth > 1 {
			if !within {
				j.Raw() // spares composing names that would be thrown away
				continue
			}
			name = b.Arena.Dotted(prefix, name)
		}
		switch c := j.Peek(); {
		case c == '"':
			within = b.addMember(name, j.String()) && within
		case c == 'n':
			j.Raw()
		case c != '{':
			within = b.addMember(name, j.Raw()) && within
		case within && depth < MaxDepth && len(name) < MaxNameBytes:
			within = b.flatten(j, name, depth+1)
		default:
			j.Raw()
			within = false
		}
	}
	return within
}

func (b *Builder) addMember(name, value string) (within bool) {
	count := len(b.fields) - b.open
	within = count < MaxFields && len(name) <= MaxNameBytes
	if within || count < MaxFields+kinds && roleOf(name).kind != ordinary {
		b.fields = append(b.fields, line.Field{Name: name, Value: value})
	}
	return within
}
