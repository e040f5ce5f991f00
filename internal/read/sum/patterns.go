package sum

import (
	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/template"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Patterns run as a count by template, so their rounds and diverted batches are those of a counter. The gateway
// folds the templates into patterns. If a shard had too many to send, the recount has it count the leading patterns
// themselves. Every count that is listed is therefore exact. A last round fetches a line of each pattern.

// A shard may send templateBytesEach at first, but all of them together at least firstCountBytes and at most maxTemplateBytes.
const templateBytesEach, maxTemplateBytes = 64 << 10, 24 << 20

// Patterns admits the call, and lists up to limit patterns of a count by template. They have no Query, and the reply has no summary.
func (c *Call) Patterns(request msg.Count, limit int) (_ *api.Patterns, missing func(line.ShardID) string, err error) {
	if err := c.Admit(request.Plan, firstCountBytes); err != nil {
		return nil, nil, err
	}
	credit := min(max(c.Sources*templateBytesEach, firstCountBytes), maxTemplateBytes)
	if credit > firstCountBytes && !c.Take(credit-firstCountBytes) {
		credit = firstCountBytes
	}
	t := &patternTable{call: c, request: request, credit: credit, limit: limit}
	lacks, err := c.run(t)
	if err != nil {
		return nil, nil, err
	}
	t.addSamples(t.listed)
	return t.reply(), lacks.missing, nil
}

// reply returns the reply, but for its summary.
func (t *patternTable) reply() *api.Patterns {
	reply := &api.Patterns{Patterns: []api.Pattern{}, Total: int64(t.total), Unlisted: int64(t.total)}
	for _, p := range t.listed {
		reply.Patterns, reply.Unlisted = append(reply.Patterns, t.describe(p)), reply.Unlisted-int64(p.lines)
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
