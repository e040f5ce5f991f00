package client

import (
	"context"
	"time"

	"github.com/shardlight/shardlight/api"
)

// CountRequest asks how many lines match. See SearchRequest for the fields
// that they share.
type CountRequest struct {
	Query, From, To string
	// Step splits the count by time, and By by the values of a field.
	Step    time.Duration
	By      string
	Timeout time.Duration
	Trace   bool
}

// Count counts lines, exactly.
func (c *Client) Count(ctx context.Context, r CountRequest) (*api.Count, error) {
	f := queryForm(r.Query, r.From, r.To).duration("step", r.Step).text("by", r.By).flag("trace", r.Trace)
	var count api.Count
	if err := c.readObject(ctx, c.post(f, "/api/v1/count", r.Timeout), &count, &count.Summary); err != nil {
		return nil, err
	}
	return &count, nil
}

// FieldsRequest asks for the names of fields or, if Field is set, for that
// field's commonest values among the lines that match Query.
type FieldsRequest struct {
	Query, From, To string
	Field           string
	// Prefix keeps the names or values that start with it, in any letter case.
	Prefix  string
	Limit   int
	Timeout time.Duration
}

// Fields lists field names or values.
func (c *Client) Fields(ctx context.Context, r FieldsRequest) (*api.Fields, error) {
	f := queryForm(r.Query, r.From, r.To).text("field", r.Field).text("prefix", r.Prefix).number("limit", r.Limit)
	var fields api.Fields
	if err := c.readObject(ctx, c.post(f, "/api/v1/fields", r.Timeout), &fields, &fields.Summary); err != nil {
		return nil, err
	}
	return &fields, nil
}
