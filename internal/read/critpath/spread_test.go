package critpath

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestTheSpreadSetsTheLastShardApart(t *testing.T) {
	const ms, arrival, shards = time.Millisecond, time.Second, 20
	r := New(arrival)
	origin := r.Begin(arrival)
	r.Sent(origin, arrival)
	if r.Report().Spread != nil {
		t.Error("there is a spread before any answer")
	}
	for i := Time(1); i < shards; i++ {
		r.First(&Answer{Origin: origin, Asked: arrival, Arrived: arrival + i*ms, NodeTimes: msg.NodeTimes{Work: ms, CPU: ms / 2}}, shards)
	}
	r.First(&Answer{Origin: origin, Shard: 7, Node: "n3", Asked: arrival + 30*ms, Arrived: arrival + 50*ms, NodeTimes: msg.NodeTimes{Queue: 20 * ms}}, shards)
	r.Spent(Writing, arrival+60*ms)

	want := &api.Spread{
		HalfMS: 10, MostMS: 18, LastMS: 50, CPUMS: 0.5, Parts: []api.PathPart{{Name: "network", MS: 8.5}, {Name: "work", MS: 1}},
		Last: api.PathRound{Shard: 7, Node: "n3", MS: 50, Parts: []api.PathPart{{Name: "hedge", MS: 30}, {Name: "queue", MS: 20}}},
	}
	if diff := cmp.Diff(want, r.Report().Spread); diff != "" {
		t.Error(diff)
	}
}
