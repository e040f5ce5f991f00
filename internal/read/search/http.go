package search

import (
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/httpcoding"
	"github.com/shardlight/shardlight/internal/model/params"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
)

// This file and source_http.go are all that the package knows of HTTP.

// Routes adds the service's endpoints to mux.
func (s *Service) Routes(mux *http.ServeMux) {
	for _, method := range []string{"GET", "POST"} {
		mux.Handle(method+" /api/v1/search", s.Endpoint("search", search))
		mux.Handle(method+" /api/v1/count", s.Endpoint("count", count))
		mux.Handle(method+" /api/v1/stats", s.Endpoint("stats", stats))
		mux.Handle(method+" /api/v1/patterns", s.Endpoint("patterns", patterns))
		mux.Handle(method+" /api/v1/probe", s.Endpoint(scrapeName, scrape))
	}
}

// Endpoint makes a handler that Runs serve. A refusal is a 400, or a 429 for ErrBusy.
func (s *Service) Endpoint(name string, serve func(*Call) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		budget := s.NewBudget(r)
		if err := params.ReadForm(w, r); err != nil {
			s.metrics.count(name, "invalid")
			refuse(w, name, &Refusal{Err: err})
			return
		}
		s.answer(w, r, Request{Name: name, Form: r.Form, Budget: budget, Shareable: mayShare[name]}, serve)
	})
}

// answer Runs the request that r carried, unless that is better left to another gateway.
func (s *Service) answer(w http.ResponseWriter, r *http.Request, request Request, serve func(*Call) error) {
	if s.leftToOthers(request.Name, r) {
		s.metrics.leftToOthers.Inc()
		serve, request.Shareable = refuseAsBusy, false
	}
	if refusal := s.Run(r.Context(), request, httpSink{w}, serve); refusal != nil {
		refuse(w, request.Name, refusal)
	}
}

// Select returns the selection for a request that r carried.
func (s *Service) Select(r *http.Request, request api.DeleteRequest) *Selection {
	return s.newSelection(r.Context(), func() scatter.Budget { return s.NewBudget(r) }, request)
}

// usualRoundTrip is left out of a client's round trip, since delayed acknowledgements alone can make it that long.
const usualRoundTrip = 50 * time.Millisecond

// NewBudget starts a request's time from when the machine received it, and allows for the way
// there and back. On a gateway that is flooded with work or packets, each can be most of a second.
func (s *Service) NewBudget(r *http.Request) scatter.Budget {
	var unread, roundTrip time.Duration
	if s.config.Delays != nil {
		unread, roundTrip = s.config.Delays(r)
	}
	// A Budget allows for its Lag twice.
	return scatter.Budget{Arrival: fanout.Now() - unread, Lag: s.cluster.Lag() + max(roundTrip-usualRoundTrip, 0)/2}
}

// StatusOf returns the HTTP status for the error of a Refusal.
func StatusOf(err error) int {
	switch {
	case errors.Is(err, ErrForbidden):
		return http.StatusForbidden
	case errors.Is(err, errNoMap), errors.Is(err, errEnded), errors.Is(err, ErrUnvouched):
		return http.StatusServiceUnavailable
	case errors.Is(err, ErrBusy):
		return http.StatusTooManyRequests
	}
	return http.StatusBadRequest
}

func refuse(w http.ResponseWriter, name string, refusal *Refusal) {
	err := refusal.Err
	status, body := StatusOf(err), any(api.Error{Error: err.Error()})
	switch mistake, inQuery := errors.AsType[*syntax.Error](err); {
	case inQuery:
		body = api.Error{Error: err.Error(), Position: &mistake.Offset}
	case refusal.Busy != nil && name == scrapeName:
		status, body = http.StatusServiceUnavailable, refusal.Busy // as for any other answer that is not complete
	case refusal.Busy != nil:
		body = refusal.Busy
	}
	if status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests {
		w.Header().Set("Retry-After", "1")
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // the client may be gone
}

// httpSink sends an answer as the body of a response.
type httpSink struct{ w http.ResponseWriter }

func (s httpSink) Begin(h Head) {
	header := s.w.Header()
	header.Set("Cache-Control", "no-store")
	header.Set("X-Accel-Buffering", "no") // or nginx holds a stream back until its buffer is full
	header.Set("Content-Type", h.MediaType)
	if h.Bytes >= 0 {
		header.Set("Content-Length", strconv.Itoa(h.Bytes))
	} else if h.Bulk {
		httpcoding.ExpectBulk(s.w)
	}
	_ = http.NewResponseController(s.w).SetWriteDeadline(h.Deadline) // only a test's recorder lacks one
	if h.Failed {
		s.w.WriteHeader(http.StatusServiceUnavailable)
	}
}

func (s httpSink) compresses() bool { return httpcoding.Accepted(s.w) }

func (s httpSink) queue(part []byte) error {
	_, err := s.w.Write(part)
	return err
}

func (s httpSink) Send(part []byte, last bool) error {
	if err := s.queue(part); err != nil || last {
		return err
	}
	return http.NewResponseController(s.w).Flush()
}
