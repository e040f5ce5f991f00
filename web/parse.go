package web

import (
	"encoding/json"
	"errors"
	"net/http"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/display/highlight"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/read/search"
)

// group is a field that statistics are grouped by, and its label in the series of a probe.
type group struct {
	Field string `json:"field"`
	Label string `json:"label"`
}

// serveParse checks a query without running it and lists what to highlight,
// so that the page needs no parser of its own. It also adds the term in "and",
// and gives the stages that may make the field in "making".
func serveParse(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	r.Body = http.MaxBytesReader(w, r.Body, 7*syntax.MaxLength) // a form may spell a byte with three
	var q *syntax.Query
	err := r.ParseForm()
	if err == nil {
		q, err = syntax.Parse(r.Form.Get("q"))
	}
	var narrowed string
	if err == nil && r.Form.Has("and") {
		narrowed, err = q.Narrow(r.Form.Get("and"))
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
	_ = json.NewEncoder(w).Encode(struct {
		Terms    []highlight.Term `json:"terms"`
		Query    string           `json:"query,omitempty"`
		Stats    bool             `json:"stats,omitempty"`
		Ordered  bool             `json:"ordered,omitempty"`
		Reshaped bool             `json:"reshaped,omitempty"`
		Lines    string           `json:"lines,omitempty"`
		Groups   []group          `json:"groups,omitempty"`
		Making   string           `json:"making,omitempty"`
		Hints    []api.Hint       `json:"hints,omitempty"`
	}{highlight.Terms(q.Plan), narrowed, q.Aggregate != nil, ordered, q.Aggregate != nil && !q.GoesByFields(), lines, groups, making, q.Hints()})
}
