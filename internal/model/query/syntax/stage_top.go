package syntax

import (
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
)

func init() { stages["top"] = stageSyntax{parse: (*parser).parseTop} }

func (p *parser) parseTop(q *Query, start int) error {
	values := q.Columns().Values
	if len(values) == 0 {
		return p.errorAt(start, "top ranks by the first function, and fields has dropped them all")
	}
	n, err := p.parseCount("top", query.MaxTop)
	if _, rest := q.Leading(); len(rest) > 0 && q.lateTopAt == 0 {
		q.lateTopAt = start
	}
	q.Table = append(q.Table, &query.Top{N: n, Column: values[0]})
	return err
}

// parseCount reads the number that the stage with this word takes.
func (p *parser) parseCount(word string, most int) (int, error) {
	digits, _, _ := strings.Cut(firstWord(p.rest()), ")")
	n, err := strconv.Atoi(digits)
	if err != nil || n < 1 || n > most {
		return 0, p.errorAt(p.at, "%s takes a number from 1 to %d", word, most)
	}
	p.at += len(digits)
	return n, nil
}
