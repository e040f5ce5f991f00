package client

import (
	"bufio"
	"context"
	"io"
	"maps"
	"net/url"

	"github.com/shardlight/shardlight/api"
)

// Read makes any read, such as "count", with the API's own parameters, and returns the body of its reply,
// which the caller must close. Unlike the other reads, it returns a busy answer as an *Error.
func (c *Client) Read(ctx context.Context, name string, params url.Values) (io.ReadCloser, error) {
	timeout, _ := api.ParseDuration(params.Get("timeout")) // The gateway refuses a bad one.
	f := form{}
	maps.Copy(f, params)
	var reply io.ReadCloser
	err := c.do(ctx, c.post(f, "/api/v1/"+url.PathEscape(name), min(timeout, api.MaxTimeout+1)), func(body io.ReadCloser) error {
		buffered := bufio.NewReader(body)
		if _, err := buffered.Peek(1); err != nil { // Another gateway can still take over.
			body.Close()
			return err
		}
		reply = struct {
			io.Reader
			io.Closer
		}{buffered, body}
		return nil
	})
	return reply, err
}
