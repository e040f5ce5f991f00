package search

import (
	"context"
	"errors"
	"net/url"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
)

const alertName = "alert"

// Evaluate answers an alert rule's query as /api/v1/stats would. The caller must heed the summary's status.
func (s *Service) Evaluate(ctx context.Context, cluster, query string, from, to time.Time, timeout time.Duration) (reply *api.Statistics, _ error) {
	request := Request{
		Name: alertName, Budget: scatter.Budget{Arrival: fanout.Now(), Lag: s.cluster.Lag()},
		Form: url.Values{"q": {query}, "from": {from.Format(time.RFC3339Nano)}, "to": {to.Format(time.RFC3339Nano)}, "timeout": {timeout.String()}},
	}
	if cluster != "" {
		request.Form.Set("cluster", cluster)
	}
	refusal := s.Run(ctx, request, nil, func(c *Call) (err error) { // It sends nothing, so it needs no sink.
		reply, err = c.unwatchedStatistics()
		if empty, ok := errors.AsType[*emptyAnswerError](err); ok { // Run would send it.
			reply, err = &api.Statistics{Summary: empty.summary}, nil
		}
		if err == nil {
			c.record(&reply.Summary)
		}
		return err
	})
	switch {
	case refusal != nil && refusal.Busy != nil:
		return nil, errors.New("the cluster is busy")
	case refusal != nil:
		return nil, refusal.Err
	case reply == nil:
		return nil, errors.New("the time ran out")
	}
	return reply, nil
}

// Strain says how much the gateway's searches, other than streams and alerts, have been waiting of late: from 0 to 1.
func (s *Service) Strain() float64 {
	s.yielding.mu.Lock()
	defer s.yielding.mu.Unlock()
	return min(s.yielding.meanWaiting(fanout.Now())/mostWaiting, 1)
}
