package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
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

	busy *api.Summary // the summary that came with a 429
}

func (e *Error) Error() string { return e.Message }

// Temporary reports whether the same request may succeed later.
func (e *Error) Temporary() bool {
	return e.StatusCode == http.StatusTooManyRequests || e.StatusCode == http.StatusRequestTimeout || e.StatusCode >= 500
}

// maxRefusalBytes has room for a busy summary that lists thousands of shards.
const maxRefusalBytes = 4 << 20

// readRefusal consumes a reply whose status is not a success.
func readRefusal(gateway string, resp *http.Response) *Error {
	defer resp.Body.Close()
	e := &Error{StatusCode: resp.StatusCode, Message: fmt.Sprintf("%s replied %s", gateway, resp.Status), Position: -1}
	if seconds, err := strconv.Atoi(resp.Header.Get("Retry-After")); err == nil && seconds > 0 {
		e.RetryAfter = time.Duration(seconds) * time.Second
	}
	var body struct {
		api.Error
		api.Trailer
	}
	if json.NewDecoder(io.LimitReader(resp.Body, maxRefusalBytes)).Decode(&body) != nil {
		return e
	}
	if body.Error.Error != "" {
		e.Message = body.Error.Error
	}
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
