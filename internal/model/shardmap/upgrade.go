package shardmap

import "github.com/shardlight/shardlight/internal/model/settings"

// WithUpgrade records how requests' IDs differ between two cluster versions, so that
// a gateway of the later one knows the retry of a request that the earlier one stored.
func WithUpgrade(s settings.Set, from, to ClusterVersion, now int64) settings.Set {
	if from < FourthClusterVersion && to >= FourthClusterVersion {
		s = s.WithSeparateKeys(now - 1) // Two changes at one moment would begin an era.
	}
	if from < FifthClusterVersion && to >= FifthClusterVersion {
		s = s.WithSeparateNames(now)
	}
	return s
}
