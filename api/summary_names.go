package api

import "strconv"

// Shards counts those of every cluster that was asked.
func (s *Summary) Shards() int {
	if len(s.Clusters) == 0 {
		return len(s.Answered) + len(s.Missing)
	}
	shards := len(s.Missing)
	for _, cluster := range s.Clusters {
		shards += len(cluster.Answered)
	}
	return shards
}

// Name returns words such as "shard 3", or "shard 3 of us" for a remote cluster's.
func (m Missing) Name() string {
	name := "shard " + strconv.Itoa(m.Shard)
	if m.Cluster != "" {
		name += " of " + m.Cluster
	}
	return name
}
