package unpack

import (
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
)

// FewFields is how many fields are quicker to search than to put in a map.
const FewFields = 32

// Names is a list of fields with distinct names. Its zero value is ready for Reset.
type Names struct {
	Fields []line.Field
	// places has 1 more than each name's index, if the list may be long.
	places map[string]int
	long   bool
}

// Reset empties the list, which takes over the storage of fields, and expects as many.
func (x *Names) Reset(fields []line.Field) {
	if x.long {
		clear(x.places)
	}
	x.Fields, x.long = fields[:0], len(fields) > FewFields
	if x.long && x.places == nil {
		x.places = make(map[string]int)
	}
}

// Find returns the index of a name, or -1.
func (x *Names) Find(name string) int {
	if x.long {
		return x.places[name] - 1
	}
	for i := range x.Fields {
		if x.Fields[i].Name == name {
			return i
		}
	}
	return -1
}

// Add appends a field whose name the list lacks.
func (x *Names) Add(f line.Field) {
	x.Fields = append(x.Fields, f)
	if x.long {
		x.places[f.Name] = len(x.Fields)
	}
}

// MergeRepeats makes one field of each repeated name, in place: a JSON array of its distinct values.
// A line has only one level, so the others go to level_2.
func (x *Names) MergeRepeats(fields []line.Field, arena *scan.Arena) []line.Field {
	x.Reset(fields)
	defer x.Reset(nil)
	var others map[int][]string // by the index of the name's first field
	for _, f := range fields {
		first := x.Find(f.Name)
		if first >= 0 && f.Name == LevelField && x.Fields[first].Value != f.Value {
			f.Name = "level_2"
			first = x.Find(f.Name)
		}
		switch {
		case first < 0:
			x.Add(f)
		case x.Fields[first].Value != f.Value:
			if others == nil {
				others = map[int][]string{}
			}
			others[first] = append(others[first], f.Value)
		}
	}
	for first, values := range others {
		x.Fields[first].Value = arrayOf(append([]string{x.Fields[first].Value}, values...), arena)
	}
	return x.Fields
}

// arrayOf writes distinct values as JSON. One that is an array gives its elements.
func arrayOf(values []string, arena *scan.Arena) string {
	array, written := []byte{'['}, map[string]bool{}
	for _, value := range values {
		if written[value] {
			continue
		}
		written[value] = true
		j := scan.NewJSON(value, arena)
		if !strings.HasPrefix(value, "[") || j.Raw() != value {
			array = append(scan.AppendQuoted(array, value), ',')
		} else if elements := strings.TrimSpace(value[1 : len(value)-1]); elements != "" {
			array = append(append(array, elements...), ',')
		}
	}
	return strings.TrimSuffix(scan.String(array), ",") + "]"
}
