package query

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// MaxStages bounds the stages of a query.
const MaxStages = 32

// StageOp is the kind of a Stage.
type StageOp uint8

// The stages that work on one line at a time.
const (
	Extract StageOp = iota
	JSON
	Logfmt
	Size
	Where
)

// SizeField is the field that a Size stage makes.
const SizeField = "line_bytes"

// Stage adds fields to a line, or tests it.
type Stage struct {
	Op StageOp
	// From is the field whose text gives the new fields, or MessageField. It is empty in a Size or a Where.
	From string
	// Filter is a Where's test.
	Filter *Node

	expression *expression // of an Extract
	typed      string      // from its "|" on, unless it is a Where
}

var stageWords = []string{"extract", "json", "logfmt", "size", "where", "stats", "top"}

// nextStage returns the word of the stage whose "|" comes next, or "" if none does.
func (p *parser) nextStage() string {
	rest, ok := strings.CutPrefix(p.rest(), "|")
	if !ok {
		return ""
	}
	before, _ := utf8.DecodeLastRuneInString(p.src[:p.at])
	word := trimSpace(rest)
	if p.at > 0 && !unicode.IsSpace(before) || len(word) == len(rest) {
		return ""
	}
	for _, known := range stageWords {
		after, ok := strings.CutPrefix(word, known)
		if ok && (after == "" || trimSpace(after) != after) && !p.isPastedColumn(word) {
			return known
		}
	}
	return ""
}

// atStageEnd skips spaces, and reports whether the query ends there or another stage begins.
func (p *parser) atStageEnd() bool {
	p.skipSpace()
	return p.rest() == "" || p.nextStage() != ""
}

// parseStages reads stages for as long as one comes next.
func (p *parser) parseStages(q *Query) error {
	for stages := 0; p.nextStage() != ""; stages++ {
		word, start := p.nextStage(), p.at
		switch {
		case stages == MaxStages:
			return p.errorAt(start, "a query may have %d stages", MaxStages)
		case word == "top" && q.Stats == nil:
			return p.errorAt(start, "top comes after stats, as in | stats count() by host | top 10")
		case q.Stats != nil && (word != "top" || q.Stats.Top > 0):
			return p.errorAt(start, "only one top may follow stats")
		}
		q.staged, p.textBars = true, 0
		p.take("|")
		p.skipSpace()
		p.take(word)
		p.skipSpace()
		if err := p.parseStage(q, word, start); err != nil {
			return err
		}
		if last := len(q.Stages) - 1; last >= 0 && q.Stages[last].Op != Where && q.Stages[last].typed == "" {
			q.Stages[last].typed = strings.TrimSpace(p.src[start:p.at])
		}
		if !p.atStageEnd() && word != "where" {
			if parts := barWord.FindStringSubmatch(p.rest()); parts != nil {
				return p.errorAt(p.at, "%s", explainStage(parts[1]))
			}
			return p.errorAt(p.at, `expected the end of the query, or " | " and one of %s`, strings.Join(stageWords, ", "))
		}
	}
	return nil
}

func (p *parser) parseStage(q *Query, word string, start int) error {
	switch word {
	case "extract":
		return p.parseExtract(q)
	case "json":
		return p.parseSource(q, Stage{Op: JSON})
	case "logfmt":
		return p.parseSource(q, Stage{Op: Logfmt})
	case "size":
		q.Stages = append(q.Stages, Stage{Op: Size})
		return nil
	case "where":
		return p.parseWhere(q)
	case "stats":
		return p.parseStats(q, start)
	}
	return p.parseTop(q.Stats)
}

// parseSource adds a stage, which reads the field that is named next, or else the message.
func (p *parser) parseSource(q *Query, s Stage) (err error) {
	s.From = MessageField
	saidFrom := p.takeKeyword("from")
	if saidFrom || !p.atStageEnd() && p.rest()[0] != '|' {
		s.From, err = p.parseStageField(q)
	}
	q.Stages = append(q.Stages, s)
	return err
}

// extractOperand ends at the first slash that only a source or another stage follows, so that paths need no escapes.
var extractOperand = regexp.MustCompile(`(?s)^/((?:[^\\]|\\.)*?)/(?:\s*$|\s+from\s|\s+\|\s)`)

func (p *parser) parseExtract(q *Query) error {
	start := p.at
	parts := extractOperand.FindStringSubmatch(p.rest())
	if parts == nil {
		return p.errorAt(start, `expected an expression between slashes, as in extract /order (?P<order>\S+)/`)
	}
	p.at += len(parts[1]) + len("//")
	leaf, err := p.parseRegexp("", parts[1], start)
	if err != nil {
		return err
	}
	names := leaf.expression.re.SubexpNames()
	if strings.Join(names, "") == "" {
		return p.errorAt(start, `the expression has no named group to make a field of, such as (?P<order>\S+)`)
	}
	if slices.ContainsFunc(names, isReserved) {
		return p.errorAt(start, "a group cannot be named time or message")
	}
	return p.parseSource(q, Stage{Op: Extract, expression: leaf.expression})
}

func (p *parser) parseWhere(q *Query) error {
	known := len(p.mentions)
	p.textParens, p.textBars, p.previous, p.inWhere = 0, 0, noShape, true
	filter, err := p.parseOr("")
	if err != nil {
		return err
	}
	stored := slices.DeleteFunc(p.mentions[known:], func(m mention) bool { return q.MayMake(m.Name) })
	p.mentions = p.mentions[:known+len(stored)]
	if len(q.Stages) == 0 || filter.isOfPatterns() { // It tests the line as it was stored, so the index can serve.
		q.Root = combine(And, []*Node{q.Root, filter})
	} else {
		q.Stages = append(q.Stages, Stage{Op: Where, Filter: filter})
	}
	return nil
}

// takeKeyword takes a word, in any letter case, with the spaces around it.
func (p *parser) takeKeyword(word string) bool {
	p.skipSpace()
	rest := p.rest()
	if len(rest) < len(word) || !strings.EqualFold(rest[:len(word)], word) || !endsTerm(rest[len(word):]) {
		return false
	}
	p.at += len(word)
	p.skipSpace()
	return true
}

// parseName reads quoted text, or a word that has none of a stage's punctuation.
func (p *parser) parseName() (name string, err error) {
	p.skipSpace()
	start := p.at
	if startsQuote(p.rest()) {
		name, err = p.takeQuoted()
	} else {
		length := strings.IndexFunc(p.rest()+" ", func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`,()|"*`, r) })
		name = p.rest()[:length]
		p.at += length
	}
	if err == nil && name == "" {
		return "", p.errorAt(start, "expected a name")
	}
	return name, err
}

// parseStageField reads the name of a field that a stage uses, and mentions it if it must be a stored one.
func (p *parser) parseStageField(q *Query) (string, error) {
	p.skipSpace()
	start := p.at
	name, err := p.parseName()
	switch {
	case err != nil:
		return "", err
	case name == "time":
		return "", p.errorAt(start, "time is not a field: to divide by time, give a step")
	case !q.MayMake(name):
		p.mentions = append(p.mentions, mention{Field: Field{Name: name}, Span: Span{start, p.at}, termEnd: p.at})
	}
	return name, nil
}

// HasStages reports whether the query's text has a stage of any kind.
func (q *Query) HasStages() bool { return q.staged }

// ErrorAt returns the *Error for a mistake at an offset of the query.
func (q *Query) ErrorAt(offset int, format string, args ...any) error {
	p := parser{src: q.Source}
	return p.errorAt(offset, format, args...)
}

// Making returns a query for every line, with those of q's stages that make fields. It is "" if none can make the named one.
func (q *Query) Making(name string) string {
	if !q.MayMake(name) {
		return ""
	}
	parts := []string{"*"}
	for _, s := range q.Stages {
		if s.Op != Where {
			parts = append(parts, s.typed)
		}
	}
	return strings.Join(parts, " ")
}
