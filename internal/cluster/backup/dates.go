package backup

import (
	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// DatesOf returns those of one batch.
func DatesOf(b *line.Batch) api.BatchDates {
	dates := api.BatchDates{Arrived: b.Arrival}
	if b.MinTime > b.Arrival {
		dates.Ahead = [][2]int64{{b.MinTime, b.MinTime}}
	}
	return dates
}

// JoinDates returns dates that cover both.
func JoinDates(a, b api.BatchDates) api.BatchDates {
	const maxSpans = 32
	a.Arrived = max(a.Arrived, b.Arrived)
	if len(b.Ahead) == 0 {
		return a
	}
	var spans []shardmap.Span
	for _, span := range a.Ahead {
		spans = append(spans, shardmap.Span{First: span[0], Last: span[1]})
	}
	for _, span := range b.Ahead {
		spans = shardmap.AddSpan(spans, shardmap.Span{First: span[0], Last: span[1]}, maxSpans)
	}
	a.Ahead = nil
	for _, span := range spans {
		a.Ahead = append(a.Ahead, [2]int64{span.First, span.Last})
	}
	return a
}
