package loki

import (
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/logql"
	"github.com/shardlight/shardlight/internal/read/search"
)

const defaultLines, maxLines = 100, 10_000

// ends has the parameter of a search for each direction.
var ends = map[string]string{"": "newest", "backward": "newest", "forward": "oldest"}

func serveLines(r *request, logs *logql.Logs, during span) (any, error) {
	limit, err := r.number("limit", defaultLines, maxLines)
	direction := strings.ToLower(r.Form.Get("direction"))
	switch {
	case err != nil:
		return nil, err
	case ends[direction] == "":
		return nil, fmt.Errorf("direction must be forward or backward, and is %.60q", direction)
	case r.Form.Get("interval") != "":
		return nil, errors.New("the parameter interval is not supported")
	}
	plan, err := logs.Plan(r.schemaOf(during))
	if err != nil {
		return nil, err
	}
	streams := r.newStreams(plan)
	a := &answer{request: r, take: func(records []byte) error {
		if streams.text == nil {
			streams.text = r.buffer(r.held.bytes) // That has room for what has come so far.
		}
		return streams.addAll(records)
	}}
	if _, err := a.lines(plan, during, ends[direction], limit); err != nil {
		return nil, err
	}
	return closeResult(streams.appendTo(append(r.buffer(streams.size()), openResult("streams", streams.flags())...))), nil
}

// lines returns a search's records of the newest or the oldest lines, from that end on.
func (a *answer) lines(plan *query.Plan, during span, end string, limit int) ([]byte, error) {
	form := url.Values{end: {strconv.Itoa(limit)}}
	if end == "newest" {
		form.Set("order", "desc")
	}
	return a.ask("search", during, form, nil, search.WithPlan(plan, search.Search))
}
