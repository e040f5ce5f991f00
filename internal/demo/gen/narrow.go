package gen

import (
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Narrowing returns the steps by which someone closes in on a random line of [from, to).
// The first is text from the line. Each later one adds its service, level or host, or more of its text.
func (q *Queries) Narrowing(from, to time.Time) (steps []Filter) {
	q.from, q.to = from, to
	var filter Filter
	var additions []Filter
	q.sample(func(r *line.Record) string {
		filter = q.pastedTerms(r)
		if len(filter) == 0 {
			return ""
		}
		additions = []Filter{
			{{Field: "service", Value: strings.Clone(field(r, "service"))}},
			{{Field: "level", Value: strings.Clone(field(r, "level"))}},
			{{Op: Exact, Field: "host", Value: strings.Clone(field(r, "host"))}},
			q.pastedTerms(r),
		}
		return filter[0].Value
	})
	steps = append(steps, filter)
	for range min(len(additions), 1+q.below(3)) {
		i := q.below(len(additions))
		filter = slices.Concat(filter, additions[i])
		steps, additions = append(steps, filter), slices.Delete(additions, i, i+1)
	}
	return steps
}
