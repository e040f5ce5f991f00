package normal

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
)

// ByteOrderMark is what some editors and shells put at the start of a file.
const ByteOrderMark = "\ufeff"

// NextLine returns the first line that is not blank, without its end, or "", and says whether a blank line came before it.
// Any line may start with a byte-order mark, since files get concatenated.
func NextLine(text string) (next, rest string, afterBlank bool) {
	for rest = text; rest != ""; afterBlank = true {
		next, rest = cutLine(rest)
		next = TrimLine(next)
		if !Blank(next) {
			return next, rest, afterBlank
		}
	}
	return "", "", afterBlank
}

// cutLine is strings.Cut at a newline, which is slower for being general.
func cutLine(text string) (first, rest string) {
	end := strings.IndexByte(text, '\n')
	if end < 0 {
		return text, ""
	}
	return text[:end], text[end+1:]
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

// AddDocument lists a JSON object's members. Any other text is the message.
func (b *Builder) AddDocument(text string) {
	start := len(b.fields) - b.open
	if b.AddJSON(text) {
		return
	}
	b.SetMessage(text)
	if looksLikeObject(text) && len(text) <= line.MaxLineBytes {
		b.object, b.objectAt, b.amended = text, [2]int{start, len(b.fields) - b.open}, true
	}
}

// AddBody is AddDocument for a protocol whose lines are text. An object that
// has no message is also the message. The fields before it are labels, and none of those is.
func (b *Builder) AddBody(text string) {
	labels := len(b.fields) - b.open
	b.AddDocument(text)
	if b.hasMessage {
		return
	}
	var best role
	isLabel := false
	for i, f := range b.fields[b.open:] {
		if r := roleOf(f.Name); r.kind == messageKind && (best.kind != messageKind || r.rank < best.rank) {
			best, isLabel = r, i < labels
		}
	}
	isBase := best.kind == messageKind && best.isBase()
	if isBase && !isLabel {
		return
	}
	if isBase {
		b.Regroup() // the base rules take the label for the message
	}
	b.SetMessage(text)
	b.listedText = !isLabel // or else the label would take the text's place
}

func looksLikeObject(text string) bool {
	for i := range len(text) {
		if text[i] > ' ' {
			return text[i] == '{'
		}
	}
	return false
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
	b.marks.Find(text)
	within := b.flatten(&j, "", 1)
	if !j.Done() {
		b.fields = b.fields[:start]
		return false
	}
	if !within {
		kept := slices.DeleteFunc(b.fields[start:], func(f line.Field) bool {
			r := roleOf(f.Name)
			return !r.isBase() || r.kind == messageKind
		})
		b.fields = b.fields[:start+len(kept)]
	}
	return within
}

// AddBrokenJSON adds the members that come before an object's first fault.
func (b *Builder) AddBrokenJSON(text string) {
	j := scan.NewJSON(text, &b.Arena)
	j.NonFinite = true
	start := len(b.fields)
	b.marks.Find(text)
	b.flatten(&j, "", 1)
	last := len(b.fields) - 1
	if last < start || j.Done() {
		return
	}
	// The fault lies in a member that has no value, and may lie in a number that it ends.
	if value := b.fields[last].Value; value == "" || value[len(value)-1]-'0' < 10 && strings.HasSuffix(text[:j.Fault()], value) {
		b.fields = b.fields[:last]
	}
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
		if within && len(prefix)+1+scan.MaxPlainName <= MaxNameBytes && b.addPlainMembers(j, prefix, depth) {
			continue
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
		case c == '[':
			within = b.addMember(name, b.NoteArray(j.Raw())) && within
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

// addPlainMembers is a short cut through an object's next members. It reports whether it stopped after a value.
func (b *Builder) addPlainMembers(j *scan.JSON, prefix string, depth int) (afterValue bool) {
	first := len(b.fields)
	b.fields, afterValue = scan.AppendPlainMembers(b.fields, b.open+MaxFields, j, &b.marks)
	for i := first; depth > 1 && i < len(b.fields); i++ {
		b.fields[i].Name = b.Arena.Dotted(prefix, b.fields[i].Name)
	}
	return afterValue
}

func (b *Builder) addMember(name, value string) (within bool) {
	count := len(b.fields) - b.open
	within = count < MaxFields && len(name) <= MaxNameBytes
	if within || count < MaxFields+spareFields && roleOf(name).isBase() {
		b.fields = append(b.fields, line.Field{Name: name, Value: value})
	}
	return within
}
