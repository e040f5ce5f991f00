package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
)

// ErrNoSummary means that an answer broke off, so its lines may not be all.
var ErrNoSummary = errors.New("the answer ended before its summary, so lines may be missing")

// Error is a gateway's refusal.
type Error struct {
	StatusCode int
	Message    string
	// Position is the byte offset of a mistake in the query, or -1.
	Position int
	// RetryAfter is how long the gateway asked the caller to wait, if it did.
	RetryAfter time.Duration
	// OverQuota is set if lines were refused for a dataset's quota.
	OverQuota *api.OverQuota

	busy *api.Summary // the summary that came with a 429
	slow bool         // a 429 came from a gateway that leaves reads to the others
}

func (e *Error) Error() string { return e.Message }

// Temporary reports whether the same request may succeed later.
func (e *Error) Temporary() bool {
	return e.StatusCode == http.StatusTooManyRequests || e.StatusCode == http.StatusRequestTimeout || e.StatusCode >= 500
}

// maxRefusalBytes has room for a busy summary that lists thousands of shards.
const maxRefusalBytes = 4 << 20

// needsTLS is in what net/http replies to a plain request on a TLS port.
const needsTLS = "HTTP request to an HTTPS server"

// readRefusal consumes a reply whose status is not a success.
func readRefusal(gateway string, resp *http.Response) *Error {
	defer resp.Body.Close()
	e := &Error{StatusCode: resp.StatusCode, Message: fmt.Sprintf("%s replied %s", gateway, resp.Status), Position: -1}
	e.slow = resp.StatusCode == http.StatusTooManyRequests && resp.Header.Get(api.SlowHeader) != ""
	if seconds, err := strconv.Atoi(resp.Header.Get("Retry-After")); err == nil && seconds > 0 {
		e.RetryAfter = time.Duration(seconds) * time.Second
	}
	var body struct {
		api.Error
		api.Trailer
	}
	data, _ := io.ReadAll(io.LimitReader(resp.Body, maxRefusalBytes)) // the status stands, whatever of the body came
	if address, plain := strings.CutPrefix(gateway, "http://"); plain && bytes.Contains(data, []byte(needsTLS)) {
		e.Message = fmt.Sprintf("%s needs TLS: use https://%s", gateway, address)
	}
	if json.NewDecoder(bytes.NewReader(data)).Decode(&body) != nil {
		return e
	}
	if body.Error.Error != "" {
		e.Message = body.Error.Error
	}
	e.OverQuota = body.OverQuota
	if body.Position != nil {
		e.Position = *body.Position
	}
	if body.Summary != nil && body.Summary.Status == api.Busy {
		e.busy = body.Summary
	}
	return e
}

// busySummary returns the summary of a request that was refused as busy, or nil.
func busySummary(err error) *api.Summary {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.busy
	}
	return nil
}
