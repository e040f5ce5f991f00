package normal

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

const (
	// roomyFields leaves room under MaxFields for the names that the rules add.
	roomyFields = MaxFields - 2*kinds
	// maxFolds bounds the members of one record that fit turns into text.
	maxFolds = 8
)

// growthLimit bounds the fields that a text may give. Dotted names repeat their
// prefixes, and a batch is cut before they are known.
func growthLimit(text string) int { return 4*len(text) + 256 }

// rereadObject replaces the listing of a JSON record that is past the limits,
// or not quite JSON, with its members. listed is where its fields are.
func (b *Builder) rereadObject(text string, listed [2]int) {
	start := len(b.fields)
	if !b.addLooseJSON(text) {
		return
	}
	// The members take the place of the listed fields, and so keep their rank.
	members := slices.Clone(b.fields[start:])
	b.fields = slices.Replace(b.fields[:start], b.open+listed[0], b.open+listed[1], members...)
	b.listedText = true // the text stays the message only if no member is one
}

// addLooseJSON adds an object's members, even past MaxFields, and reports
// whether text was one. A member that is too deep is kept as its text.
func (b *Builder) addLooseJSON(text string) bool {
	j := scan.NewJSON(text, &b.Arena)
	object := unpack.Object{Fields: b.fields, Arena: &b.Arena, NameBytes: 2 * growthLimit(text), SawArray: func(array string) { b.NoteArray(array) }}
	object.IsVital = func(name string) bool { return roleOf(name).kind != ordinary }
	object.PassedOver = func(f line.Field) { b.unlist(f) }
	object.Read(&j)
	if j.Done() {
		b.fields = object.Fields
	} else if strings.Contains(text, `":`) { // Whatever follows the fault is unread.
		b.unlist()
	}
	return j.Done()
}

// fit brings the open record within the limits on fields. The member that has
// too many becomes one field of JSON text. If no member is to blame, the last
// ordinary fields go to ExtraFields.
func (b *Builder) fit() { b.fitBeside(0) }

// fitBeside is fit for a record of which some fields will be used up.
func (b *Builder) fitBeside(usedUp int) {
	for range maxFolds {
		count := len(b.fields) - b.open - usedUp
		if count <= MaxFields {
			break
		}
		member := oversizedMember(b.fields[b.open:], count-roomyFields)
		if member == "" {
			break
		}
		b.fold(member)
	}
	var extra []byte
	kept := b.fields[:b.open]
	for _, f := range b.fields[b.open:] {
		count := len(kept) - b.open - usedUp
		if len(f.Name) <= MaxNameBytes && (count < MaxFields || count < MaxFields+kinds && roleOf(f.Name).kind != ordinary) {
			kept = append(kept, f)
		} else {
			extra = appendExtra(extra, f.Name, f.Value)
			b.unlist(f)
		}
	}
	b.fields = kept
	if extra != nil {
		b.put(ExtraFields, scan.String(extra))
	}
}

// oversizedMember returns the smallest member with more than surplus fields,
// or else the largest. A member with few fields is never to blame.
func oversizedMember(fields []line.Field, surplus int) string {
	counts := map[string]int{}
	var members []string // in order, so that ties are settled the same way each time
	for _, f := range fields {
		for i, depth := 1, 0; i < min(len(f.Name), MaxNameBytes) && depth < MaxDepth; i++ {
			if f.Name[i] != '.' {
				continue
			}
			if counts[f.Name[:i]] == 0 {
				members = append(members, f.Name[:i])
			}
			counts[f.Name[:i]]++
			depth++
		}
	}
	enough := max(surplus+1, MaxFields/2)
	best := ""
	for _, member := range members {
		switch n, most := counts[member], counts[best]; {
		case n < unpack.FewFields:
		case most < enough && n >= most, most >= enough && n >= enough && n <= most:
			best = member
		}
	}
	return best
}

// fold replaces the fields under a member with one, a JSON object of them.
func (b *Builder) fold(member string) {
	prefix, object := member+".", []byte{'{'}
	kept := b.fields[:b.open]
	for _, f := range b.fields[b.open:] {
		name, under := strings.CutPrefix(f.Name, prefix)
		if !under || roleOf(f.Name).kind != ordinary {
			kept = append(kept, f)
			continue
		}
		b.unlist(f)
		object = append(scan.AppendQuoted(append(scan.AppendQuoted(object, name), ':'), f.Value), ',')
	}
	object[len(object)-1] = '}'
	b.fields = kept
	b.put(member, scan.String(object))
}
