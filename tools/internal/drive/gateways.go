package drive

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/httpcoding"
	"github.com/shardlight/shardlight/tools/internal/oracle"
)

// avoidFor is how long searches avoid a gateway that could not be reached, or said that it is slow.
const avoidFor = 10 * time.Second

var errSlowGateway = errors.New("the gateway is far slower than another")

// jobGateway is the key of a gatewayChoice in a job's context. A job's requests
// share a gateway, as those of an engineer's page do.
type jobGateway struct{}

type gatewayChoice struct {
	sync.Once
	gateway int
}

// probe is a failover.Probe.
func (s *HTTPStore) probe(ctx context.Context, gateway int) (time.Duration, error) {
	response, err := s.do(ctx, s.client, http.MethodHead, gateway, "/healthz", http.Header{}, nil)
	if err != nil {
		return 0, err
	}
	return api.GatewayDelay(response.Header), response.Body.Close()
}

// get sends a read to one gateway after another, and notes in a which one took it.
// It leaves a slow gateway by the same rule as package client: once, and before the reply has begun.
func (s *HTTPStore) get(ctx context.Context, path string, a *oracle.Answer) (*http.Response, error) {
	gateway := s.firstGateway(ctx)
	for ; ; gateway = s.nextGateway() {
		a.Gateway = s.URLs[gateway]
		header, last := s.readHeader(), a.Moves+1 == len(s.URLs)
		if last {
			header.Set(api.LastResortHeader, "true")
		}
		response, err := s.getUnlessSlow(ctx, gateway, path, header, a.Moves == 0)
		if err == nil && !last && response.StatusCode == http.StatusTooManyRequests && response.Header.Get(api.SlowHeader) != "" {
			err = errors.Join(refusal(response), response.Body.Close())
		}
		if err != nil && !errors.Is(err, errSlowGateway) {
			s.avoidUntil[gateway].Store(now() + int64(avoidFor))
		}
		if err == nil || last || ctx.Err() != nil {
			return response, err
		}
		a.Moves++
	}
}

// readHeader asks Shardlight for compressed replies, as its clients do. Other stores would compress over loopback too, to their cost.
func (s *HTTPStore) readHeader() http.Header {
	if _, ours := s.dialect.(*shardlight); !ours {
		return http.Header{}
	}
	return http.Header{"Accept-Encoding": {cmp.Or(s.AcceptEncoding, httpcoding.Zstd)}}
}

// getUnlessSlow makes one attempt. The reply's body lasts until ctx ends.
func (s *HTTPStore) getUnlessSlow(ctx context.Context, gateway int, path string, header http.Header, mayMove bool) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	var decided atomic.Bool // by the reply or by the move, whichever is first
	s.speeds.Watch(watching, gateway, func(int) {
		if mayMove && !decided.Swap(true) {
			cancel(errSlowGateway)
		}
	})
	response, err := s.do(ctx, s.client, http.MethodGet, gateway, path, header, nil)
	if !decided.Swap(true) {
		return response, err
	}
	if err == nil {
		response.Body.Close()
	}
	return nil, errSlowGateway
}

func (s *HTTPStore) firstGateway(ctx context.Context) int {
	choice, ok := ctx.Value(jobGateway{}).(*gatewayChoice)
	if !ok {
		return s.nextGateway()
	}
	choice.Do(func() { choice.gateway = s.nextGateway() })
	return choice.gateway
}

// nextGateway takes those that are not avoided in turn. If there are none, it takes a slow one before one that has failed.
func (s *HTTPStore) nextGateway() int {
	var working []int
	for gateway := range s.URLs {
		if s.avoidUntil[gateway].Load() < now() {
			working = append(working, gateway)
		}
	}
	turn := int(s.turn.Add(1))
	for _, choices := range [][]int{slices.DeleteFunc(slices.Clone(working), s.speeds.Avoided), working} {
		if len(choices) > 0 {
			return choices[turn%len(choices)]
		}
	}
	return turn % len(s.URLs)
}
