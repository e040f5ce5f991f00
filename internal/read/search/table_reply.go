package search

import (
	"math"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/serve"
)

// replyOf returns the reply with some rows, but no summary.
func replyOf(columns query.Columns, rows []*query.Row) *api.Statistics {
	reply := &api.Statistics{Rows: make([]api.Row, len(rows)), By: columns.By, Functions: columns.Values, Error: map[string]float64{}}
	for i, row := range rows {
		reply.Rows[i] = api.Row{Time: row.Time, By: row.By, Quoted: quotedOf(row.By), Results: resultsOf(row.Values, reply)}
		if row.Before != nil {
			reply.Rows[i].Before = new(resultsOf(row.Before, reply))
		}
	}
	return reply
}

// resultsOf also notes the results' errors in the reply.
func resultsOf(values map[string]query.Result, reply *api.Statistics) api.Results {
	results := api.Results{Values: make(map[string]*float64, len(reply.Functions))}
	for _, label := range reply.Functions {
		switch result := values[label]; {
		case !result.Valid || math.IsInf(result.Number, 0):
			results.Values[label] = nil
		case result.Texts == nil:
			results.Values[label] = new(result.Number)
			if result.Error > reply.Error[label] {
				reply.Error[label] = roundUp(result.Error)
			}
		case result.Texts.IsList:
			results.SetList(label, result.Texts.Values)
			if result.Texts.More {
				results.More = append(results.More, label)
			}
		default:
			results.SetText(label, result.Texts.Values[0])
		}
	}
	return results
}

// roundUp gives a share in thousandths. It passes over what arithmetic's own rounding has added.
func roundUp(share float64) float64 { return max(math.Ceil(share*1000-1e-6), 1) / 1000 }

// quotedOf spells the values that JSON cannot carry. It is nil if there are none.
func quotedOf(values map[string]string) (quoted map[string]string) {
	for name, value := range values {
		if spelled := serve.Quoted(value); spelled != "" {
			if quoted == nil {
				quoted = map[string]string{}
			}
			quoted[name] = spelled
		}
	}
	return quoted
}
