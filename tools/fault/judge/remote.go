package judge

import (
	"errors"
	"slices"

	"github.com/shardlight/shardlight/internal/testing/named"
	"github.com/shardlight/shardlight/tools/fault/history"
)

// Two clusters are judged as one, in which the remote's shards are numbered from firstRemoteShard.
const firstRemoteShard = 1 << 20

// spanning counts each part of an overview too.
const spanning = "verdicts on several clusters"

type clusterVerdict struct {
	Name, Status string
	Answered     []int
	Missing      []missingShard
}

// remoteShards is 0 in a run with one cluster.
func (j *judge) remoteShards() int {
	if joined := j.spans[history.Joined]; len(joined) > 0 {
		return joined[0].Shards
	}
	return 0
}

// checkClusters requires a verdict on each cluster that was asked, and a summary that follows from those. It then adds the remote's shards to those that answered.
func (j *judge) checkClusters(a *answer) {
	s := &a.summary
	var names []string
	var answered, remoteAnswered []int
	var missing []missingShard
	for _, c := range s.Clusters {
		names = append(names, c.Name)
		shards, eachOnce := named.Shards(c.Answered, c.Missing, func(m missingShard) int { return m.Shard })
		right := shards == j.Shards || j.grewTo(shards, a.To)
		if c.Name == history.RemoteCluster {
			// A gateway that has not heard the remote since it started cannot know how many there are.
			right, remoteAnswered = shards == j.remoteShards() || shards == 1 && len(c.Answered) == 0, c.Answered
		} else {
			answered = c.Answered
		}
		mislabelled := func(m missingShard) bool {
			return (m.Cluster == history.RemoteCluster) != (c.Name == history.RemoteCluster)
		}
		if !eachOnce || !right || (c.Status == complete) != (len(c.Missing) == 0) || slices.ContainsFunc(c.Missing, mislabelled) {
			j.wrong(Named, a, "the verdict on %s is %+v", c.Name, c)
		}
		missing = append(missing, c.Missing...)
	}
	asked := []string{history.RemoteCluster}
	if a.Filter.Clusters == history.BothClusters {
		asked = []string{history.OwnCluster, history.RemoteCluster}
	}
	if !slices.Equal(names, asked) || !slices.Equal(s.Answered, answered) || !slices.Equal(s.Missing, missing) || (s.Status == complete) != (len(missing) == 0) {
		j.wrong(Named, a, "%v answered and %v are missing, with the clusters %+v", s.Answered, s.Missing, s.Clusters)
	}
	for _, shard := range remoteAnswered {
		s.Answered = append(s.Answered, firstRemoteShard+shard)
	}
	j.report.Tally[spanning]++
	j.report.Tally[spanning+", "+s.Status]++
}

// lacksOnlyAnAbsentRemote reports whether an answer has all that it can while the remote is out.
func (j *judge) lacksOnlyAnAbsentRemote(a *answer) bool {
	own := func(m missingShard) bool { return m.Cluster != history.RemoteCluster }
	return a.Filter.Clusters != "" && a.summary.Status == partial && j.during(history.RemoteOut, a.Period) && !slices.ContainsFunc(a.summary.Missing, own)
}

// place checks the cluster that a line names, and returns its shard's number among those of both.
func (j *judge) place(l *history.Line, cluster string, shard int) (int, error) {
	switch {
	case l.Remote && cluster != history.RemoteCluster, !l.Remote && cluster != "" && cluster != history.OwnCluster:
		return 0, errors.New("it was sent to another cluster")
	case shard == noShard:
		return shard, nil
	case l.Remote && shard < j.remoteShards():
		return firstRemoteShard + shard, nil
	case !l.Remote && shard < j.mostShards():
		return shard, nil
	}
	return 0, errors.New("it has no shard")
}
