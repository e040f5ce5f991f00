package query

import (
	"slices"
	"strconv"
	"strings"
)

// The limits on a stats stage.
const (
	MaxFunctions = 32
	MaxByFields  = 16
	MaxTop       = 10_000
)

// Stats is a stats stage, with the top that may follow it. Package agg knows the functions.
type Stats struct {
	Functions []Function
	By        []string
	// Top is how many rows to keep, or 0 for all.
	Top int
	// Offset is where the stage's "|" is in the query.
	Offset int
}

// Function is one column of a stats stage, such as p99(took_ms).
type Function struct {
	// Name is in lower case. Field is empty if the parentheses are.
	Name, Field string
	// Label names the results: it is the name given with "as", or else the call.
	Label string
	// Offset is where the function is in the query.
	Offset int
}

// parseStats reads what follows the word stats.
//
//	function { "," function } [ "by" field { "," field } ]
func (p *parser) parseStats(q *Query, start int) error {
	stats := &Stats{Offset: start}
	for more := true; more; more = p.takeComma() {
		f, err := p.parseFunction(q)
		switch {
		case err != nil:
			return err
		case len(stats.Functions) == MaxFunctions:
			return p.errorAt(f.Offset, "stats may have %d functions", MaxFunctions)
		case slices.ContainsFunc(stats.Functions, func(other Function) bool { return other.Label == f.Label }):
			return p.errorAt(f.Offset, `two functions are called %s; rename one with "as"`, f.Label)
		}
		stats.Functions = append(stats.Functions, f)
	}
	for more := p.takeKeyword("by"); more; more = p.takeComma() {
		offset := p.at
		name, err := p.parseStageField(q)
		switch {
		case err != nil:
			return err
		case len(stats.By) == MaxByFields:
			return p.errorAt(offset, "stats may go by %d fields", MaxByFields)
		case slices.Contains(stats.By, name):
			return p.errorAt(offset, "this field is named twice")
		}
		stats.By = append(stats.By, name)
	}
	q.Stats = stats
	if !p.atStageEnd() && !strings.HasPrefix(p.rest(), "|") {
		return p.errorAt(p.at, "expected a comma or the end of the stage, as in stats count(), max(took_ms) by service, host")
	}
	return nil
}

func (p *parser) takeComma() bool {
	p.skipSpace()
	taken := p.take(",")
	p.skipSpace()
	return taken
}

func (p *parser) parseFunction(q *Query) (Function, error) {
	f := Function{Offset: p.at}
	name, err := p.parseName()
	if err != nil || !p.take("(") {
		return f, p.errorAt(f.Offset, "expected a function with its parentheses, such as count() or p99(took_ms)")
	}
	f.Name = strings.ToLower(name)
	p.skipSpace()
	start := p.at
	if !strings.HasPrefix(p.rest(), ")") && !p.take("*") {
		f.Field, err = p.parseStageField(q)
		if err != nil {
			return f, err
		}
	}
	f.Label = f.Name + "(" + p.src[start:p.at] + ")"
	p.skipSpace()
	if !p.take(")") {
		return f, p.errorAt(p.at, `expected ")": a function takes one field`)
	}
	if p.takeKeyword("as") {
		f.Label, err = p.parseName()
	}
	return f, err
}

func (p *parser) parseTop(stats *Stats) error {
	start := p.at
	digits, _ := cutDigits(p.rest())
	n, err := strconv.Atoi(digits)
	if err != nil || n < 1 || n > MaxTop {
		return p.errorAt(start, "top takes a number from 1 to %d", MaxTop)
	}
	p.at += len(digits)
	stats.Top = n
	return nil
}
