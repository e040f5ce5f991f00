package logql

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/query"
)

// Error is a mistake in a query, or something in it that is not supported.
type Error struct {
	Line, Column int
	Reason       string
}

func (e *Error) Error() string {
	return fmt.Sprintf("parse error at line %d, col %d: %s", e.Line, e.Column, e.Reason)
}

// parser reads one token at a time. It reports a mistake by a panic with an *Error.
type parser struct {
	text string
	// token starts at this offset. It is empty at the end.
	token  string
	offset int

	budget, checked   query.Budget
	operands, filters int
	// named has the labels that the present selection names.
	named []string
}

var (
	blanks    = regexp.MustCompile(`^(?:\s+|#.*)*`)
	nextToken = regexp.MustCompile(`^(?s:[a-zA-Z_]\w*|(?:\d+\.?\d*|\.\d+)(?:[eE][-+]\d+)?[\w.µ]*|"(?:[^"\\]|\\.)*"|` + "`[^`]*`" + `|--strict|--keep-empty|[|!][=~>]|=[~=]|[<>]=|.|$)`)
)

func (p *parser) tokenAfter(offset int) (token string, at int) {
	offset += len(blanks.FindString(p.text[offset:]))
	return nextToken.FindString(p.text[offset:]), offset
}

// take returns the token, and moves to the next.
func (p *parser) take() string {
	token := p.token
	p.token, p.offset = p.tokenAfter(p.offset + len(token))
	return token
}

// peek returns the token after the present one.
func (p *parser) peek() string {
	token, _ := p.tokenAfter(p.offset + len(p.token))
	return token
}

// at reports whether the token is one of some, in any letter case.
func (p *parser) at(tokens ...string) bool {
	for _, token := range tokens {
		if strings.EqualFold(p.token, token) {
			return true
		}
	}
	return false
}

func (p *parser) accept(tokens ...string) bool { return p.at(tokens...) && p.take() != "" }

func (p *parser) expect(tokens ...string) string {
	if !p.at(tokens...) {
		p.unexpected(strings.Join(tokens, " or "))
	}
	return p.take()
}

func (p *parser) unexpected(wanted string) {
	switch p.token {
	case "":
		p.fail("the query ends where %s should be", wanted)
	case `"`, "`":
		p.fail("this string is not closed")
	}
	p.fail("expected %s, and found %.60s", wanted, p.token)
}

func (p *parser) fail(format string, args ...any) {
	before := p.text[:p.offset]
	panic(&Error{1 + strings.Count(before, "\n"), p.offset - strings.LastIndexByte(before, '\n'), fmt.Sprintf(format, args...)})
}

func (p *parser) check(err error) {
	if err != nil {
		p.fail("%v", err)
	}
}

func isName(token string) bool   { return token != "" && query.LabelName(token) == token }
func isString(token string) bool { return len(token) > 1 && (token[0] == '"' || token[0] == '`') }
func isAmount(token string) bool { return token != "" && (token[0]-'0' < 10 || token[0] == '.') }

// label reads a label's name, and notes it.
func (p *parser) label() string {
	if !isName(p.token) {
		p.unexpected("a label")
	}
	if p.token == "__tenant_id__" { // Read as an absent label, it would give a wrong answer.
		p.fail("__tenant_id__ is not supported: name the datasets in X-Scope-OrgID")
	}
	p.named = append(p.named, p.token)
	return p.take()
}

func (p *parser) quoted() string {
	if !isString(p.token) {
		p.unexpected("a quoted string")
	}
	if p.token[0] == '`' {
		return strings.Trim(p.take(), "`")
	}
	text, err := strconv.Unquote(p.token)
	if err != nil {
		p.fail("this string has a bad escape or a line break: double each backslash, or use backquotes")
	}
	p.take()
	return text
}

func (p *parser) number() float64 {
	number, err := strconv.ParseFloat(p.token, 64)
	if err != nil || !isAmount(p.token) {
		p.unexpected("a number")
	}
	p.take()
	return number
}

// maxDuration keeps sums of times and durations within an int64.
const maxDuration = 20 * 365 * 24 * time.Hour

// ParseDuration reads a duration such as 1h30m, 7d or 1y, of up to 20 years.
func ParseDuration(text string) (time.Duration, bool) {
	var years uint64
	if digits, rest, found := strings.Cut(text, "y"); found {
		var err error
		years, err = strconv.ParseUint(digits, 10, 5)
		if err != nil {
			return 0, false
		}
		text = rest
		if rest == "" {
			text = "0s"
		}
	}
	d, ok := api.ParseDuration(text)
	whole := time.Duration(years) * 365 * 24 * time.Hour
	return whole + d, ok && d >= 0 && d <= maxDuration-whole
}

func (p *parser) duration() time.Duration {
	d, ok := ParseDuration(p.token)
	if !ok {
		p.unexpected("a duration such as 5m")
	}
	p.take()
	return d
}

// list reads items between commas.
func (p *parser) list(item func()) {
	for item(); p.accept(","); {
		item()
	}
}
