package unpack

import (
	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
)

// An object stays as its text if it is nested MaxDepth deep, or if its dotted name has MaxNameBytes.
const MaxDepth, MaxNameBytes = 32, 1024

// ExtraFields is the field that has name=value lines for those beyond the limits of a line.
const ExtraFields = "extra_fields"

// maxMembers is more than a text of line.MaxLineBytes can have. A field takes up to six times the memory of its text.
const maxMembers = line.MaxLineBytes / 4

// maxVital bounds the members past maxMembers that are kept.
const maxVital = 1000

// Object turns a JSON object's members into fields. Nested members get dotted names, a null makes no field, and an array stays as its text.
type Object struct {
	// Fields is appended to.
	Fields []line.Field
	Arena  *scan.Arena
	// NameBytes is how many more bytes the names may take, since dotted names repeat their prefixes. Past it the JSON reader fails.
	NameBytes int
	// SawArray, which may be nil, is called with each value that is an array, and not a string that looks like one.
	SawArray func(text string)
	// IsVital, which may be nil, names the members to keep past maxMembers. The others are passed over.
	IsVital func(name string) bool
	// PassedOver, which may be nil, is called with each of those others.
	PassedOver func(line.Field)

	members int
}

// Read takes the object that comes next. The caller asks j whether it was sound.
func (o *Object) Read(j *scan.JSON) {
	j.NonFinite = true
	o.read(j, "", 1)
}

func (o *Object) read(j *scan.JSON, prefix string, depth int) {
	more := j.Enter('{')
	if !more && depth > 1 {
		o.add(prefix, "{}")
	}
	for ; more; more = j.More('}') {
		name := j.Key()
		if depth > 1 && o.members >= maxMembers {
			name = prefix + "." + name // The arena would keep it.
		} else if depth > 1 {
			name = o.Arena.Dotted(prefix, name)
		}
		o.NameBytes -= len(name)
		if o.NameBytes < 0 {
			j.Fail()
		}
		switch c := j.Peek(); {
		case c == 'n':
			j.Raw()
		case c == '{' && depth < MaxDepth && len(name) < MaxNameBytes:
			o.read(j, name, depth+1)
		case c == '[' && o.SawArray != nil:
			array := j.Raw()
			o.SawArray(array)
			o.add(name, array)
		default:
			o.add(name, j.Text())
		}
	}
}

func (o *Object) add(name, value string) {
	if o.members >= maxMembers && (o.members >= maxMembers+maxVital || o.IsVital == nil || !o.IsVital(name)) {
		if o.PassedOver != nil {
			o.PassedOver(line.Field{Name: name, Value: value})
		}
		return
	}
	o.members++
	o.Fields = append(o.Fields, line.Field{Name: name, Value: value})
}
