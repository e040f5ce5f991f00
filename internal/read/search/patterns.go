package search

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// patterns serves /api/v1/patterns.
func patterns(c *Call) error {
	request, limit, err := c.patternsRequest()
	if err != nil {
		return err
	}
	beforeFilter, err := spellBeforeFilter(c.parsed)
	if err != nil && c.given == nil { // Another language's plan may have no spelling, and needs none.
		return err
	}
	reply, missing, err := c.sums().Patterns(request, limit)
	if err != nil {
		return err
	}
	items := reply.Patterns
	reply.Patterns = []api.Pattern{}
	c.wantsAdvice, c.matched = true, reply.Total
	since := request.From - request.Compare
	if _, horizon := c.latestHorizon(); horizon != 0 && since < horizon && horizon <= request.From {
		c.Hints = append(c.Hints, api.Hint{Message: "The earlier range reaches past the retention, so patterns may only seem to be new or surging."})
	}
	for i := range items {
		if sample := items[i].Sample; sample != nil && c.span != nil {
			sample.Cluster = cmp.Or(sample.Cluster, c.span.Self)
		}
		items[i].Query = beforeFilter + items[i].Filter
		if len(items[i].Query) > syntax.MaxLength {
			return fmt.Errorf("the query is too long to be narrowed to a pattern: both may have %d bytes", syntax.MaxLength)
		}
	}
	return finishListSince(c, since, reply, &reply.Summary, c.auditSamples(items), missing)
}

// spellBeforeFilter returns what stands before a pattern's terms in a query for those lines of q.
func spellBeforeFilter(q *syntax.Query) (string, error) {
	// q does not have this term already. It has whatever could close a slash or a quote that q has as text.
	term := query.SpellPattern(rand.Text() + "/ ]/ ' ’ ` ” ")
	narrowed, err := q.Narrow(term)
	return strings.TrimSuffix(narrowed, term), err
}

func (c *Call) patternsRequest() (request msg.Count, limit int, err error) {
	var rangeless string
	if c.Form.Get("compare") != "" {
		rangeless = "a comparison of patterns"
	}
	q, err := c.planFor(rangeless)
	if err != nil {
		return request, 0, err
	}
	step, err := c.Duration("step", 0, math.MaxInt64)
	if err != nil {
		return request, 0, err
	}
	compare, err := c.Duration("compare", 0, math.MaxInt64)
	if err != nil {
		return request, 0, err
	}
	wanted, err := c.number("limit")
	if err != nil {
		return request, 0, err
	}
	if err := c.Range(); err != nil {
		return request, 0, err
	}
	request = msg.Count{Plan: q, From: c.From, To: c.To, Step: int64(step), By: query.MessageField, Aggregate: msg.CountTemplates, Compare: int64(compare)}
	switch steps, _ := request.TrendSteps(); {
	case wanted > api.MaxPatterns:
		return request, 0, fmt.Errorf("limit may be at most %d, and is %d", api.MaxPatterns, wanted)
	case steps > msg.MaxTrendSteps:
		return request, 0, fmt.Errorf("a trend may have %d steps, and this one would have %d: use a longer step", msg.MaxTrendSteps, steps)
	case c.From < math.MinInt64+request.Compare:
		return request, 0, errors.New("compare reaches back past 1677, before which there are no timestamps")
	case wanted == 0:
		wanted = api.MaxPatterns
	}
	return request, int(wanted), nil
}
