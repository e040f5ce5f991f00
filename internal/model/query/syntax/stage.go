package syntax

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/model/query"
)

// stageSyntax is how a stage is typed. Each stage's file adds one to stages, under its word, which is also in the list Stages.
type stageSyntax struct {
	// parse reads what follows the word, and adds the stage to the query. start is where its "|" is.
	parse func(p *parser, q *Query, start int) error
	// shape, if set, is what the stage must look like to be a query's first, since its word also starts sentences in logs.
	shape *regexp.Regexp
}

var stages = map[string]stageSyntax{}

// typedStage is a stage's word, and where its "|" is.
type typedStage struct {
	word string
	at   int
}

// stageWords lists the words of the stages, in order.
func stageWords() []string { return slices.Sorted(maps.Keys(stages)) }

func isStageWord(word string) bool { return stages[word].parse != nil }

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
	known := firstWord(word)
	if (p.inWhere || p.start > 0) && !p.forRule { // The stage may end a condition or a subquery.
		known, _, _ = strings.Cut(known, ")")
	}
	if isStageWord(known) && !p.isPastedColumn(word) && p.hasShape(known, word) {
		return known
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
	for count := 0; p.nextStage() != ""; count++ {
		word, start := p.nextStage(), p.at
		switch {
		case count == query.MaxStages:
			return p.errorAt(start, "a query may have %d stages", query.MaxStages)
		case !helpOf(word).OnLines && q.Aggregate == nil:
			return p.errorAt(start, "%s comes after stats, as in | stats count() by host | top 10", word)
		case !helpOf(word).OnRows && q.Aggregate != nil:
			return p.errorAt(start, "%s works on lines, so it cannot follow stats", word)
		case word != "top" && unclearColumn(p.columns) != "":
			return p.errorAt(start, `%s could mean two things after this stats; give that function another name with "as"`, unclearColumn(p.columns))
		case q.Limit > 0 && (word == "where" || word == "sort"):
			return p.errorAt(start, "%s cannot follow a limit on lines: put it before the limit", word)
		case word == "stats" && (q.Limit > 0 || q.SortsLines()):
			return p.errorAt(start, "stats takes every line that matches, so sort and limit go after it")
		}
		q.staged, q.typed, p.inStages, p.textBars = true, append(q.typed, typedStage{word, start}), true, 0
		p.take("|")
		p.skipSpace()
		p.take(word)
		p.skipSpace()
		if err := stages[word].parse(p, q, start); err != nil {
			return err
		}
		if q.Aggregate != nil {
			p.columns = append([]string{}, q.Columns().Names()...)
		}
		if !p.atStageEnd() && p.rest()[0] != ')' {
			if parts := barWord.FindStringSubmatch(p.rest()); parts != nil {
				return p.errorAt(p.at, "%s", explainStage(parts[1]))
			}
			return p.errorAt(p.at, `expected the end of the query, or " | " and one of %s`, strings.Join(stageWords(), ", "))
		}
	}
	return nil
}

// parseSource reads the field that is named next, or else gives the message.
func (p *parser) parseSource(q *Query) (from string, err error) {
	saidFrom := p.takeKeyword("from")
	if saidFrom || !p.atStageEnd() && p.rest()[0] != '|' {
		return p.parseStageField(q)
	}
	return query.MessageField, nil
}

// takeKeyword takes a word, in any letter case, with the spaces around it.
func (p *parser) takeKeyword(word string) bool {
	p.skipSpace()
	rest := p.rest()
	if len(rest) < len(word) || !strings.EqualFold(rest[:len(word)], word) || !endsTerm(rest[len(word):]) && !strings.ContainsAny(rest[len(word):][:1], ",(") {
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

// HasStages reports whether the query's text has a stage of any kind.
func (q *Query) HasStages() bool { return q.staged }

// LinesSource returns the query as it was typed, up to its stats stage, and with no sort or limit. It ends with any stage that the stats implies.
func (q *Query) LinesSource() string {
	var left []edit
	for i, s := range q.typed {
		end := len(q.Source)
		if i+1 < len(q.typed) {
			end = q.typed[i+1].at
		}
		if s.word == "sort" || s.word == "limit" || q.Aggregate != nil && s.at >= q.statsAt {
			left = append(left, edit{Span: query.Span{Start: s.at, End: end}})
		}
	}
	return cmp.Or(strings.TrimSpace(applyEdits(q.Source, left)), "*") + q.implied
}

// GoesByFields reports whether the By of each row of the answer has just the values that its lines have in the fields of those names.
func (q *Query) GoesByFields() bool {
	isBinned := func(g query.Group) bool { return g.Width != "" }
	regroups := func(s typedStage) bool {
		return s.at > q.statsAt && (s.word == "stats" || s.word == "rename" && len(q.Aggregate.By) > 0)
	}
	return !slices.ContainsFunc(q.Aggregate.By, isBinned) && !slices.ContainsFunc(q.typed, regroups) && len(q.Columns().By) == len(q.Aggregate.By)
}

// Making returns a query for every line, with those of q's stages that make fields. It is "" if none can make the named one.
func (q *Query) Making(name string) string {
	if !q.MayMake(name) {
		return ""
	}
	return q.Unfiltered().String()
}
