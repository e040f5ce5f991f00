package fanout

import (
	"cmp"
	"errors"
	"slices"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/remote"
)

// maxRemoteShards bounds the lists in a verdict, whatever a remote says.
const maxRemoteShards = shardmap.MaxShards

// Lacks makes some of a remote's shards missing, for a reason that lies outside this Fanout's rounds.
func (f *Fanout) Lacks(source line.ShardID, missing ...api.Missing) { f.remote(source).lack(missing) }

func (r *remoteState) lack(missing []api.Missing) {
	for _, m := range missing {
		m.Shard, m.Cluster = min(max(m.Shard, 0), maxRemoteShards-1), r.Name
		if earlier, known := r.lacks[m.Shard]; !known || earlier.Doubt && !m.Doubt {
			r.lacks[m.Shard] = m
		}
	}
}

// Lacking returns the shards that a remote's replies have lacked, in order.
func (f *Fanout) Lacking(source line.ShardID) []api.Missing {
	return f.remote(source).verdict("").Missing
}

// verdict makes each shard missing that any reply has lacked, and all the others too if there is a reason.
func (r *remoteState) verdict(reason string) api.ClusterVerdict {
	v := api.ClusterVerdict{Name: r.Name, Status: api.Complete, Answered: []int{}, Missing: []api.Missing{}}
	shards := r.shards
	for shard := range r.lacks { // One may be so new that the remote's gateway did not count it.
		shards = max(shards, shard+1)
	}
	for shard := range shards {
		m, lacked := r.lacks[shard]
		if reason != "" && (!lacked || m.Doubt) {
			m, lacked = api.Missing{Cluster: r.Name, Shard: shard, Reason: reason}, true
		}
		if lacked {
			v.Status, v.Missing = api.Partial, append(v.Missing, m)
		} else {
			v.Answered = append(v.Answered, shard)
		}
	}
	return v
}

// addClusters turns the verdict on this cluster's shards into one on every cluster of the Span.
func (f *Fanout) addClusters(s *api.Summary, missing func(line.ShardID) string) {
	if f.span.Local {
		s.Clusters = append(s.Clusters, api.ClusterVerdict{Name: f.span.Self, Status: s.Status, Answered: s.Answered, Missing: slices.Clone(s.Missing)})
	}
	for source, r := range f.allRemotes {
		v := r.verdict(cmp.Or(missing(source), f.distrust))
		if v.Status != api.Complete {
			s.Status = api.Partial
		}
		if len(v.Answered) == 0 && errors.Is(r.refusal, remote.ErrBusy) {
			v.Status = api.Busy
		}
		s.Clusters, s.Missing = append(s.Clusters, v), append(s.Missing, v.Missing...)
		s.Stats.ShardRequests += int(r.serial)
		s.Stats.LinesFromShards += r.lines
		for _, hint := range r.hints {
			s.Hints = append(s.Hints, api.Hint{Message: "In the cluster " + r.Name + ": " + hint})
		}
	}
	sortByName(s.Clusters)
}

// Refuse makes every cluster of the Span missing from a summary that has all of this one's shards missing.
func (span *Span) Refuse(s *api.Summary, reason string) {
	if span.Local {
		s.Clusters = append(s.Clusters, api.ClusterVerdict{Name: span.Self, Status: s.Status, Answered: s.Answered, Missing: slices.Clone(s.Missing)})
	}
	for i := range span.Remotes {
		r := remoteState{Remote: &span.Remotes[i], shards: max(span.Remotes[i].Shards, 1)}
		v := r.verdict(reason)
		v.Status = s.Status
		s.Clusters, s.Missing = append(s.Clusters, v), append(s.Missing, v.Missing...)
	}
	sortByName(s.Clusters)
}

func sortByName(clusters []api.ClusterVerdict) {
	slices.SortFunc(clusters, func(a, b api.ClusterVerdict) int { return cmp.Compare(a.Name, b.Name) })
}
