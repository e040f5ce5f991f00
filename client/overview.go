package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/shardlight/shardlight/api"
)

// OverviewRequest asks for a page of lines, with a histogram and fields of the same
// range, in one round of the shards. See SearchRequest for the fields that they share.
type OverviewRequest struct {
	Query, From, To string
	Newest, Oldest  int
	// Step asks for a histogram, and By splits it by the values of a field.
	Step time.Duration
	By   string
	// Names asks for up to so many field names.
	Names int
	// Fields asks for the commonest values of each, up to Values of them.
	Fields  []string
	Values  int
	Timeout time.Duration
	Trace   bool
}

// Overview answers an OverviewRequest. Each part has a summary of its own.
// If the gateway is busy, Summary says so and the other parts are absent.
// It may also answer only the lines and the histogram. Names and Values are then empty, with the status api.Busy.
type Overview struct {
	// Lines start at the chosen end.
	Lines     []api.Line
	Summary   *api.Summary
	Histogram *api.Count
	Names     *api.Fields
	// Values is in the order of the request's Fields.
	Values []*api.Fields
}

// Overview gets all that the web page shows for one search.
func (c *Client) Overview(ctx context.Context, r OverviewRequest) (*Overview, error) {
	f := queryForm(r.Query, r.From, r.To).number("newest", r.Newest).number("oldest", r.Oldest).duration("step", r.Step).
		text("by", r.By).number("names", r.Names).texts("field", r.Fields).number("values", r.Values).flag("trace", r.Trace)
	var overview *Overview
	err := c.do(ctx, c.post(f, "/api/v1/overview", r.Timeout), func(body io.ReadCloser) (err error) {
		defer body.Close()
		overview, err = readOverview(body)
		if err == nil && !overview.answers(&r) {
			return ErrNoSummary
		}
		return err
	})
	if busy := busySummary(err); busy != nil {
		return &Overview{Summary: busy}, nil
	}
	if err != nil {
		return nil, err
	}
	return overview, nil
}

func readOverview(body io.Reader) (*Overview, error) {
	o, decoder := new(Overview), json.NewDecoder(body)
	for {
		var raw json.RawMessage
		err := decoder.Decode(&raw)
		if errors.Is(err, io.EOF) {
			return o, nil
		}
		if err == nil {
			err = o.add(raw)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrNoSummary, err)
		}
	}
}

func (o *Overview) add(record []byte) error {
	if isLine(record) {
		l, err := api.ParseLine(record)
		o.Lines = append(o.Lines, l)
		return err
	}
	var trailer api.Trailer
	if err := json.Unmarshal(record, &trailer); err != nil {
		return err
	}
	switch {
	case trailer.Summary != nil:
		o.Summary = trailer.Summary
	case trailer.Histogram != nil:
		o.Histogram = trailer.Histogram
	case trailer.Fields != nil && trailer.Fields.Field == "":
		o.Names = trailer.Fields
	case trailer.Fields != nil:
		o.Values = append(o.Values, trailer.Fields)
	}
	return nil
}

// answers reports whether every part has come.
func (o *Overview) answers(r *OverviewRequest) bool {
	return o.Summary != nil && (o.Histogram != nil || r.Step == 0) && (o.Names != nil || r.Names == 0) && len(o.Values) == len(r.Fields)
}
