package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/shardlight/shardlight/api"
)

// callPatience bounds a call whose context has no deadline of its own.
const callPatience = 2 * time.Minute

var errBrokeOff = errors.New("the reply broke off")

// Call makes any JSON request, such as an administrator's. The path starts
// with "/api/" and may carry a query. In, unless nil, is sent as the body, and
// the reply is decoded into out, unless nil. Only a GET, or a delete that only counts, is repeated.
func (c *Client) Call(ctx context.Context, method, path string, in, out any) error {
	return c.callWith(ctx, http.Header{}, method, path, in, out)
}

func (c *Client) callWith(ctx context.Context, header http.Header, method, path string, in, out any) error {
	req := request{method: method, path: path, header: header, repeatable: method == http.MethodGet || isDryDelete(in), patience: patienceOf(ctx)}
	if in != nil {
		body, err := json.Marshal(in)
		if err != nil {
			return err
		}
		req.body = body
		req.header.Set("Content-Type", "application/json")
	}
	if takesTicket(method, path, in) {
		ticket, err := c.ticket(ctx)
		if err != nil {
			return err
		}
		req.header.Set(api.TicketHeader, ticket)
	}
	return c.do(ctx, req, decodeInto(out))
}

func patienceOf(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return time.Until(deadline) + time.Second
	}
	return callPatience
}

// decodeInto accepts a reply that is one JSON value.
func decodeInto(out any) func(io.ReadCloser) error {
	return func(body io.ReadCloser) error {
		defer body.Close()
		data, err := io.ReadAll(body)
		if err != nil {
			return fmt.Errorf("%w: %w", errBrokeOff, err)
		}
		if out == nil {
			return nil
		}
		if err := json.Unmarshal(data, out); err != nil {
			return fmt.Errorf("the reply is not a Shardlight gateway's: %w", err)
		}
		return nil
	}
}
