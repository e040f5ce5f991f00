package syntax

import (
	"regexp"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/query"
)

// A term that could be pasted text stays text. If it could also be another
// tool's syntax, the query gets a hint with that reading in our spelling.

// maxHints bounds the work of checking each hint's query.
const maxHints = 3

// suspicion is a part of the query, and what was perhaps meant there.
type suspicion struct {
	edit
	message string
}

// jsonMember is a member of an object, with the comma or brace that no filter has.
var jsonMember = regexp.MustCompile(`(^|\s)"[^"]+":\s*("[^"]*"|[\w.-]+)[,}]`)

// Hints returns the other readings of the query's text. A hint's query, if it has one, parses.
// It reads the query again, so that a Parse which needs no hints does not pay for them.
func (q *Query) Hints() []api.Hint {
	p := parser{src: q.Source, suspicious: true}
	if _, err := p.parse(); err != nil {
		return nil
	}
	var messages []string
	edits := map[string][]edit{}
	for _, d := range p.suspicions {
		if edits[d.message] == nil {
			messages = append(messages, d.message)
		}
		edits[d.message] = append(edits[d.message], d.edit)
	}
	var hints []api.Hint
	if len(q.mentions) > 0 && jsonMember.MatchString(q.Source) {
		message := `Text that looks like JSON was read as filters. To search for the text, put all of it in quotes.`
		messages, edits[message] = append(messages, message), []edit{{query.Span{Start: 0, End: len(q.Source)}, q.Verbatim()}}
	}
	if p.sawOption && !q.hasFilter() && len(q.Source) <= maxOfferedLength {
		message := "A - before a term left out the lines that have it. To search for text with a - in front, put it in quotes."
		messages, edits[message] = append(messages, message), []edit{{query.Span{Start: 0, End: len(q.Source)}, q.Verbatim()}}
	}
	for _, message := range messages[:min(len(messages), maxHints)] {
		hints = append(hints, q.hint(message, edits[message]))
	}
	return hints
}

// hint offers the edited query, if that is another one and would be accepted.
func (q *Query) hint(message string, edits []edit) api.Hint {
	meant := applyEdits(q.Source, edits)
	if other, err := Parse(meant); err != nil || meant == q.Source || len(other.ambiguities) > 0 {
		meant = ""
	}
	return api.Hint{Message: message, Query: meant}
}

// suspect notes that the next length bytes were perhaps meant as something else.
func (p *parser) suspect(length int, meant, message string) {
	if last := len(p.suspicions) - 1; last >= 0 && p.at < p.suspicions[last].End {
		return
	}
	p.suspicions = append(p.suspicions, suspicion{edit{query.Span{Start: p.at, End: p.at + length}, meant}, message})
}

var innerQuestionMark = regexp.MustCompile(`^[\pL\d]+(\?+[\pL\d]+)+$`)

// suspectTerm judges the text that comes next, as a value of field.
func (p *parser) suspectTerm(field string) {
	if !p.suspicious {
		return
	}
	rest := p.rest()
	word := firstWord(rest)
	switch operator := strings.ToUpper(word); {
	case operator == "AND" || operator == "OR" || operator == "NOT":
		p.suspectOperator(operator)
		return
	case !query.IsFilterField(field) && innerQuestionMark.MatchString(word):
		p.suspect(len(word), "/(?i)"+strings.ReplaceAll(word, "?", ".")+"/", "? was searched for as text. It is a wildcard only in a field's value.")
		return
	}
	p.suspectHabits(habits, field)
}

// suspectHabits notes the first of the habits that the text that comes next has.
func (p *parser) suspectHabits(list []habit, field string) {
	if !p.suspicious {
		return
	}
	rest := p.rest()
	rest = rest[:min(len(rest), maxHabitLength)]
	has := charactersOf(rest)
	for _, h := range list {
		if h.inFilter && !query.IsFilterField(field) || !has.meets(h.needs) {
			continue
		}
		parts := h.pattern.FindStringSubmatch(rest)
		if parts == nil || len(parts[1]) >= maxHabitLength {
			continue
		}
		if meant := h.respell(parts[1:]); meant != "" {
			p.suspect(len(parts[1]), meant, h.message)
			return
		}
	}
}

// suspectWholeValue judges the value that comes next, after the "=" or "!=" of a filter that started at an offset.
func (p *parser) suspectWholeValue(h head, start int) {
	if !p.suspicious {
		return
	}
	known := len(p.suspicions)
	if expr, ok := p.cutExpression(p.rest()); ok {
		p.suspect(len(expr)+len("//"), "/"+expr+"/", "An expression after = was searched for as text. It is written name:/expression/.")
	} else {
		p.suspectHabits(habits, h.name)
	}
	// Only a colon takes a group or an expression.
	if len(p.suspicions) > known && strings.IndexAny(p.suspicions[known].text, "(/") == 0 {
		d := &p.suspicions[known]
		d.Start, d.text = start, minusFor(h.operator)+spellName(h.name)+":"+d.text
	}
}

func (p *parser) suspectOperator(operator string) {
	hasNext := p.shapeOf(trimSpace(p.rest()[len(operator):])) != noShape
	isValue := strings.HasSuffix(p.src[:p.at], ":")
	if hasNext && !isValue && (operator == "NOT" && !p.isEnglishNot() || operator != "NOT" && p.previous != noShape) {
		p.suspect(len(operator), operator, "The words and, or and not were searched for as text. As operators, they are written in capitals.")
	}
}

var grepFlag = regexp.MustCompile(`^-[EFeivw]{1,3}\s+`)

// suspectMinus judges the "-" that comes next, which negates.
func (p *parser) suspectMinus() {
	word, _, _ := strings.Cut(firstWord(p.rest()), ")")
	if flag := grepFlag.FindString(p.rest()); flag != "" {
		p.suspect(len(flag), strings.Repeat("NOT ", min(1, strings.Count(flag, "v"))), "A - before a term leaves out the lines that have it. grep's flags are not needed.")
	} else if query.KindOf(word) != query.Untyped {
		p.suspect(len(word), query.Quote(word), "A - before a number left out the lines that have that number. A negative number goes in quotes.")
	} else if p.suspicious && commandOption.MatchString(p.rest()[1:]) {
		p.sawOption = true
	}
}
