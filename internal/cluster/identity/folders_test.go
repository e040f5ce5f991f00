package identity

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

var layout = &shardmap.Map{Cluster: "ours", Shards: []shardmap.Shard{
	{ID: 0, Epoch: 2, Members: []shardmap.NodeID{1, 2, 3}},
	{ID: 1, Epoch: 2, Members: []shardmap.NodeID{1, 2, 3}},
}}

// disk is node 1's directory. A folder's file "log" holds just its record.
type disk struct {
	*testing.T
	Folders
	files *vfs.Mem
}

func newDisk(t *testing.T) *disk {
	files := vfs.NewMem()
	_ = files.MkdirAll(".") // the disk is empty
	peek := func(dir string) []byte {
		data, _ := vfs.ReadFile(files, dir+"/log")
		return data
	}
	return &disk{t, Folders{FS: files, Root: "shards", Record: peek, Log: slog.New(slog.DiscardHandler)}, files}
}

func (d *disk) must(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

func (d *disk) unlabelled(dir string, config shardmap.Shard, peer shardmap.NodeID) {
	d.must(d.files.MkdirAll(dir))
	d.must(vfs.ReplaceFile(d.files, dir+"/log", pb.Append(nil, &record{config, map[shardmap.NodeID]uint64{peer: 1}, []uint64{2}, false})))
}

func (d *disk) expectAfterSort(want ...string) {
	d.Helper()
	d.must(d.Sort(d.Context(), layout, 1))
	if names, _ := d.files.List("shards"); !slices.Equal(names, want) {
		d.Fatalf("the folders are %q, want %q", names, want)
	}
}

func TestLabelledFolders(t *testing.T) {
	for label, want := range map[Replica]string{
		{"ours", 0, 1}:   "0",
		{"ours", 1, 1}:   "1",
		{"ours", 0, 2}:   "0.misplaced-1",
		{"theirs", 0, 1}: "0.misplaced-1",
	} {
		d := newDisk(t)
		d.must(label.Claim(d.files, "shards/0"))
		if err := (Replica{"ours", 0, 1}).Claim(d.files, "shards/0"); (err == nil) != (want == "0") {
			t.Errorf("claiming %v gave %v", label, err)
		}
		d.expectAfterSort(want)
		d.expectAfterSort(want)
	}
}

func TestUnlabelledFoldersAreJudgedByTheirRecords(t *testing.T) {
	for _, c := range []struct {
		config shardmap.Shard
		peer   shardmap.NodeID
		want   string
	}{
		{layout.Shards[0], 2, "0"},
		{shardmap.Shard{Epoch: 5, Members: []shardmap.NodeID{1, 2}}, 2, "0"},
		{layout.Shards[1], 2, "1"},
		{layout.Shards[0], 1, "0.misplaced-1"},
		{shardmap.Shard{ID: 2, Epoch: 2}, 2, "0.misplaced-1"},
		{shardmap.Shard{Epoch: 2, Members: []shardmap.NodeID{1, 4, 5}}, 4, "0.misplaced-1"},
	} {
		d := newDisk(t)
		d.unlabelled("shards/0", c.config, c.peer)
		d.expectAfterSort(c.want)
		if _, err := readLabel(d.files, "shards/"+c.want); (err == nil) != (len(c.want) == 1) {
			t.Errorf("the label of %+v: %v", c, err)
		}
	}
}

func TestTwoPeersThatKnowEachOtherCanDisownAnUnlabelledFolder(t *testing.T) {
	for _, c := range []struct {
		lineages [4][]uint64 // by node
		want     string
	}{
		{[4][]uint64{2: {7, 8}, 3: {8, 9}}, "0.misplaced-1"},
		{[4][]uint64{2: {7, 8}, 3: {8, 2}}, "0"},
		{[4][]uint64{2: {1, 8}, 3: {8, 9}}, "0"},
		{[4][]uint64{2: {7}, 3: {9}}, "0"},
		{[4][]uint64{2: {7, 8}}, "0"},
	} {
		d := newDisk(t)
		d.unlabelled("shards/0", layout.Shards[0], 2)
		d.PeerLineage = func(n shardmap.NodeID) *msg.Lineage { return &msg.Lineage{Incarnations: c.lineages[n]} }
		d.expectAfterSort(c.want)
	}
}

func TestUnlabelledFoldersAreTrustedOnlyAtTheFirstStart(t *testing.T) {
	d := newDisk(t)
	d.expectAfterSort()
	d.unlabelled("shards/0", layout.Shards[0], 2)
	d.expectAfterSort("0.misplaced-1")
}

func TestAFullDiskOrADamagedLabelCostsNoFolder(t *testing.T) {
	d := newDisk(t)
	d.unlabelled("shards/0", layout.Shards[0], 2)
	d.files.SetCapacity(1)
	d.expectAfterSort("0")
	d.must(Replica{"ours", 0, 1}.Claim(d.files, "shards/0"))
	d.files.SetCapacity(1 << 20)
	d.expectAfterSort("0")
	if !d.files.FlipBit("shards/0/"+File, 200) {
		t.Fatal("no label was written")
	}
	d.expectAfterSort("0")
	_, err := readLabel(d.files, "shards/0")
	d.must(err)
}

func TestNoFlippedBitInALabelChangesWhoseTheFolderIs(t *testing.T) {
	for cluster, want := range map[string]string{"ours": "0", "theirs": "0.misplaced-1"} {
		for bit := range uint64(8 * len("shardlight 1 replica theirs 0 1 12345678\n")) {
			d := newDisk(t)
			d.must(Replica{cluster, 0, 1}.Claim(d.files, "shards/0"))
			d.unlabelled("shards/0", layout.Shards[0], 2)
			d.files.FlipBit("shards/0/"+File, bit)
			d.expectAfterSort(want)
		}
	}
}
