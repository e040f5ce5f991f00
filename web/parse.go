package web

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/display/highlight"
	"github.com/shardlight/shardlight/internal/model/params"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/read/search"
)

// group is a field that statistics are grouped by, and its label in the series of a probe.
type group struct {
	Field string `json:"field"`
	Label string `json:"label"`
}

// parsed is the reply of /api/v1/parse, as openapi.yaml describes it.
type parsed struct {
	Terms       []highlight.Term `json:"terms"`
	Query       string           `json:"query,omitempty"`
	Exact       string           `json:"exact,omitempty"`
	Strays      string           `json:"strays,omitempty"`
	Caveat      string           `json:"caveat,omitempty"`
	ExactCaveat string           `json:"exact_caveat,omitempty"`
	Count       string           `json:"count,omitempty"`
	Stats       bool             `json:"stats,omitempty"`
	Ordered     bool             `json:"ordered,omitempty"`
	Limited     bool             `json:"limited,omitempty"`
	Subqueries  bool             `json:"subqueries,omitempty"`
	Reshaped    bool             `json:"reshaped,omitempty"`
	Lines       string           `json:"lines,omitempty"`
	Groups      []group          `json:"groups,omitempty"`
	Making      string           `json:"making,omitempty"`
	Hints       []api.Hint       `json:"hints,omitempty"`
	Kept        []string         `json:"kept,omitempty"`
	SortedBy    []string         `json:"sorted_by,omitempty"`
}

// serveParse checks a query without running it and lists what to highlight,
// so that the page needs no parser of its own. It also adds the term in "and",
// and gives the stages that may make the field in "making", and the query for the lines of the row in "row".
func serveParse(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	r.Body = http.MaxBytesReader(w, r.Body, 7*syntax.MaxLength) // a form may spell a byte with three
	var q *syntax.Query
	err := params.ReadForm(w, r)
	if err == nil {
		q, err = syntax.Parse(r.Form.Get("q"))
	}
	if err == nil {
		err = q.RefuseAmbiguous()
	}
	var narrowed string
	if err == nil && r.Form.Has("and") {
		narrowed, err = q.Narrow(r.Form.Get("and"))
	}
	var ofRow syntax.RowLines
	if err == nil && r.Form.Has("row") {
		ofRow, err = linesOfRow(q, r.Form.Get("row"), r.Form.Get("column"))
		narrowed = ofRow.Query
	}
	if err == nil && r.Form.Has("group") {
		var by map[string]string
		if json.Unmarshal([]byte(r.Form.Get("group")), &by) != nil || len(by) == 0 || len(by) > query.MaxByFields {
			err = errors.New("group is not a JSON object with the values of a group's fields")
		} else {
			ofRow.Exact = q.ExactLinesOf(by)
		}
	}
	if err != nil {
		refusal := api.Error{Error: err.Error()}
		if mistake, ok := errors.AsType[*syntax.Error](err); ok {
			refusal.Position = &mistake.Offset
		}
		w.WriteHeader(http.StatusBadRequest)
		_ = json.NewEncoder(w).Encode(refusal) // fails only if the client has gone
		return
	}
	var making, lines string
	var groups []group
	if q.Aggregate != nil {
		by := q.Columns().By
		for i, label := range search.LabelNames(by) {
			groups = append(groups, group{by[i], label})
		}
	}
	ordered := q.RefuseOrder() != nil
	if q.Aggregate != nil || ordered {
		lines = q.LinesSource()
	}
	if r.Form.Has("making") {
		making = q.Making(r.Form.Get("making"))
	}
	_ = json.NewEncoder(w).Encode(parsed{
		Terms: highlight.Terms(q.Plan), Query: narrowed, Exact: ofRow.Exact.Query, Strays: ofRow.Exact.Strays, Caveat: ofRow.Caveat,
		ExactCaveat: ofRow.Exact.Caveat, Count: ofRow.Count,
		Stats: q.Aggregate != nil, Ordered: ordered, Limited: q.LimitsLines(), Subqueries: len(q.Subqueries()) > 0,
		Reshaped: q.Aggregate != nil && !q.GoesByFields(), Lines: lines, Groups: groups, Making: making,
		Hints: q.Hints(), Kept: q.KeptFields(), SortedBy: sortFields(q),
	})
}

// linesOfRow takes a row of the query's answer, as JSON.
func linesOfRow(q *syntax.Query, text, column string) (syntax.RowLines, error) {
	var row api.Row
	if err := json.Unmarshal([]byte(text), &row); err != nil {
		return syntax.RowLines{}, fmt.Errorf("row is not a row of statistics: %w", err)
	}
	for name := range row.By {
		if value, err := strconv.Unquote(strings.TrimPrefix(row.Quoted[name], "$")); err == nil {
			row.By[name] = value
		}
	}
	return q.LinesOfRow(row.By, column, !row.Time.IsZero())
}

// sortFields lists the fields by which a query sorts its lines.
func sortFields(q *syntax.Query) (names []string) {
	for _, stage := range q.Stages {
		if sort, ok := stage.(*query.Sort); ok {
			names = append(names, sort.Reads().Names...)
		}
	}
	return names
}
