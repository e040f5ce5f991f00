package client

import (
	"context"
	"strconv"
	"time"

	"github.com/shardlight/shardlight/api"
)

// SearchRequest asks for lines. Zero values take the gateway's defaults.
type SearchRequest struct {
	Query string
	// From and To are RFC 3339 (see Time), or a duration before now such as "30m".
	From, To string
	// Newest or Oldest keeps only that many lines, from that end.
	Newest, Oldest int
	// Order is "asc" or "desc".
	Order   string
	Timeout time.Duration
	// Cursor is the Next of an earlier summary for the same request.
	Cursor string
	// Trace asks for each shard's attempts in the summary's stats.
	Trace bool
}

// Search starts a search. The caller must close the stream.
func (c *Client) Search(ctx context.Context, r SearchRequest) (*Stream, error) {
	f := queryForm(r.Query, r.From, r.To).number("newest", r.Newest).number("oldest", r.Oldest).
		text("order", r.Order).text("cursor", r.Cursor).flag("trace", r.Trace)
	return c.openStream(ctx, c.post(f, "/api/v1/search", r.Timeout))
}

// SearchAll is Search for an answer that fits in memory.
func (c *Client) SearchAll(ctx context.Context, r SearchRequest) ([]api.Line, *api.Summary, error) {
	stream, err := c.Search(ctx, r)
	if err != nil {
		return nil, nil, err
	}
	return stream.All()
}

// ContextRequest asks for the lines around one line.
type ContextRequest struct {
	// ID and Time are the line's own.
	ID   string
	Time time.Time
	// Before and After are how many lines to return on each side.
	Before, After int
	// Query narrows the lines, to one host for example.
	Query string
	// Window is how far to look on each side.
	Window, Timeout time.Duration
}

// Context streams the lines before a line, the line, and the lines after it.
// The caller must close the stream.
func (c *Client) Context(ctx context.Context, r ContextRequest) (*Stream, error) {
	f := queryForm(r.Query, "", "").text("id", r.ID).text("time", Time(r.Time)).duration("window", r.Window).
		text("before", strconv.Itoa(r.Before)).text("after", strconv.Itoa(r.After))
	return c.openStream(ctx, c.post(f, "/api/v1/context", r.Timeout))
}
