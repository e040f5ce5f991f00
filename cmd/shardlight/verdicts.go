package main

import (
	"slices"

	"github.com/shardlight/shardlight/api"
)

// addMissing makes summary cover another request to the same clusters, which may have missed some shards.
func addMissing(summary, other *api.Summary) {
	here := api.ClusterVerdict{Status: summary.Status, Answered: summary.Answered, Missing: summary.Missing}
	for _, m := range other.Missing {
		if m.Cluster == "" {
			miss(&here, m)
		}
	}
	summary.Status, summary.Answered, summary.Missing = here.Status, here.Answered, here.Missing
	if len(summary.Clusters) == 0 {
		return
	}
	summary.Missing = []api.Missing{}
	for i := range summary.Clusters {
		cluster := &summary.Clusters[i]
		if at := slices.IndexFunc(other.Clusters, func(v api.ClusterVerdict) bool { return v.Name == cluster.Name }); at >= 0 {
			for _, m := range other.Clusters[at].Missing {
				miss(cluster, m)
			}
		}
		if len(cluster.Missing) > 0 {
			summary.Status, summary.Missing = api.Partial, append(summary.Missing, cluster.Missing...)
		}
	}
}

func miss(v *api.ClusterVerdict, m api.Missing) {
	if i := slices.Index(v.Answered, m.Shard); i >= 0 {
		v.Status, v.Answered, v.Missing = api.Partial, slices.Delete(v.Answered, i, i+1), append(v.Missing, m)
	} else if i := slices.IndexFunc(v.Missing, func(old api.Missing) bool { return old.Cluster == m.Cluster && old.Shard == m.Shard && old.Doubt }); i >= 0 {
		v.Missing[i] = m
	}
}

// unanswered returns the verdict of a request that was never made to the shards that answered another.
func unanswered(summary *api.Summary, reason string) *api.Summary {
	all := func(cluster string, shards []int) (missing []api.Missing) {
		for _, shard := range shards {
			missing = append(missing, api.Missing{Cluster: cluster, Shard: shard, Reason: reason})
		}
		return missing
	}
	verdict := &api.Summary{Missing: all("", summary.Answered)}
	for _, c := range summary.Clusters {
		verdict.Clusters = append(verdict.Clusters, api.ClusterVerdict{Name: c.Name, Missing: all(c.Name, c.Answered)})
	}
	return verdict
}
