package search

import (
	"context"
	"net/http"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// SlowShards lists the shards that keep holding up this gateway's searches.
func (s *Service) SlowShards() []line.ShardID { return s.cluster.SlowShards() }

// SlowNodes is fanout.Cluster.SlowNodes.
func (s *Service) SlowNodes() (slow []shardmap.NodeID, searching bool) { return s.cluster.SlowNodes() }

// Echo is fanout.Cluster.Echo.
func (s *Service) Echo(ctx context.Context) shardmap.NodeID { return s.cluster.Echo(ctx) }

// leftToOthers reports whether a read is refused, since this gateway is slow. A scrape has only one target.
func (s *Service) leftToOthers(name string, r *http.Request) bool {
	return name != scrapeName && s.config.LeftToOthers != nil && s.config.LeftToOthers(r)
}

func refuseAsBusy(*Call) error { return ErrBusy }
