package search

import "github.com/shardlight/shardlight/internal/model/line"

// SlowShards lists the shards that keep holding up this gateway's searches. A nil Service has none.
func (s *Service) SlowShards() []line.ShardID {
	if s == nil {
		return nil
	}
	return s.cluster.SlowShards()
}
