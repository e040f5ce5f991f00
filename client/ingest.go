package client

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"strconv"

	"github.com/shardlight/shardlight/api"
)

// IngestRequest is some lines to save.
type IngestRequest struct {
	// Body is one JSON object a line. Any other line is saved as a message.
	Body []byte
	// Encoding says how the caller compressed Body: "", "gzip", "zstd", "deflate" or "snappy" (a block).
	Encoding string
	// Key makes the request safe to repeat: it is stored once, however often
	// and to whichever gateways it is sent.
	Key string
	// Stream and Sequence keep lines with equal timestamps in the order sent
	// across one sender's requests. No two senders may share a Stream. Sequence rises with each request.
	Stream   string
	Sequence uint64
	// NoQuotaWait has the request refused at once if some of its lines are for a dataset that is over its quota.
	NoQuotaWait bool
	// Params holds any other parameters, such as sent_at.
	Params url.Values
}

// Ingest returns how many lines were saved, which is all of them unless there
// is an error. An error promises nothing, and the caller may send the request
// again; an *Error says whether that can help, and when.
func (c *Client) Ingest(ctx context.Context, r IngestRequest) (accepted int, err error) {
	params := url.Values{}
	form(params).text("dataset", c.dataset)
	maps.Copy(params, r.Params)
	if r.Stream != "" {
		params.Set("stream", r.Stream)
		params.Set("sequence", strconv.FormatUint(r.Sequence, 10))
	}
	req := request{
		method:     http.MethodPost,
		path:       "/api/v1/ingest",
		header:     http.Header{"Content-Type": {api.ContentTypeLines}},
		body:       r.Body,
		repeatable: r.Key != "",
		patience:   patienceOf(ctx),
	}
	if len(params) > 0 {
		req.path += "?" + params.Encode()
	}
	if r.Encoding != "" {
		req.header.Set("Content-Encoding", r.Encoding)
	}
	if r.Key != "" {
		req.header.Set("Idempotency-Key", r.Key)
	}
	if r.NoQuotaWait {
		req.header.Set(api.QuotaWaitHeader, "no")
	}
	reply := api.Accepted{Accepted: -1}
	if err := c.do(ctx, req, decodeInto(&reply)); err != nil {
		return 0, err
	}
	if reply.Accepted < 0 {
		return 0, errors.New("the reply does not acknowledge the lines: is this a Shardlight gateway?")
	}
	return reply.Accepted, nil
}
