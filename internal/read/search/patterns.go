package search

import (
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/model/template"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Patterns run as a count by template, so their rounds and diverted batches are those of a counter. The gateway
// folds the templates into patterns. If a shard had too many to send, the second pass has it count the leading patterns
// themselves. Every count that is listed is therefore exact. A last round fetches a line of each pattern.

// A shard may send templateBytesEach at first, but all of them together at least firstCountBytes and at most maxTemplateBytes.
const templateBytesEach, maxTemplateBytes = 64 << 10, 24 << 20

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
	credit := min(max(c.Shards*templateBytesEach, firstCountBytes), maxTemplateBytes)
	if err := c.Admit(firstCountBytes, false); err != nil {
		return err
	}
	if credit > firstCountBytes && !c.permit.Take(credit-firstCountBytes) {
		credit = firstCountBytes
	}
	t := &patternTable{call: c, request: request, credit: credit, limit: limit}
	lacks, err := c.run(t)
	if err != nil {
		return err
	}
	reply := t.reply()
	t.addSamples(t.listed)
	c.wantsAdvice, c.matched = true, reply.Total
	since := request.From - request.Compare
	if _, horizon := c.latestHorizon(); horizon != 0 && since < horizon && horizon <= request.From {
		c.Hints = append(c.Hints, api.Hint{Message: "The earlier range reaches past the retention, so patterns may only seem to be new or surging."})
	}
	items := make([]api.Pattern, len(t.listed))
	for i, p := range t.listed {
		items[i] = t.describe(p)
		items[i].Query = beforeFilter + items[i].Filter
		if len(items[i].Query) > syntax.MaxLength {
			return fmt.Errorf("the query is too long to be narrowed to a pattern: both may have %d bytes", syntax.MaxLength)
		}
	}
	return finishListSince(c, since, reply, &reply.Summary, c.auditSamples(items), lacks.missing)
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

// reply returns the reply, but for its patterns and its summary.
func (t *patternTable) reply() *api.Patterns {
	reply := &api.Patterns{Patterns: []api.Pattern{}, Total: int64(t.total), Unlisted: int64(t.total)}
	for _, p := range t.listed {
		reply.Unlisted -= int64(p.lines)
	}
	reply.Truncated = reply.Unlisted > 0
	if t.request.Step > 0 {
		_, first := t.request.TrendSteps()
		reply.TrendFrom = stepStart(first, t.request.Step)
	}
	return reply
}

func (t *patternTable) describe(p *patternRow) api.Pattern {
	out := api.Pattern{Pattern: template.Show(p.text), Count: int64(p.lines), Filter: query.SpellPattern(p.text), Sample: p.sample, SampleCut: p.sampleCut}
	for _, exception := range t.exceptions(p) {
		out.Filter += " -" + query.SpellPattern(exception)
	}
	if t.request.Compare > 0 {
		out.Before, out.Change = new(int64(p.before)), p.change()
	}
	for _, lines := range p.trend {
		out.Trend = append(out.Trend, int64(lines))
	}
	return out
}
