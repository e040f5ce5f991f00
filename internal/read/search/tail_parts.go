package search

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/audit"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/remote"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A tail that spans clusters is the union of one ordinary tail in each. This file starts those parts, here and for other clusters.
// A part's stream is an api.Source, and then the records of a tail, unless the cluster has none of the datasets.

const tailName = "tail"

// ServeTail serves an ordinary tail of a plan.
type ServeTail func(*Call, query.Encoded) error

// TailStart says where a part begins, and how long it lasts.
type TailStart struct {
	Cursor          string
	Rewind, Timeout time.Duration
}

// TailPart is one cluster's share of a tail.
type TailPart struct {
	Cluster string
	// Follow writes one connection's stream. It may be called from another goroutine than the call's.
	Follow func(context.Context, TailStart, io.Writer) error
}

// RefusedTailError is the error of a part that must end the whole tail, or refuse it.
type RefusedTailError struct{ error }

func (e RefusedTailError) Unwrap() error { return e.error }

// TailParts returns those of a call that has remotes, in the order of their names.
func (c *Call) TailParts(plan query.Encoded, tail ServeTail) (parts []TailPart) {
	c.path = nil // It has no one answer to wait for.
	for _, r := range c.span.choice.Remotes {
		parts = append(parts, TailPart{r.Name, func(ctx context.Context, start TailStart, w io.Writer) error {
			err := r.Follow(ctx, c.span.tailRequest(plan, start), w)
			if refusal, ok := errors.AsType[*remote.Refusal](err); ok && refusal.Status == http.StatusForbidden && (c.span.named != nil || start.Cursor != "") {
				return RefusedTailError{forbidden{err}}
			}
			return err
		}})
	}
	if !c.span.Local {
		return parts
	}
	return slices.Insert(parts, c.remotesBefore(), TailPart{c.span.Self, func(ctx context.Context, start TailStart, w io.Writer) error {
		asked := c.span.tailRequest(plan, start)
		asked.Datasets, asked.AllDatasets = line.ListDatasets(c.span.named...), c.span.named == nil
		request := sourceRequest(tailName, asked, scatter.Budget{Arrival: fanout.Now(), Lag: c.service.cluster.Lag()})
		switch refusal := c.service.Run(audit.Unrecorded(ctx), request, writerSink{w}, serveTailPart(asked, tail)); {
		case refusal == nil:
			return nil
		case StatusOf(refusal.Err) == http.StatusForbidden || StatusOf(refusal.Err) == http.StatusBadRequest:
			return RefusedTailError{refusal.Err}
		default:
			return refusal.Err
		}
	}})
}

func (s *span) tailRequest(plan query.Encoded, start TailStart) *msg.SourceRequest {
	return &msg.SourceRequest{Budget: start.Timeout, Caller: s.Caller, Query: s.Query, Cursor: start.Cursor, Request: &msg.Tail{Plan: plan, Rewind: start.Rewind}}
}

// writerSink leaves the deadline to its writer.
type writerSink struct{ io.Writer }

func (writerSink) Begin(Head) {}

func (s writerSink) Send(part []byte, _ bool) error {
	_, err := s.Write(part)
	return err
}

// SourceTail returns the handler of a POST to msg.SourceTailPath.
func (s *Service) SourceTail(tail ServeTail) http.Handler {
	return s.sourceEndpoint(tailName, func(asked *msg.SourceRequest, _ int) (serveSource, error) {
		m, ok := asked.Request.(*msg.Tail)
		if !ok {
			return nil, fmt.Errorf("a %T is no tail", asked.Request)
		}
		_, err := m.Plan.Decode()
		return serveTailPart(asked, tail), err
	})
}

// serveTailPart serves a request that has a msg.Tail.
func serveTailPart(asked *msg.SourceRequest, tail ServeTail) serveSource {
	return func(c *Call) error {
		m := asked.Request.(*msg.Tail)
		c.Form.Set("cursor", asked.Cursor)
		if m.Rewind > 0 {
			c.Form.Set("rewind", spellMilliseconds(m.Rewind))
		}
		head := api.Source{Version: msg.SourceVersion, ID: c.layout.Cluster, Shards: c.Shards, Datasets: c.Datasets.Names()}
		if err := json.NewEncoder(c).Encode(head); err != nil {
			return err
		}
		switch {
		case c.Datasets != "":
			c.planBytes = len(m.Plan)
			return tail(c, m.Plan)
		case c.unvouched: // One of them may be new.
			return ErrBusy
		case asked.Cursor != "":
			return fmt.Errorf("%w: the tail followed a dataset that is gone, or that you may no longer read; start a new one", ErrForbidden)
		}
		c.out.last = true
		return c.Flush()
	}
}

// ClustersStand reports whether the latest settings still give the call the same remotes, and the same datasets in them. It may wait for a part of the budget.
func (c *Call) ClustersStand(budget scatter.Budget) bool {
	config := &c.service.config
	if config.Guarded && !c.service.Vouch(c.ctx, budget) {
		return false
	}
	choice, err := config.Remotes.Choose(c.service.cluster.Map().Settings, c.Form["cluster"], config.Access(c.ctx), c.span.named)
	return err == nil && choice.Equal(c.span.choice)
}

// RefuseUnread returns an error if the call names a dataset that is not among those which its clusters have read.
func (c *Call) RefuseUnread(read []string) error {
	if unread := settings.Without(c.span.named, func(name string) bool { return slices.Contains(read, name) }); len(unread) > 0 {
		return fmt.Errorf("none of the clusters has a dataset %.80q", unread[0])
	}
	return nil
}

// WriteOwnLine writes a line of this cluster, which has its name if the call has the parameter cluster.
func (c *Call) WriteOwnLine(body []byte) error {
	if c.span != nil {
		body = serve.AppendInCluster(nil, body, c.span.Self)
	}
	return c.writeLine(body)
}

// RemoteName returns a cluster's name as a summary's entries have it, which is "" for this one.
func (c *Call) RemoteName(cluster string) string {
	if cluster == c.span.Self {
		return ""
	}
	return cluster
}

// Clock returns Now, for any goroutine.
func (c *Call) Clock() func() int64 { return c.service.Now }

// SummaryOfParts gives the verdict on a call that has not asked the shards itself. A cluster that is among the troubles is missing as a whole.
func (c *Call) SummaryOfParts(missing []api.Missing, troubles map[string]string) api.Summary {
	own := map[line.ShardID]string{}
	for _, m := range slices.Backward(missing) {
		if source, remote := c.sourceOf(m); remote {
			c.Fanout.Lacks(source, m)
		} else {
			own[line.ShardID(m.Shard)] = m.Reason
			c.Fanout.Learn(m.Shard + 1)
		}
	}
	return c.Fanout.Summary(math.MaxInt64, func(source line.ShardID) string {
		if c.IsRemote(source) {
			return troubles[c.span.Remotes[int(source)-c.Shards].Name]
		}
		return cmp.Or(troubles[c.span.Self], own[source])
	})
}
