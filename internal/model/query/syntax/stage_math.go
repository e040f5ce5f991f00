package syntax

import (
	"regexp"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
)

func init() {
	stages["math"] = stageSyntax{parse: (*parser).parseMath, shape: regexp.MustCompile(`^math\s[^|]*(?:\sas\s|[-+*/(])`)}
}

// parseMath reads what follows the word math.
//
//	sum "as" name { "," sum "as" name }
//	sum     = product { ("+" | "-") product }
//	product = factor { ("*" | "/") factor }
//	factor  = "-" factor | [ "round" | "floor" | "abs" ] "(" sum ")" | number | duration | field
func (p *parser) parseMath(q *Query, _ int) error {
	s := new(query.Math)
	var columns query.Columns
	if q.Aggregate != nil {
		columns = q.Columns()
	}
	q.add(s) // Each formula can use those before it.
	return p.parseList("math", func() error {
		e := exprParser{parser: p, q: q}
		if err := e.parseLevel(0); err != nil {
			return err
		}
		name, offset, err := p.parseNewName(helpOf("math").Form)
		if err != nil {
			return err
		}
		s.Formulas = append(s.Formulas, query.Formula{Name: name, Expr: e.expr})
		if q.Aggregate == nil {
			return nil
		}
		if !slices.Contains(p.columns, name) {
			p.columns = append(p.columns, name)
		}
		if slices.Contains(columns.By, name) {
			return p.errorAt(offset, "the rows go by %s, so the result needs another name", spellName(name))
		}
		return nil
	})
}

type exprParser struct {
	*parser
	q       *Query
	expr    query.Expr
	factors int
}

// precedence has the operators, those that bind least first.
var precedence = []string{"+-", "*/"}

func (e *exprParser) parseLevel(level int) error {
	if level == len(precedence) {
		return e.parseFactor()
	}
	err := e.parseLevel(level + 1)
	for e.skipSpace(); err == nil && e.rest() != "" && strings.Contains(precedence[level], e.rest()[:1]); e.skipSpace() {
		operator := e.rest()[:1]
		e.at++
		err = e.parseLevel(level + 1)
		e.expr = append(e.expr, query.Step{Op: operator})
	}
	return err
}

var (
	mathConstant = regexp.MustCompile(`^(?:[\d.]+[eE][-+]?\d+|[\d.][\pL\d.]*)`)
	mathName     = regexp.MustCompile(`^[\pL_@][\pL\d_.]*`)
)

// maxFactors keeps an expression within query.MaxExprNodes, since a factor and its operator take at most three steps.
const maxFactors = query.MaxExprNodes / 3

func (e *exprParser) parseFactor() error {
	e.skipSpace()
	e.factors++
	start, word := e.at, mathName.FindString(firstWord(e.rest()))
	isCall := word != "" && strings.HasPrefix(e.rest()[len(word):], "(")
	if label, ok := e.takeLabel(); ok {
		e.expr = append(e.expr, query.Step{Op: query.FieldStep, Text: label})
		return e.checkSize(start)
	}
	if err := e.checkSize(start); err != nil {
		return err
	}
	switch constant := mathConstant.FindString(firstWord(e.rest())); {
	case e.take("-"):
		e.expr = append(e.expr, query.Step{Op: query.ConstantStep, Text: "0"})
		err := e.parseFactor()
		e.expr = append(e.expr, query.Step{Op: "-"})
		return err
	case e.take("("):
		return e.parseInside(start)
	case isCall && query.MathFunctions[word] != nil:
		e.at += len(word) + len("(")
		err := e.parseInside(start + len(word))
		e.expr = append(e.expr, query.Step{Op: word})
		return err
	case isCall:
		return e.errorAt(start, "math has only the functions round, floor and abs; others belong in stats, as in | stats sum(f) as total | math total / 2 as half")
	case constant != "":
		if kind := query.KindOf(constant); kind != query.Number && kind != query.Duration {
			return e.errorAt(start, "%s is no number, and no duration such as 250ms or 1h30m; a field with that name goes in quotes", constant)
		}
		e.at += len(constant)
		e.expr = append(e.expr, query.Step{Op: query.ConstantStep, Text: constant})
		return nil
	}
	name, err := e.parseOperandName(e.q, func() (string, error) { return e.parseFieldName(word) }, false)
	e.expr = append(e.expr, query.Step{Op: query.FieldStep, Text: name})
	return err
}

func (e *exprParser) checkSize(offset int) error {
	if e.factors > maxFactors {
		return e.errorAt(offset, "an expression may have %d operands, signs and parentheses", maxFactors)
	}
	return nil
}

// parseFieldName reads a name in quotes, or else the word that comes next. A hyphen there would be a minus.
func (e *exprParser) parseFieldName(word string) (string, error) {
	switch {
	case startsQuote(e.rest()):
		return e.parseName()
	case word == "" || strings.EqualFold(word, "as"):
		return "", e.errorAt(e.at, "expected a field, a number or a parenthesis, as in %s", helpOf("math").Form)
	}
	e.at += len(word)
	return word, nil
}

// parseInside reads what follows the "(" at an offset.
func (e *exprParser) parseInside(open int) error {
	if err := e.parseLevel(0); err != nil {
		return err
	}
	switch {
	case strings.HasPrefix(e.rest(), ","):
		return e.errorAt(e.at, "round, floor and abs take one number; for two decimals, write round(x * 100) / 100")
	case !e.take(")"):
		return e.errorAt(open, `expected one of + - * / or the ")" that closes this "("`)
	}
	return nil
}
