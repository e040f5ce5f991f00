package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/api"
)

// A client's gateways stand in for each other. If they were of two clusters, a read would give one cluster's
// lines as a complete answer, and a failover would send lines to the other. So each reply names its cluster, and
// the client refuses to go on while two gateways' last replies differ.

// ErrSeveralClusters means that the client's URLs lead to more than one cluster.
var ErrSeveralClusters = errors.New("the URLs must all be gateways of one cluster, since a request goes to only one of them")

// clusters has the cluster that each gateway last named, or "" if it has named none.
type clusters struct {
	mu  sync.Mutex
	ids []string
	// surveyed is closed once the last survey has ended. It is nil before the first.
	surveyed chan struct{}
}

func (c *Client) noteCluster(gateway string, reply http.Header) {
	if id := reply.Get(api.ClusterHeader); id != "" {
		c.clusters.mu.Lock()
		defer c.clusters.mu.Unlock()
		for i := range c.gateways {
			if c.gateways[i] == gateway {
				c.clusters.ids[i] = id
			}
		}
	}
}

// expectedCluster returns the others' cluster if gateway i has yet to name its own. That gateway refuses a request for another.
func (c *Client) expectedCluster(i int) string {
	c.clusters.mu.Lock()
	defer c.clusters.mu.Unlock()
	if c.clusters.ids[i] != "" {
		return ""
	}
	return slices.Max(c.clusters.ids)
}

func (c *Client) knowsCluster() bool {
	c.clusters.mu.Lock()
	defer c.clusters.mu.Unlock()
	return slices.Max(c.clusters.ids) != ""
}

// checkClusters goes by what the gateways have said so far.
func (c *Client) checkClusters() error {
	c.clusters.mu.Lock()
	defer c.clusters.mu.Unlock()
	ids := c.clusters.ids
	first := slices.IndexFunc(ids, func(id string) bool { return id != "" })
	other := slices.IndexFunc(ids, func(id string) bool { return id != "" && id != ids[first] })
	if other < 0 {
		return nil
	}
	return fmt.Errorf("%s and %s are of different clusters: %w", c.gateways[first], c.gateways[other], ErrSeveralClusters)
}

// surveyClusters asks every gateway for its cluster: before the client's first request, and again
// while they differ, since the cluster may have been replaced. It returns a function that waits for the verdict.
// Waiting ends after patience, and a gateway that answers later is checked when it is first used.
func (c *Client) surveyClusters(ctx context.Context, patience time.Duration) (verdict func() error) {
	if len(c.gateways) == 1 {
		return func() error { return nil }
	}
	differ := c.checkClusters() != nil
	c.clusters.mu.Lock()
	defer c.clusters.mu.Unlock()
	if c.clusters.surveyed == nil || differ {
		c.clusters.surveyed = make(chan struct{})
		go c.survey(context.WithoutCancel(ctx), patience, c.clusters.surveyed)
	}
	surveyed := c.clusters.surveyed
	return func() error {
		select {
		case <-surveyed:
			return c.checkClusters()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
