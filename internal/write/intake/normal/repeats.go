package normal

import (
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
)

// fewFields is how many fields are quicker to search than to put in a map.
const fewFields = 32

// nameIndex is a list of fields with distinct names.
type nameIndex struct {
	fields []line.Field
	places map[string]int // 1 more than each name's index, or nil for a short list
}

// newNameIndex returns an empty list that takes over the storage of fields.
func (b *Builder) newNameIndex(fields []line.Field) nameIndex {
	if len(fields) <= fewFields {
		return nameIndex{fields: fields[:0]}
	}
	if b.names == nil {
		b.names = make(map[string]int)
	}
	return nameIndex{fields[:0], b.names}
}

func (x *nameIndex) find(name string) int {
	if x.places == nil {
		return indexOf(x.fields, name)
	}
	return x.places[name] - 1
}

func (x *nameIndex) add(f line.Field) {
	x.fields = append(x.fields, f)
	if x.places != nil {
		x.places[f.Name] = len(x.fields)
	}
}

func (x *nameIndex) release() { clear(x.places) }

// mergeRepeats renames reserved names, and makes one field of each repeated
// name: a JSON array of its distinct values. A line has only one level, so the
// others go to level_2.
func (b *Builder) mergeRepeats(fields []line.Field) []line.Field {
	renameReserved(fields)
	seen := b.newNameIndex(fields)
	defer seen.release()
	var others map[int][]string // by the index of the name's first field
	for _, f := range fields {
		first := seen.find(f.Name)
		if first >= 0 && f.Name == "level" && seen.fields[first].Value != f.Value {
			f.Name = "level_2"
			first = seen.find(f.Name)
		}
		switch {
		case first < 0:
			seen.add(f)
		case seen.fields[first].Value != f.Value:
			if others == nil {
				others = map[int][]string{}
			}
			others[first] = append(others[first], f.Value)
		}
	}
	for first, values := range others {
		seen.fields[first].Value = b.arrayOf(append([]string{seen.fields[first].Value}, values...))
	}
	return seen.fields
}

// arrayOf writes distinct values as JSON. One that is an array gives its elements.
func (b *Builder) arrayOf(values []string) string {
	array, written := []byte{'['}, map[string]bool{}
	for _, value := range values {
		if written[value] {
			continue
		}
		written[value] = true
		j := scan.NewJSON(value, &b.Arena)
		if !strings.HasPrefix(value, "[") || j.Raw() != value {
			array = append(scan.AppendQuoted(array, value), ',')
		} else if elements := strings.TrimSpace(value[1 : len(value)-1]); elements != "" {
			array = append(append(array, elements...), ',')
		}
	}
	return strings.TrimSuffix(scan.String(array), ",") + "]"
}
