package search

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

type (
	serveSource = func(*Call) error
	// checkSource refuses a request of so many bytes, or returns what serves it. Its plans have been bound to its Name.
	checkSource func(asked *msg.SourceRequest, bytes int) (serveSource, error)
)

// sourceEndpoint is Endpoint for a body that is a msg.SourceRequest.
func (s *Service) sourceEndpoint(name string, check checkSource) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := s.answerSource(w, r, name, check); err != nil {
			outcome := "invalid"
			if errors.Is(err, ErrBusy) {
				outcome = string(api.Busy)
			}
			s.metrics.count(name, outcome)
			refuse(w, name, &Refusal{Err: err})
		}
	})
}

// answerSource returns an error if the request does not come to be a call.
// The port bounds the memory of a body until it is whole. From then on a large one is in the pool, since it may wait long.
func (s *Service) answerSource(w http.ResponseWriter, r *http.Request, name string, check checkSource) error {
	const smallBytes, copies = 64 << 10, 3 // as read, decoded and bound
	budget := s.NewBudget(r)
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, msg.MaxSourceBytes))
	if err != nil {
		return err
	}
	if len(body) > smallBytes {
		held := s.Hold(r.Context())
		defer held.Release()
		if !held.Take(copies * len(body)) {
			return ErrBusy
		}
	}
	asked, serve, err := s.decodeSource(r.Context(), body, budget, check)
	if err == nil {
		s.answer(w, r, sourceRequest(name, asked, budget), serve)
	}
	return err
}

// decodeSource decodes and checks a request. A long one takes its turn, as a long query does.
func (s *Service) decodeSource(ctx context.Context, body []byte, budget scatter.Budget, check checkSource) (*msg.SourceRequest, serveSource, error) {
	budget.Timeout = DefaultTimeout
	endTurn, ok := s.awaitParseTurn(ctx, len(body), budget)
	if !ok {
		return nil, nil, ErrBusy
	}
	defer endTurn()
	asked, err := msg.DecodeSourceRequest(body)
	if err == nil {
		err = settings.CheckClusterName(asked.Name)
	}
	if err == nil {
		asked.Request, err = (&msg.Origin{Name: asked.Name}).Bind(asked.Request)
	}
	if err != nil {
		return nil, nil, err
	}
	serve, err := check(asked, len(body))
	return asked, serve, err
}

// sourceRequest returns the call for another cluster's request. Its parameters are those that every Call reads, or that the audit shows.
func sourceRequest(name string, asked *msg.SourceRequest, budget scatter.Budget) Request {
	const maxQueryBytes, maxCallerBytes = 64 << 10, 256
	return Request{Name: name, Budget: budget, asked: asked, Form: url.Values{
		"q": {asked.Query[:min(len(asked.Query), maxQueryBytes)]}, "for": {asked.Caller[:min(len(asked.Caller), maxCallerBytes)]},
		"timeout": {spellMilliseconds(min(asked.Budget, MaxTimeout))},
	}}
}

func spellMilliseconds(d time.Duration) string { return fmt.Sprint(max(d.Milliseconds(), 1), "ms") }

// askedDatasets returns those that both the call's own credentials and the other cluster's caller may read. There may be none.
func askedDatasets(asked *msg.SourceRequest, known settings.Set, access settings.Access) (line.DatasetList, error) {
	if asked.AllDatasets {
		return localDatasets(nil, known, access), nil
	}
	names := asked.Datasets.Names()
	if i := slices.IndexFunc(names, func(name string) bool { return !access.MayRead(name) }); i >= 0 && asked.NamesDatasets {
		return "", fmt.Errorf("%w: this cluster lets the other read no dataset named %.80q", ErrForbidden, names[i])
	}
	return localDatasets(append(names, ""), known, access), nil // No list at all would stand for every dataset.
}
