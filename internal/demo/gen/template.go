package gen

import (
	"slices"
	"strings"
	"sync"
)

// piece is fixed text, then optionally a variable.
type piece struct {
	text     string
	variable func(*writer)
}

type fieldTemplate struct {
	name  string
	value []piece
}

type template struct {
	level   string
	message []piece
	fields  []fieldTemplate
	storm   bool
}

// service is a program that runs on many hosts. Its tables list each template
// as often as its weight asks, so drawing one is a single look-up.
type service struct {
	name        string
	number      int
	precision   int64 // of its timestamps, in nanoseconds
	calm, storm [2048]*template
}

func (s *service) truncate(t int64) int64 {
	switch s.precision { // constant divisors are several times quicker
	case 1e3:
		return t - t%1e3
	case 1e6:
		return t - t%1e6
	}
	return t
}

// dictionary has the variables that a template can name.
type dictionary map[string]func(*writer)

func compile(text string) []piece { return variables.compile(text) }

// compile splits "took {ms} ms" into pieces. With "{took=ms}" the value is also
// the field "took". Braces around anything else are text.
func (d dictionary) compile(text string) []piece {
	var pieces []piece
	fixed := ""
	for {
		before, rest, found := strings.Cut(text, "{")
		fixed += before
		if !found {
			return append(pieces, piece{text: fixed})
		}
		name, after, _ := strings.Cut(rest, "}")
		if variable := d.find(name); variable != nil {
			pieces = append(pieces, piece{fixed, variable})
			fixed, text = "", after
		} else {
			fixed, text = fixed+"{", rest
		}
	}
}

func (d dictionary) find(name string) func(*writer) {
	field, name, isField := strings.Cut(name, "=")
	if !isField {
		return d[field]
	}
	variable := d[name]
	if variable == nil || strings.Contains(field, "{") {
		return nil
	}
	return func(w *writer) {
		start := len(w.text)
		variable(w)
		w.addField(field, w.since(start))
	}
}

// compileFields reads name=value pairs that are separated by spaces.
func (d dictionary) compileFields(text string) (fields []fieldTemplate) {
	for pair := range strings.FieldsSeq(text) {
		name, value, _ := strings.Cut(pair, "=")
		fields = append(fields, fieldTemplate{name, d.compile(value)})
	}
	return fields
}

func (w *writer) render(pieces []piece) {
	for i := range pieces {
		w.text = append(w.text, pieces[i].text...)
		if pieces[i].variable != nil {
			pieces[i].variable(w)
		}
	}
}

var services = sync.OnceValue(func() []*service {
	all := make([]*service, len(serviceSpecs))
	for i, spec := range serviceSpecs {
		r := newRandom(0, 1, uint64(i))
		s := &service{name: spec.name, number: i, precision: spec.precision}
		var calm []*template
		for _, m := range append(append([]message{}, spec.messages...), commonMessages...) {
			calm = append(calm, m.repeat(m.weight*(2+r.below(3))/3+1, false)...)
		}
		for range tailTemplates {
			calm = append(calm, tailMessage(&r).repeat(r.skewed(3), false)...)
		}
		storm := calm
		for _, m := range stormMessages {
			storm = append(storm, m.repeat(len(calm)*spec.stormPercent*m.weight/10000, true)...)
		}
		for j := range s.calm {
			s.calm[j] = calm[j*len(calm)/len(s.calm)]
			s.storm[j] = storm[j*len(storm)/len(s.storm)]
		}
		all[i] = s
	}
	return all
})

// repeat compiles the message, and lists it n times.
func (m message) repeat(n int, storm bool) []*template {
	t := &template{level: m.level, message: compile(m.text), fields: variables.compileFields(m.fields), storm: storm}
	return slices.Repeat([]*template{t}, n)
}
