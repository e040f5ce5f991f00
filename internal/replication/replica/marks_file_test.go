package replica

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

const testCluster = "5f0c2b7e9a41d3c8"

func newMarksFile(fs vfs.FS) *MarksFile {
	_ = fs.MkdirAll("/gateway") // or else Save fails
	return &MarksFile{FS: fs, Path: "/gateway/marks", Marks: new(SavedMarks)}
}

// restarted saves a gateway's marks, and loads them as its next run would.
func restarted(t rapid.TB, f *MarksFile) *MarksFile {
	next := newMarksFile(f.FS)
	if err := errors.Join(f.Save(testCluster), next.Load(testCluster)); err != nil {
		t.Fatal(err)
	}
	return next
}

func drawQuorum(t *rapid.T) *Quorum {
	var q Quorum
	for _, slot := range rapid.SliceOfNDistinct(rapid.Uint32Range(0, 2), 2, 3, rapid.ID).Draw(t, "slots") {
		q.Add(shardmap.NodeID(slot+1), &msg.Confirm{
			Epoch: rapid.SampledFrom([]shardmap.Epoch{1, 2}).Draw(t, "epoch"), Slot: slot,
			Known: rapid.SliceOfN(rapid.SampledFrom([]msg.Incarnation{1, 2, 1 << 60}), 3, 3).Draw(t, "known"),
			End:   line.Pos(rapid.IntRange(1, 9).Draw(t, "end")), Tag: rapid.Uint32().Draw(t, "tag"),
			Arrived: shardmap.Roughly(rapid.Int64().Draw(t, "arrived")), Until: rapid.Int64().Draw(t, "until"),
			Relieves: rapid.SampledFrom([]shardmap.NodeID{3, 0}).Draw(t, "relieves"),
		})
	}
	return &q
}

func TestAGatewayThatRestartsHasTheMarksOfOneThatDidNot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var running SavedMarks
		file := newMarksFile(vfs.NewMem())
		for i := range rapid.IntRange(1, 20).Draw(t, "batches") {
			id, q := line.ShardID(rapid.IntRange(0, 1).Draw(t, "shard")), drawQuorum(t)
			ref := line.BatchRef{ID: line.BatchID{byte(i + 1)}, MinTime: int64(i)}
			running.Record(id, &line.Batch{BatchRef: ref, Dataset: line.Dataset(ref.ID[0] % 3)}, q)
			file.Marks.Record(id, &line.Batch{BatchRef: ref, Dataset: line.Dataset(ref.ID[0] % 3)}, q)
			if rapid.Bool().Draw(t, "restart") {
				file = restarted(t, file)
			} else if err := file.Save(testCluster); err != nil {
				t.Fatal(err)
			}
			for id := range line.ShardID(2) {
				shard := &shardmap.Shard{ID: id}
				if !slices.Equal(running.Of(id), file.Marks.Of(id)) || !slices.Equal(running.WithEnded(shard), file.Marks.WithEnded(shard)) {
					t.Fatalf("shard %d: got %+v, want %+v", id, file.Marks.load(id), running.load(id))
				}
			}
		}
	})
}

// goldenMarks is a file of format 1, in which nodes 1 and 2 have confirmed one batch of shard 3.
const goldenMarks = "534c4d4b010000008b39148d0a103566306332623765396134316433633812dc010803123a0a310205020980808080100900000000000000" +
	"000000000000000000000000000000004600000000000000320000000000000010011a0304050612380a3101040208878080801009000000" +
	"0000000000000000000000000000000000000000460000000000000032000000000000001a030405061a6201040208878080801009000000" +
	"0000000000000000000000000000000000000000460000000000000032000000000000000205020980808080100900000000000000000000" +
	"0000000000000000000000000046000000000000003200000000000000"

func loadMarks(data []byte, cluster string) (*SavedMarks, error) {
	f := newMarksFile(vfs.NewMem())
	if err := vfs.ReplaceFile(f.FS, f.Path, data); err != nil {
		return nil, err
	}
	return f.Marks, f.Load(cluster)
}

func TestStoredMarksKeepTheirFormat(t *testing.T) {
	golden, _ := hex.DecodeString(goldenMarks)
	saved := shardmap.SavedBatch{BatchRef: line.BatchRef{ID: line.BatchID{9}, MinTime: 70}, Until: 50}
	want := shardmap.Marks{{Node: 1, Incarnation: 4, Epoch: 2, Pos: 8, Tag: 7, Saved: saved}, {Node: 2, Incarnation: 5, Epoch: 2, Pos: 9, Saved: saved}}
	if marks, err := loadMarks(golden, testCluster); err != nil || !slices.Equal(marks.Of(3), want) {
		t.Fatalf("got %+v and %v, want %+v", marks.Of(3), err, want)
	}
	if marks, err := loadMarks(golden, "another"); err != nil || marks.Of(3) != nil {
		t.Errorf("another cluster got %+v and %v", marks.Of(3), err)
	}
	for bit := range 8 * len(golden) {
		flipped := slices.Clone(golden)
		flipped[bit/8] ^= 1 << (bit % 8)
		if marks, err := loadMarks(flipped, testCluster); !errors.Is(err, ErrDamagedMarks) || marks.Of(3) != nil {
			t.Fatalf("with bit %d flipped, got %+v and %v", bit, marks.Of(3), err)
		}
	}
	golden[4]++
	binary.LittleEndian.PutUint32(golden[8:], marksChecksum(golden))
	if _, err := loadMarks(golden, testCluster); err == nil || errors.Is(err, ErrDamagedMarks) {
		t.Errorf("a later format gave %v", err)
	}
}

func FuzzStoredMarks(f *testing.F) {
	golden, _ := hex.DecodeString(goldenMarks)
	f.Add(golden[marksHeaderSize:])
	f.Fuzz(func(t *testing.T, body []byte) {
		data := append(slices.Clone(golden[:marksHeaderSize]), body...)
		binary.LittleEndian.PutUint32(data[8:], marksChecksum(data))
		if stored, err := decodeMarks(data); err == nil {
			if _, err := decodeMarks(stored.encode()); err != nil {
				t.Errorf("what was read cannot be written: %v", err)
			}
		}
	})
}
