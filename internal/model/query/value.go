package query

import (
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
)

// ValueOf returns a record's message, or the value of one of its fields. If it has no such field, the
// elements that have the name stand for one, as they do in a filter: one as its text, and several as a JSON array.
func ValueOf(r *line.Record, name string) (value string, ok bool) {
	return MeteredValueOf(r, name, nil)
}

// MeteredValueOf is ValueOf, and counts the work of reading arrays.
func MeteredValueOf(r *line.Record, name string, meter *Meter) (value string, ok bool) {
	if name == MessageField {
		return r.Message, true
	}
	if value, ok := r.Field(name); ok || !strings.Contains(name, ".") {
		return value, ok
	}
	var elements []string
	named := Node{Field: name}
	for _, f := range r.Fields {
		if !named.Reaches(f.Name) {
			continue
		}
		meter.Spend(len(f.Value))
		if isArray(f.Value) {
			anyElement(f.Value, name[len(f.Name):], func(element string) bool {
				elements = append(elements, element)
				return false
			})
		}
	}
	return Result{Valid: len(elements) > 0, Texts: &Texts{Values: elements, IsList: len(elements) > 1}}.Text()
}

func (p *Pipeline) valueOf(r *line.Record, name string) (string, bool) {
	if p.withoutElements && name != MessageField {
		return r.Field(name)
	}
	return MeteredValueOf(r, name, &p.meter)
}

// liftElements gives a line a field of its own for the elements that have a name, if ValueOf would read those.
func (p *Pipeline) liftElements(r *line.Record, name string) {
	if !strings.Contains(name, ".") || p.find(r, name) >= 0 {
		return
	}
	if value, ok := p.valueOf(r, name); ok {
		p.set(r, name, value)
	}
}
