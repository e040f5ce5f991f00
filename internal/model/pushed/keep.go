package pushed

import (
	"bytes"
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

// addSkeleton reports whether the skeleton gives exactly the text. If not, it adds at most TimeField, which Rewrite needs.
func (k *Keeper) addSkeleton(r *line.Record, text string, arena *scan.Arena) (exact bool) {
	t := tracer{record: r, isTime: k.IsTime, text: text, skeleton: k.skeleton[:0]}
	isObject := eachMember(text, arena, t.addSlot)
	k.skeleton = append(t.skeleton, text[t.copied:]...)
	if !isObject || !t.hasMessage || !hasOnlySlots(scan.String(k.skeleton), t.slots) {
		return false
	}
	if t.time != "" {
		r.Fields = append(r.Fields, line.Field{Name: TimeField, Value: t.time})
	}
	if t.inexact || bytes.IndexByte(k.skeleton, '\\') >= 0 { // A filter's pieces allow for no escape in a key.
		return false
	}
	skeleton := arena.Keep(append(arena.Room(len(k.skeleton)), k.skeleton...))
	r.Fields = append(r.Fields, line.Field{Name: SkeletonField, Value: skeleton})
	return true
}

// hasOnlySlots reports whether no key or name has put a slot's bytes in a skeleton.
func hasOnlySlots(skeleton string, slots int) bool {
	return strings.Count(skeleton, slotStart) == slots && strings.Count(skeleton, slotEnd) == slots
}

// tracer makes the skeleton of one JSON object.
type tracer struct {
	record   *line.Record
	isTime   func(key string) bool
	text     string
	copied   int // the end of the last slot in the text
	skeleton []byte

	slots      int
	next       int // the index after the last field that was used, since fields mostly follow their members' order
	hasMessage bool
	hasTime    bool
	inexact    bool
	time       string
}

// addSlot reports whether a member's value can have a slot. Its quotes stay in the skeleton.
func (t *tracer) addSlot(m member) bool {
	name := t.nameOf(m.key, m.value)
	if name == "" || t.slots == maxSlots {
		return false
	}
	start, end, quoted := m.start, m.end, t.text[m.start] == '"'
	if quoted {
		start, end = start+1, end-1
	}
	t.skeleton = append(t.skeleton, t.text[t.copied:start]...)
	if size := len(t.skeleton); quoted {
		spelled := appendEscaped(t.skeleton, m.value)
		t.skeleton, t.inexact = spelled[:size], t.inexact || string(spelled[size:]) != t.text[start:end]
	}
	if value := m.value; name == TimeField && strings.HasSuffix(t.text[start:end], "Z") && len(value) > 1 && value[len(value)-2]-'0' < 10 {
		t.time, end = value[:len(value)-1], end-1 // Without its Z, the fraction is stored as a number.
	}
	t.skeleton = append(append(append(t.skeleton, slotStart...), name...), slotEnd...)
	t.copied = end
	t.slots++
	return true
}

// nameOf returns where the record has a member's value, or else the field that ingest has made of that value, or else "".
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
	if t.hasTime || !t.isTime(key) {
		return ""
	}
	t.time, t.hasTime = value, true
	return TimeField
}
