package client

import (
	"context"
	"net/http"

	"github.com/shardlight/shardlight/api"
)

// Cluster describes the members, the shards and what is wrong with them.
func (c *Client) Cluster(ctx context.Context) (*api.Cluster, error) {
	var cluster api.Cluster
	if err := c.Call(ctx, http.MethodGet, "/api/v1/cluster", nil, &cluster); err != nil {
		return nil, err
	}
	return &cluster, nil
}
