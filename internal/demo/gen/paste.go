package gen

import (
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/model/line"
)

const (
	// longField is the length from which a field's value is pasted in part.
	longField     = 40
	maxPasteBytes = 200
)

// pasted takes text from a line, and at times adds the line's service and level.
func (q *Queries) pasted() (filter Filter) {
	q.sample(func(r *line.Record) string {
		terms := q.pastedTerms(r)
		if len(terms) == 0 {
			return ""
		}
		filter = nil
		for _, name := range []string{"service", "level"} {
			if q.below(3) == 0 {
				filter = append(filter, Clause{Field: name, Value: strings.Clone(field(r, name))})
			}
		}
		filter = append(filter, terms...)
		if q.drawn[filter.String()] {
			return ""
		}
		return terms[0].Value
	})
	return filter
}

// pastedTerms is mostly a phrase. It may also be separate words, or name the field or the array's member that it came from.
func (q *Queries) pastedTerms(r *line.Record) (terms []Clause) {
	source := q.pasteSource(r)
	isArray := strings.HasPrefix(source.Value, "[")
	named := source.Name != "" && q.below(3) == 0
	if named && isArray {
		return q.member(source)
	}
	text := strings.Clone(q.selection(source.Value))
	switch {
	case !strings.ContainsFunc(text, isWordRune):
		return nil
	case named:
		return []Clause{{Field: strings.Clone(source.Name), Value: text}}
	case q.below(3) > 0:
		return []Clause{{Value: text}}
	}
	for term := range strings.FieldsSeq(text) {
		if strings.ContainsFunc(term, isWordRune) {
			terms = append(terms, Clause{Value: term})
		}
	}
	return terms
}

// pasteSource returns the message, with no name, or a long field. The message is taken two
// times in three, and otherwise each byte of the message and the long fields is as likely as any other.
func (q *Queries) pasteSource(r *line.Record) line.Field {
	source, bytes := line.Field{Value: r.Message}, len(r.Message)
	if q.below(3) > 0 {
		return source
	}
	for _, f := range r.Fields {
		if len(f.Value) < longField {
			continue
		}
		bytes += len(f.Value)
		if q.below(bytes) < len(f.Value) {
			source = f
		}
	}
	return source
}

// firstMember finds the first member of each object in an array, if that is a plain string.
var firstMember = regexp.MustCompile(`[\[,]\{"(\w+)":"([^"\\]+)"`)

// member asks for the lines whose array has an object like one of this array's.
func (q *Queries) member(array line.Field) []Clause {
	all := firstMember.FindAllStringSubmatch(array.Value, -1)
	if len(all) == 0 {
		return nil
	}
	match := all[q.below(len(all))]
	return []Clause{{Op: Exact, Field: array.Name + "." + match[1], Value: strings.Clone(match[2])}}
}

func isWordRune(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) || unicode.IsMark(r) }

// colour is a terminal's escape, which the screen does not show as text.
var colour = regexp.MustCompile("\x1b\\[[0-?]*[@-~]")

// selection is what a drag of the mouse takes from one row of a value. Half the time that is one to five
// words between spaces. Otherwise it starts at any word, as inside a URL, a time or JSON, and takes up to eight.
func (q *Queries) selection(value string) string {
	rows := strings.Split(value, "\n")
	row := colour.ReplaceAllString(rows[q.below(len(rows))], "")
	var text string
	if q.below(2) == 0 {
		words := strings.Split(row, " ")
		words = words[q.below(len(words)):]
		text = strings.Join(words[:min(len(words), 1+q.below(5))], " ")
	}
	if text == "" || len(text) > maxPasteBytes {
		text = q.anyWords(row)
	}
	// One drag in four keeps the punctuation at its ends.
	if q.below(4) > 0 {
		text = strings.TrimFunc(text, func(r rune) bool { return r < utf8.RuneSelf && !isWordRune(r) })
	}
	text = strings.TrimSpace(text)
	if len(text) > maxPasteBytes || strings.ContainsFunc(text, unicode.IsControl) {
		return ""
	}
	return text
}

// anyWords returns some neighbouring runs of letters and digits, with the separators that follow the last.
func (q *Queries) anyWords(row string) string {
	var starts []int
	inWord := false
	for i, r := range row {
		wasInWord := inWord
		inWord = isWordRune(r)
		if inWord && !wasInWord {
			starts = append(starts, i)
		}
	}
	if len(starts) == 0 {
		return ""
	}
	first := q.below(len(starts))
	if next := first + 1 + q.below(8); next < len(starts) {
		return row[starts[first]:starts[next]]
	}
	return row[starts[first]:]
}
