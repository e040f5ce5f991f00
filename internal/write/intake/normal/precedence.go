package normal

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
)

// This file decides between sources that give one name different values. The first of these keeps the name:
//
//  1. the line's origin: a stream's label, an OTLP resource, or a flag or a path of ship's
//  2. the request's header
//  3. the record's own members or attributes
//  4. its text, from the outside in: a container's prefix, then pairs or an object, then that object's message
//
// Every other value is kept under the name with SecondSuffix, which ingest rules also try. A level and a time
// go the other way, since the program knows those best: see written_level.go and times.go.

// SecondSuffix ends the name of a value that has given way to another.
const SecondSuffix = line.SecondSuffix

// labelledService is the field that LogQL prefers to "service".
const labelledService = "service_name"

// originName begins the name of a leading member of a JSON line, which goes on with NAME=VALUE. Its value is null,
// so the line is measured without it.
const originName = "line_origin "

// AppendOriginMember appends a member, and a comma, that gives a JSON line a field which outranks the line's own.
func AppendOriginMember(out []byte, f line.Field) []byte {
	return append(scan.AppendQuoted(out, originName+f.Name+"="+f.Value), ":null,"...)
}

// readOriginMembers notes what AppendOriginMember has put at the start of a document.
func (b *Builder) readOriginMembers(document string) {
	const leading = "line_" // as that of the surroundings is too
	if !strings.HasPrefix(document, `{"`+leading) {
		return
	}
	j := scan.NewJSON(document, &b.Arena)
	for ok := j.Enter('{'); ok && len(b.origin) < MaxFields; ok = j.More('}') {
		key := j.Key()
		if !strings.HasPrefix(key, leading) || j.Raw() != "null" {
			return
		}
		pair, isOrigin := strings.CutPrefix(key, originName)
		if name, value, ok := strings.Cut(pair, "="); ok && isOrigin && name != "" && Competes(name) {
			b.origin, b.originUnlisted = append(b.origin, line.Field{Name: name, Value: value}), true
		}
	}
}

// AddOrigin is AddAll for the fields that say where the open record came from.
func (b *Builder) AddOrigin(s *Shared) {
	b.AddAll(s)
	b.origin = slices.Clip(s.fields)
	if len(s.texts) > 0 {
		b.origin = slices.Clone(s.fields)
	}
	for _, t := range s.texts {
		b.origin[t.at].Value = t.text
	}
}

// Competes reports whether a line's origin outranks its content under a name. A time, a message and a level have rules of their own.
func Competes(name string) bool {
	switch name {
	case LevelOriginal, secondLevel, TimeOriginal, MessageOriginal, ExtraFields, LinePart:
		return false
	}
	kind := roleOf(name).kind
	return kind != levelKind && kind != timeKind && kind != messageKind && len(name)+len(SecondSuffix) <= MaxNameBytes
}

// claimOrigin renames the open record's fields that contradict its origin. It reports whether that outdates s.
func (b *Builder) claimOrigin(s *Survey) (changed bool) {
	if len(b.origin) == 0 || b.exported || !s.repeats && !s.synonyms && !b.originUnlisted {
		return false
	}
	listed := len(b.fields)
	if b.originUnlisted {
		b.fields = append(b.fields, b.origin...)
	}
	if s.synonyms || b.originUnlisted {
		b.claimKinds(s)
	}
	changed = len(b.fields) > listed
	if !changed && !s.repeats {
		return false
	}

	b.scratch = append(b.scratch[:0], b.origin...)
	claimed := &b.names
	claimed.Reset(b.scratch)
	defer claimed.Reset(nil)
	for _, f := range b.origin {
		if claimed.Find(f.Name) < 0 && !isPlaceholder(f) {
			claimed.Add(f)
		}
	}
	for i := b.open; i < len(b.fields); i++ {
		f := &b.fields[i]
		if at := claimed.Find(f.Name); at >= 0 && claimed.Fields[at].Value != f.Value && Competes(f.Name) {
			*f, changed = b.second(*f), true
		}
	}
	if len(b.fields) > listed {
		b.fit()
	}
	return changed
}

// claimKinds makes the origin's host and service those of the open record, under whichever of their names each has them.
func (b *Builder) claimKinds(s *Survey) {
	var best [kinds]struct {
		value string
		rank  uint8
	}
	for _, f := range b.origin {
		r := roleOf(f.Name)
		if known := &best[r.kind]; (known.value == "" || r.rank < known.rank) && !isPlaceholder(f) {
			known.value, known.rank = f.Value, r.rank
		}
	}
	claim := func(name, value string) {
		b.put(name, value)
		b.origin = append(slices.Clip(b.origin), line.Field{Name: name, Value: value})
	}
	for _, kind := range [...]int{hostKind, serviceKind} {
		value, name := best[kind].value, plainName(kind)
		if value == "" || s.at[kind] == 0 {
			continue
		}
		if rival := *b.serving(s, kind); rival.Value != value {
			claim(name, value)
			b.put(name, rival.Value)
		}
	}
	if label, has := b.value(labelledService); has && best[serviceKind].value != "" && label != best[serviceKind].value && indexOf(b.origin, labelledService) < 0 {
		claim(labelledService, best[serviceKind].value)
	}
}

// isPlaceholder reports whether a field is what OpenTelemetry and Loki call a service that nobody has named.
func isPlaceholder(f line.Field) bool { return strings.HasPrefix(f.Value, "unknown_service") }

// second returns a field under the name of one that has given way.
func (b *Builder) second(f line.Field) line.Field {
	f.Name = b.Arena.Keep(append(append(b.Arena.Room(len(f.Name)+len(SecondSuffix)), f.Name...), SecondSuffix...))
	return f
}

// givesWay reports whether a field of the open record's text yields to those that the record has. It keeps a value that differs for addLate.
func (b *Builder) givesWay(f line.Field, sent []line.Field) bool {
	at := indexOf(sent, f.Name)
	if at < 0 && f.Name == labelledService {
		at = indexOf(sent, plainName(serviceKind))
		if at < 0 || sent[at].Value == f.Value {
			return false
		}
		b.displaced = append(b.displaced, line.Field{Name: f.Name, Value: sent[at].Value})
	}
	if at >= 0 && sent[at].Value != f.Value && Competes(f.Name) && !slices.Contains(b.displaced, f) {
		b.displaced = append(b.displaced, b.second(f))
	}
	return at >= 0
}

// claimHeader puts the request's header in place of a value that the open record has under its name, and reports whether it did.
func (b *Builder) claimHeader() bool {
	at := indexOf(b.fields[b.open:], b.header.Name)
	if at < 0 || b.fields[b.open+at].Value == b.header.Value || !b.exported && indexOf(b.origin, b.header.Name) >= 0 {
		return false
	}
	own := b.fields[b.open+at]
	b.fields[b.open+at] = b.header
	b.fields = append(b.fields, b.second(own))
	return true
}
