package web

import (
	"encoding/json"
	"errors"
	"net/http"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/highlight"
	"github.com/shardlight/shardlight/internal/query"
)

// serveParse checks a query without running it and lists what to highlight,
// so that the page needs no parser of its own.
func serveParse(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	r.Body = http.MaxBytesReader(w, r.Body, 4*query.MaxLength) // a form may spell a byte with three
	var q *query.Query
	err := r.ParseForm()
	if err == nil {
		q, err = query.Parse(r.Form.Get("q"))
	}
	if err != nil {
		refusal := api.Error{Error: err.Error()}
		if mistake, ok := errors.AsType[*query.Error](err); ok {
			refusal.Position = &mistake.Offset
		}
		w.WriteHeader(http.StatusBadRequest)
		_ = json.NewEncoder(w).Encode(refusal) // fails only if the client has gone
		return
	}
	_ = json.NewEncoder(w).Encode(struct {
		Terms []highlight.Term `json:"terms"`
	}{highlight.Terms(q)})
}
