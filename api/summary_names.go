package api

import (
	"slices"
	"strconv"
	"strings"
)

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

// ClusterVerdicts returns words such as "us missing, eu complete", with the clusters that are not complete first.
func (s *Summary) ClusterVerdicts() string {
	var lacking, whole []string
	for _, c := range s.Clusters {
		switch {
		case c.Status == Complete:
			whole = append(whole, c.Name+" complete")
		case c.Status == Partial && len(c.Answered) == 0 && !slices.ContainsFunc(c.Missing, func(m Missing) bool { return m.Doubt }):
			lacking = append(lacking, c.Name+" missing")
		default:
			lacking = append(lacking, c.Name+" "+string(c.Status))
		}
	}
	return strings.Join(append(lacking, whole...), ", ")
}
