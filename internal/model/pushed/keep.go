package pushed

import (
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
)

// A text with more values than maxSlots, or objects nested deeper than maxDepth, is kept whole. Each slot takes a pass over the fields.
const maxSlots, maxDepth = 256, 32

// Keeper gives lines their hidden fields. It is for one goroutine at a time.
type Keeper struct {
	// IsTime reports whether a member of this name may have become the line's time.
	IsTime func(key string) bool

	skeleton []byte // scratch space
}

// Keep appends to r's fields the hidden ones from which Text gives text, if the line has room. Their values lie in text or in arena.
func (k *Keeper) Keep(r *line.Record, text string, arena *scan.Arena) {
	if HasHidden(r.Fields) { // No name may repeat.
		return
	}
	own := len(r.Fields)
	if text == r.Message {
		r.Fields = append(r.Fields, line.Field{Name: SkeletonField})
	} else if !k.addSkeleton(r, text, arena) {
		r.Fields = append(r.Fields, line.Field{Name: TextField, Value: text})
	}
	if r.Size() > line.MaxLineBytes {
		r.Fields = r.Fields[:own]
	}
}

// addSkeleton reports whether the skeleton gives exactly the text. One that only comes near it serves once a mask has removed TextField.
func (k *Keeper) addSkeleton(r *line.Record, text string, arena *scan.Arena) (exact bool) {
	t := tracer{record: r, isTime: k.IsTime, json: scan.NewJSON(text, arena), uncopied: text, skeleton: k.skeleton[:0]}
	t.object(1)
	k.skeleton = append(t.skeleton, t.uncopied...)
	if !t.json.Done() || !t.hasMessage || !hasOnlySlots(scan.String(k.skeleton), t.slots) {
		return false
	}
	if t.time != "" {
		r.Fields = append(r.Fields, line.Field{Name: TimeField, Value: t.time})
	}
	skeleton := arena.Keep(append(arena.Room(len(k.skeleton)), k.skeleton...))
	r.Fields = append(r.Fields, line.Field{Name: SkeletonField, Value: skeleton})
	return !t.inexact
}

// hasOnlySlots reports whether no key or name has put a slot's bytes in a skeleton.
func hasOnlySlots(skeleton string, slots int) bool {
	return strings.Count(skeleton, slotStart) == slots && strings.Count(skeleton, slotEnd) == slots
}

// tracer makes the skeleton of one JSON object.
type tracer struct {
	record   *line.Record
	isTime   func(key string) bool
	json     scan.JSON
	uncopied string // the text after the last slot
	skeleton []byte

	slots      int
	next       int // the index after the last field that was used, since fields mostly follow their members' order
	hasMessage bool
	inexact    bool
	time       string
}

func (t *tracer) object(depth int) {
	j := &t.json
	for ok := j.Enter('{'); ok; ok = j.More('}') {
		before, _ := j.Rest()
		key := j.Key()
		first := j.Peek()
		from, _ := j.Rest()
		switch {
		case depth > maxDepth, t.slots == maxSlots, strings.Contains(before[:len(before)-len(from)], `\`):
			j.Fail()
		case first == '{':
			t.object(depth + 1)
		case first == 'n':
			j.Raw()
		case first == '"':
			t.addSlot(key, j.String(), len(from), len(`"`))
		default:
			t.addSlot(key, j.Raw(), len(from), 0)
		}
	}
}

// addSlot is for the value that has just been read, which started fromEnd bytes before the text's end. Its quotes stay in the skeleton.
func (t *tracer) addSlot(key, value string, fromEnd, quote int) {
	rest, ok := t.json.Rest()
	if !ok {
		return
	}
	start, end := len(t.uncopied)-fromEnd+quote, len(t.uncopied)-len(rest)-quote
	t.skeleton = append(t.skeleton, t.uncopied[:start]...)
	if size := len(t.skeleton); quote > 0 {
		spelled := appendEscaped(t.skeleton, value)
		t.skeleton, t.inexact = spelled[:size], t.inexact || string(spelled[size:]) != t.uncopied[start:end]
	}
	name := t.nameOf(key, value)
	if name == TimeField && strings.HasSuffix(t.uncopied[start:end], "Z") && len(value) > 1 && value[len(value)-2]-'0' < 10 {
		t.time, end = value[:len(value)-1], end-1 // Without its Z, the fraction is stored as a number.
	}
	t.skeleton = append(append(append(t.skeleton, slotStart...), name...), slotEnd...)
	t.uncopied = t.uncopied[end:]
	t.slots++
}

// nameOf returns where the record has a member's value, or else the field that ingest has made of that value.
func (t *tracer) nameOf(key, value string) string {
	if !t.hasMessage && value == t.record.Message {
		t.hasMessage = true
		return messageSlot
	}
	fields, renamed := t.record.Fields, ""
	for range fields {
		if t.next == len(fields) {
			t.next = 0
		}
		f := &fields[t.next]
		t.next++
		if f.Value == value && strings.HasSuffix(f.Name, key) {
			return f.Name
		} else if f.Value == value {
			renamed = f.Name
		}
	}
	if renamed != "" {
		return renamed
	}
	if _, has := t.record.Field(key); has {
		t.inexact = true
		return key
	}
	if t.time != "" || !t.isTime(key) {
		t.json.Fail()
	}
	t.time = value
	return TimeField
}
