package identity

import (
	"errors"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func TestAnUnlabelledFolderWaitsForItsFellowsWord(t *testing.T) {
	type nodes = []shardmap.NodeID
	type answers = [4]*msg.Lineage // by node
	var (
		three      = shardmap.Shard{Members: nodes{1, 2, 3}}
		pair       = shardmap.Shard{Members: nodes{1, 2}}
		dropped    = shardmap.Shard{Members: nodes{2, 3}, Retired: nodes{1}}
		givenUp    = shardmap.Shard{Members: nodes{2, 3}, GivenUp: nodes{1}}
		allGivenUp = shardmap.Shard{Members: nodes{4}, GivenUp: nodes{1, 2, 3}}
		forming    = shardmap.Shard{Members: nodes{1, 2, 3}, Recruits: nodes{2, 3}, Forming: true}

		met     = &msg.Lineage{Incarnations: []uint64{2}, ListsWhole: true}
		denies  = &msg.Lineage{Incarnations: []uint64{7, 8}, Whole: []line.ShardID{0}, ListsWhole: true}
		later   = &msg.Lineage{Incarnations: []uint64{7, 8}, Whole: []line.ShardID{0}, Labelled: []line.ShardID{0}, ListsWhole: true}
		emptied = &msg.Lineage{Incarnations: []uint64{7, 8}, Whole: []line.ShardID{1}, ListsWhole: true}
	)
	const kept, aside = "0", "0.misplaced-1"
	for name, c := range map[string]struct {
		shard   shardmap.Shard
		answers answers
		awaited shardmap.NodeID
		want    string
	}{
		"all stay silent":                   {three, answers{}, 3, kept},
		"one denies it, and one is silent":  {three, answers{3: denies}, 2, kept},
		"one denies it, and one is emptied": {three, answers{2: denies, 3: emptied}, 2, kept},
		"one has met it":                    {three, answers{3: met}, 0, kept},
		"two disown it":                     {three, answers{2: denies, 3: denies}, 0, aside},
		"two emptied ones know each other":  {three, answers{2: emptied, 3: emptied}, 0, kept},
		"its one fellow denies it":          {pair, answers{2: denies}, 2, kept},
		"its one fellow is emptied":         {pair, answers{2: emptied}, 0, kept},
		"it has no fellow":                  {shardmap.Shard{Members: nodes{1}}, answers{}, 0, kept},
		"dropped, and all stay silent":      {dropped, answers{}, 3, kept},
		"dropped, and one denies it":        {dropped, answers{2: denies, 3: emptied}, 0, aside},
		"dropped, and both are emptied":     {dropped, answers{2: emptied, 3: emptied}, 0, kept},
		"it was given up":                   {givenUp, answers{2: denies, 3: denies}, 0, kept},
		"given up beside a later replica":   {allGivenUp, answers{2: later}, 0, kept},
		"given up, denied, and met":         {allGivenUp, answers{2: denies, 3: met}, 0, kept},
		"a fellow survivor denies it":       {shardmap.Shard{Members: nodes{1, 2}, GivenUp: nodes{3}, Forming: true}, answers{2: denies}, 2, kept},
		"its silent fellow is given up":     {shardmap.Shard{Members: nodes{1, 2}, GivenUp: nodes{3}, Forming: true}, answers{2: emptied}, 0, kept},
		"a loss is accepted":                {forming, answers{2: denies, 3: denies}, 0, kept},
	} {
		d := newDisk(t)
		d.unlabelled("shards/0", layout.Shards[0], 2)
		d.PeerLineage = func(shardmap.NodeID) *msg.Lineage { return nil }
		d.expectAfterSort(kept)
		d.expectAfterSort(kept)
		d.PeerLineage = func(n shardmap.NodeID) *msg.Lineage { return c.answers[n] }
		var awaited shardmap.NodeID
		err := d.Admit(&shardmap.Map{Cluster: "ours", Shards: []shardmap.Shard{c.shard}}, 1, 0)
		if waits, ok := errors.AsType[*UnvouchedError](err); ok {
			awaited, err = waits.Awaited, nil
		}
		if names, _ := d.files.List("shards"); err != nil || awaited != c.awaited || !slices.Equal(names, []string{c.want}) {
			t.Errorf("%s: got %v, a wait for node %d, and the folders %q", name, err, awaited, names)
		}
	}
}

func TestTwoFoldersThatDenyEachOtherStayClosedThoughBothAreGivenUp(t *testing.T) {
	d := newDisk(t)
	d.unlabelled("shards/0", layout.Shards[0], 2)
	d.PeerLineage = func(shardmap.NodeID) *msg.Lineage {
		return &msg.Lineage{Incarnations: []uint64{7, 8}, Whole: []line.ShardID{0}, ListsWhole: true}
	}
	shard := shardmap.Shard{Members: []shardmap.NodeID{4}, GivenUp: []shardmap.NodeID{1, 2, 3}, Forming: true}
	if d.Admit(&shardmap.Map{Cluster: "ours", Shards: []shardmap.Shard{shard}}, 1, 0) == nil {
		t.Error("the folder is opened")
	}
}

func TestALostReplicaDeniesNobody(t *testing.T) {
	d := newDisk(t)
	d.unlabelled("shards/0", layout.Shards[0], 2)
	d.must(d.files.MkdirAll("shards/1"))
	d.must(vfs.ReplaceFile(d.files, "shards/1/log", pb.Append(nil, &record{config: layout.Shards[1], starts: []uint64{5}, lost: true})))
	if got := d.Lineage(); !got.IsWhole(0) || got.IsWhole(1) || !slices.Contains(got.Incarnations, 5) {
		t.Errorf("got %+v", got)
	}
}
