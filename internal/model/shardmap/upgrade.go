package shardmap

import "github.com/shardlight/shardlight/internal/model/settings"

// WithUpgrade counts a rise of the cluster version as a change, since the later release may read a line differently.
// A retry that crosses it then goes by its receipt. Before VersionReceipts there are none to look for.
func WithUpgrade(s settings.Set, from, to ClusterVersion, now int64) settings.Set {
	if from >= VersionReceipts && to > from {
		return s.WithIntakeChange(now)
	}
	return s
}
