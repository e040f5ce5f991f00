package syntax

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/model/query"
)

// stageSyntax is how a stage is typed. Each stage's file adds one to stages, under its word.
type stageSyntax struct {
	// onRows says that the stage comes after stats. Any other comes before that, or is it.
	onRows bool
	// parse reads what follows the word, and adds the stage to the query. start is where its "|" is.
	parse func(p *parser, q *Query, start int) error
}

var stages = map[string]stageSyntax{}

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
	if known := firstWord(word); isStageWord(known) && !p.isPastedColumn(word) {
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
		case stages[word].onRows && q.Aggregate == nil:
			return p.errorAt(start, "%s comes after stats, as in | stats count() by host | top 10", word)
		case !stages[word].onRows && q.Aggregate != nil:
			return p.errorAt(start, "%s works on lines, so it cannot follow stats", word)
		}
		q.staged, p.textBars = true, 0
		p.take("|")
		p.skipSpace()
		p.take(word)
		p.skipSpace()
		if err := stages[word].parse(p, q, start); err != nil {
			return err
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
		p.mentions = append(p.mentions, mention{Field: Field{Name: name}, Span: query.Span{Start: start, End: p.at}, termEnd: p.at})
	}
	return name, nil
}

// HasStages reports whether the query's text has a stage of any kind.
func (q *Query) HasStages() bool { return q.staged }

// RefuseStats returns an *Error if the query gives a table, for a caller that needs lines.
func (q *Query) RefuseStats() error {
	if q.Aggregate == nil {
		return nil
	}
	p := parser{src: q.Source}
	return p.errorAt(q.statsAt, `a query with stats gives a table, not lines: run it with "shardlight search" or /api/v1/stats`)
}

// LinesSource returns the query as it was typed, up to its stats stage.
func (q *Query) LinesSource() string {
	return cmp.Or(strings.TrimSpace(strings.TrimSuffix(strings.TrimSpace(q.Source), q.statsText())), "*")
}

// Making returns a query for every line, with those of q's stages that make fields. It is "" if none can make the named one.
func (q *Query) Making(name string) string {
	if !q.MayMake(name) {
		return ""
	}
	return q.Unfiltered().String()
}
