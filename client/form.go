package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/shardlight/shardlight/api"
)

const (
	// defaultTimeout is the deadline that a gateway gives a read without one.
	defaultTimeout = api.DefaultTimeout
	// grace is how long past a read's deadline the client waits for a gateway that answers probes.
	grace = 5 * time.Second
)

// Time spells t as a From or To.
func Time(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

// form holds a read's parameters. Its setters skip zero values, which leaves
// the defaults to the gateway.
type form url.Values

func (f form) text(name, value string) form {
	if value != "" {
		f[name] = []string{value}
	}
	return f
}

func (f form) texts(name string, values []string) form {
	if len(values) > 0 {
		f[name] = values
	}
	return f
}

func (f form) number(name string, n int) form {
	if n == 0 {
		return f
	}
	return f.text(name, strconv.Itoa(n))
}

func (f form) duration(name string, d time.Duration) form {
	if d == 0 {
		return f
	}
	return f.text(name, d.String())
}

func (f form) flag(name string, on bool) form {
	if !on {
		return f
	}
	return f.text(name, "true")
}

func queryForm(query, from, to string) form {
	return form{}.text("q", cmp.Or(query, "*")).text("from", from).text("to", to)
}

// post makes the form a request. Reads are posted because a cursor can be too
// long for a URL, and so that queries stay out of proxies' logs.
func (c *Client) post(f form, path string, timeout time.Duration) request {
	allowed := cmp.Or(max(timeout, 0), defaultTimeout)
	return request{
		method:     http.MethodPost,
		path:       path,
		header:     http.Header{"Content-Type": {"application/x-www-form-urlencoded"}},
		body:       []byte(url.Values(f.text("dataset", c.dataset).text("cluster", c.cluster).duration("timeout", timeout)).Encode()),
		repeatable: true,
		patience:   allowed + grace,
		timeout:    allowed,
	}
}

// readObject makes a read whose reply is one object, out, which holds summary.
func (c *Client) readObject(ctx context.Context, req request, out any, summary *api.Summary) error {
	err := c.do(ctx, req, decodeInto(out))
	if busy := busySummary(err); busy != nil {
		*summary = *busy
		return nil
	}
	if errors.Is(err, errBrokeOff) {
		return fmt.Errorf("%w: %w", ErrNoSummary, err)
	}
	if err == nil && summary.Status == "" {
		return ErrNoSummary
	}
	return err
}
