package search

import (
	"context"
	"net/http"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// SlowShards lists the shards that keep holding up this gateway's searches.
func (s *Service) SlowShards() []line.ShardID { return s.cluster.SlowShards() }

// SlowNodes is fanout.Cluster.SlowNodes.
func (s *Service) SlowNodes() (slow []shardmap.NodeID, searching bool) { return s.cluster.SlowNodes() }

// Echo is fanout.Cluster.Echo.
func (s *Service) Echo(ctx context.Context) shardmap.NodeID { return s.cluster.Echo(ctx) }

// leftToOthers reports whether a read is refused, since its reply says that this gateway is slow. A scrape has only one target.
func leftToOthers(name string, reply http.Header, r *http.Request) bool {
	return reply.Get(api.SlowHeader) != "" && r.Header.Get(api.LastResortHeader) == "" && name != scrapeName
}

func refuseAsBusy(*Call) error { return ErrBusy }
