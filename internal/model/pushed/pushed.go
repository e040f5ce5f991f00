// Package pushed keeps the text of a line that came by Loki's protocol, which ingest may have taken apart.
// Most of that text is in the line's message and fields. The rest goes in hidden fields, which only LogQL reads.
//
//	text      {"ts":"2027-01-05T10:00:00Z","msg":"paid","order":{"id":77}}
//	skeleton  {"ts":"<TimeField>","msg":"<message>","order":{"id":<order.id>}}
//
// docs/formats/segment.md specifies them, and journal/queries/pushed-text.md has the other options.
package pushed

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
)

// The hidden fields.
const (
	// SkeletonField is the text with a slot for each value. It is empty if the message is all of the text.
	SkeletonField = "\x00skeleton"
	// TimeField is the member that became the line's time, as it was written.
	TimeField = "\x00time"
	// TextField is the whole text, where no skeleton gives that exactly.
	TextField = "\x00text"
	// ViaField is the alias or the roles by which a batch came to its dataset. Only earlier releases wrote it.
	ViaField = "\x00via"
)

// FixedNames lists every hidden field but those of single labels.
var FixedNames = []string{SkeletonField, TimeField, TextField, ViaField, LabelsField}

// A slot is a field's name, or messageSlot, between these bytes.
const slotStart, slotEnd, messageSlot = "\x01", "\x02", "message"

// IsHidden reports whether a field is one of this package's.
func IsHidden(name string) bool {
	return name != "" && name[0] == 0 && (slices.Contains(FixedNames, name) || strings.HasPrefix(name, labelPrefix))
}

// CheckName refuses a hidden field's name in a question.
func CheckName(name string) error {
	if IsHidden(name) {
		return fmt.Errorf("the name %q is reserved", name)
	}
	return nil
}

func isHiddenField(f line.Field) bool { return IsHidden(f.Name) }

// HasHidden reports whether any of the fields is hidden.
func HasHidden(fields []line.Field) bool { return slices.ContainsFunc(fields, isHiddenField) }

// WithoutHidden removes the hidden fields, in place.
func WithoutHidden(fields []line.Field) []line.Field { return slices.DeleteFunc(fields, isHiddenField) }

// Text returns a line as it was pushed. If that is not known, it returns the message. The text may lie in scratch, which grows as needed.
func Text(r *line.Record, scratch *[]byte) (text string, known bool) {
	if text, ok := r.Field(TextField); ok {
		return text, true
	}
	skeleton, known := r.Field(SkeletonField)
	if skeleton == "" {
		return r.Message, known
	}
	*scratch = fill((*scratch)[:0], skeleton, r)
	return scan.String(*scratch), true
}

// fill appends a skeleton with r's values in its slots. It stops at a size that only a forged skeleton reaches.
func fill(text []byte, skeleton string, r *line.Record) []byte {
	for slots := 0; slots <= maxSlots && len(text) <= 2*line.MaxLineBytes; slots++ {
		before, rest, isSlot := strings.Cut(skeleton, slotStart)
		text = append(text, before...)
		if !isSlot {
			break
		}
		name, after, _ := strings.Cut(rest, slotEnd)
		skeleton = after
		value := r.Message
		if name != messageSlot {
			value, _ = r.Field(name)
		}
		switch {
		case strings.HasSuffix(before, `"`):
			text = appendEscaped(text, value)
		case isJSON(value):
			text = append(text, value...)
		default: // A mask has replaced a number.
			text = append(appendEscaped(append(text, '"'), value), '"')
		}
	}
	return text
}

// Surroundings returns a field's slot in r's skeleton with all up to the next slot on each side, and the text that this gives. Both are empty if it has no slot.
func Surroundings(r *line.Record, field string) (part, text string) {
	skeleton, _ := r.Field(SkeletonField)
	before, after, ok := strings.Cut(skeleton, Slot(field))
	if !ok {
		return "", ""
	}
	after, _, _ = strings.Cut(after, slotStart)
	part = before[strings.LastIndex(before, slotEnd)+1:] + Slot(field) + after
	return part, string(fill(nil, part, r))
}

// Slot returns what stands for a field in a skeleton.
func Slot(field string) string { return slotStart + field + slotEnd }

func isJSON(value string) bool {
	var arena scan.Arena // for keys with escapes
	j := scan.NewJSON(value, &arena)
	j.Raw()
	return j.Done()
}

// Escaped has the bytes that do not stand in a slot as they are. Each becomes a backslash and its byte of escapeLetters.
const Escaped, escapeLetters = "\"\\\n\r\t", `"\nrt`

func appendEscaped(text []byte, value string) []byte {
	if scan.CountUnusual(scan.Bytes(value)) == 0 {
		return append(text, value...)
	}
	for {
		at := strings.IndexAny(value, Escaped)
		if at < 0 {
			return append(text, value...)
		}
		text = append(append(text, value[:at]...), '\\', escapeLetters[strings.IndexByte(Escaped, value[at])])
		value = value[at+1:]
	}
}

// HasNullKey reports whether a test passes for a key that only r's hidden fields may have: that of a null, or of an object around one.
func HasNullKey(r *line.Record, test func(key string) bool) bool {
	skeleton, _ := r.Field(SkeletonField)
	if skeleton == "" {
		skeleton, _ = r.Field(TextField)
	}
	if !strings.Contains(skeleton, "null") {
		return false
	}
	for quoted, rest := cutString(skeleton); quoted != ""; quoted, rest = cutString(rest) {
		value, isKey := strings.CutPrefix(strings.TrimSpace(rest), ":")
		value = strings.TrimSpace(value)
		if isKey && (strings.HasPrefix(value, "null") || strings.HasPrefix(value, "{")) && test(unquote(quoted)) {
			return true
		}
	}
	return false
}

// cutString returns a text's first JSON string with its quotes, or "", and what follows.
func cutString(text string) (quoted, rest string) {
	start := strings.IndexByte(text, '"')
	for at := start + 1; at < len(text); at++ {
		switch text[at] {
		case '\\':
			at++
		case '"':
			return text[start : at+1], text[at+1:]
		}
	}
	return "", ""
}

func unquote(quoted string) string {
	if !strings.Contains(quoted, `\`) {
		return quoted[1 : len(quoted)-1]
	}
	j := scan.NewJSON(quoted, new(scan.Arena))
	return j.String()
}
