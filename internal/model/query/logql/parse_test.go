package logql_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/logql"
)

// eachExample visits the queries of a file, which says of each whether it is ok, unsupported, meaningless or malformed.
func eachExample(t testing.TB, visit func(verdict, text string)) {
	file, err := os.ReadFile("testdata/queries.txt")
	if err != nil {
		t.Fatal(err)
	}
	for row := range strings.Lines(string(file)) {
		verdict, text, _ := strings.Cut(row, "\t")
		visit(verdict, text)
	}
}

var schema = logql.Schema{Stream: []string{"app"}, Respelled: func(string) ([]string, error) { return nil, nil }}

// plansOf returns the plans that a query sends, as the nodes get them.
func plansOf(t *testing.T, text string) (plans []*query.Plan, err error) {
	send := func(plan *query.Plan, _, _ int64, _ time.Duration) ([]agg.Timeline, error) {
		encoded, err := plan.Encode()
		if err != nil {
			return nil, err
		}
		plan, err = encoded.Decode()
		if err != nil {
			t.Fatal(text, err)
		}
		plans = append(plans, plan)
		return nil, err
	}
	e, err := logql.Parse(text)
	if err != nil {
		return nil, err
	}
	if logs, ok := e.(*logql.Logs); ok {
		plan, err := logs.Plan(schema)
		if err == nil {
			_, err = send(plan, 0, 0, 0)
		}
		return plans, err
	}
	v := logql.Evaluator{End: int64(time.Minute), Step: time.Minute, Sums: send, SchemaOf: func(_, _ int64) logql.Schema { return schema }}
	v.Hold = func(int) error { return nil }
	v.Borrow = v.Hold
	_, err = v.Evaluate(t.Context(), e)
	return plans, err
}

func TestExamples(t *testing.T) {
	eachExample(t, func(verdict, text string) {
		_, err := plansOf(t, text)
		if (err == nil) != (verdict == "ok") || err != nil && strings.Contains(err.Error(), "not supported") != (verdict == "unsupported") {
			t.Errorf("%sis %s, and got %v", text, verdict, err)
		}
	})
}

func TestExploreNeedsNoStages(t *testing.T) {
	const lines = `{service_name="a", pod=~"b.*"} |= "c" != "d" |~ "(?i)e" | detected_level="error" or trace_id="f"`
	for _, text := range []string{lines, `sum by (level, detected_level) (count_over_time(` + lines + ` | drop __error__[2s]))`} {
		if plans, err := plansOf(t, text); err != nil || plans[0].Needs(query.Fields{}).All || logql.HasLabels(plans[0]) || text != lines && len(plans[0].Stages) > 0 {
			t.Error(text, plans, err)
		}
	}
}

func TestAGatewayRefusesWhatANodeWould(t *testing.T) {
	e, err := logql.Parse(`{a=~"x{900}"} |~ "y{900}" |~ "z{900}"`)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := e.(*logql.Logs).Plan(schema); err == nil || !strings.Contains(err.Error(), "too costly") {
		t.Error(err)
	}
}

func FuzzQuery(f *testing.F) {
	eachExample(f, func(_, text string) {
		f.Add(text, `a=1 b="c\" d" =e took=2s`)
		f.Add(text, `{"servers":[1],"a":{"b":null}}`)
	})
	f.Fuzz(func(t *testing.T, text, message string) {
		plans, err := plansOf(t, text)
		for i := 0; err == nil && i < len(plans); i++ {
			plans[i].NewPipeline(nil).Run(&line.Record{Message: message, Fields: []line.Field{{Name: "a.b", Value: message}}})
		}
	})
}

func TestAnAndAfterAnOrNeedsParentheses(t *testing.T) {
	for filter, refused := range map[string]bool{
		`a>1 or b>1 and c>1`: true, `a>1 or b>1, c>1`: true, `a>1 or b>1 c>1`: true,
		`a>1, b>1 or c>1`: true, `a>1 b>1 or c>1`: true, `a>1, b>1 and c>1 or d>1`: true, `a>1 and b>1, c>1 or d>1`: true,
		`(a>1, b>1) or c>1`: false, `a>1, (b>1 or c>1)`: false, `a>1, b>1 | c>1 or d>1`: false, `a>1, b>1 c>1 and d>1`: false,
		`a>1 and b>1 or c>1 or d>1`: false, `(a>1 or b>1) and c>1`: false, `a>1 or (b>1 and c>1)`: false, `a>1 or b>1 | c>1`: false,
	} {
		if _, err := logql.Parse(`{} | ` + filter); (err != nil) != refused {
			t.Errorf("%s: %v", filter, err)
		}
	}
}
