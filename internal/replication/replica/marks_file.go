package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// The file is
//
//	0      4         8        12
//	| SLMK | version | crc32 | protobuf |
//
// with little-endian numbers. The checksum covers all the other bytes.
const (
	marksMagic      = "SLMK"
	marksVersion    = 1
	marksHeaderSize = 12
)

// ErrDamagedMarks reports a MarksFile that cannot be read. Its evidence is gone, and the next Save replaces it.
var ErrDamagedMarks = errors.New("the file of the latest confirmations is damaged")

// MarksFile keeps a gateway's SavedMarks across restarts. To the replicas, a gateway that has loaded
// the file is one that was paused when it wrote it, so stored marks need no rules of their own.
// It is not safe for concurrent use, though its Marks are.
type MarksFile struct {
	FS    vfs.FS
	Path  string
	Marks *SavedMarks
	// written has each shard's marks as they were last saved.
	written map[line.ShardID]*confirmed
	log     marksLog
}

// Load fills Marks from the file, if there is one of that cluster's. Call it before the first write or search.
func (f *MarksFile) Load(cluster string) error {
	data, err := vfs.ReadFile(f.FS, f.Path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case vfs.IsUnreadable(err):
		return ErrDamagedMarks
	case err != nil:
		return err
	}
	stored, err := decodeMarks(data)
	if err != nil || stored.cluster != cluster {
		return err
	}
	for _, s := range append(stored.shards, f.replay(marksChecksum(data))...) {
		f.Marks.byShard.Store(s.id, &s.confirmed)
	}
	return nil
}

// Save durably writes the marks, if a batch has been saved since it last did.
func (f *MarksFile) Save(cluster string) error {
	changed := map[line.ShardID]*confirmed{}
	for id, latest := range f.Marks.byShard.Range {
		if id, latest := id.(line.ShardID), latest.(*confirmed); latest != f.written[id] {
			changed[id] = latest
		}
	}
	if len(changed) == 0 {
		return nil
	}
	if f.written == nil {
		f.written = map[line.ShardID]*confirmed{}
	}
	maps.Copy(f.written, changed)
	if f.appendRecord(encodeMarks(cluster, changed)) {
		return nil
	}
	err := f.rewrite(encodeMarks(cluster, f.written))
	if err != nil {
		f.written = nil
	}
	return err
}

func encodeMarks(cluster string, shards map[line.ShardID]*confirmed) []byte {
	stored := storedMarks{cluster: cluster}
	for _, id := range slices.Sorted(maps.Keys(shards)) {
		stored.shards = append(stored.shards, storedShard{id, *shards[id]})
	}
	return stored.encode()
}

type storedMarks struct {
	cluster string
	shards  []storedShard
}

type storedShard struct {
	id line.ShardID
	confirmed
}

// Walk implements pb.Walker.
func (s *storedMarks) Walk(c *pb.Codec) {
	pb.String(c, 1, &s.cluster)
	pb.List(c, 2, &s.shards, func(c *pb.Codec, shard *storedShard) {
		pb.Uint(c, 1, &shard.id)
		pb.List(c, 2, &shard.votes, walkVote)
		shard.marks.Field(c, 3)
		shard.ended.Field(c, 4)
		shardmap.MarkLists(c, 5, &shard.others)
		shard.outlasting.Field(c, 6)
	})
}

// walkVote stores a vote as its mark, the runs that it knew of and whom it relieves, which is all that SavedMarks reads of it.
func walkVote(c *pb.Codec, v *vote) {
	var mark shardmap.Marks
	if !c.Decoding() {
		mark = shardmap.Marks{v.mark()}
	}
	mark.Field(c, 1)
	pb.Uint(c, 2, &v.Slot)
	pb.Uints(c, 3, &v.Known)
	pb.Uint(c, 4, &v.Relieves)
	if !c.Decoding() {
		return
	}
	if len(mark) != 1 || int(v.Slot) >= len(v.Known) {
		c.Fail()
		return
	}
	m := mark[0]
	v.from, v.Epoch, v.End, v.Tag, v.Arrived, v.Dataset, v.saved = m.Node, m.Epoch, m.Pos, m.Tag, m.Arrived, m.Dataset, m.Saved
}

func (s *storedMarks) encode() []byte {
	data := pb.Append(make([]byte, marksHeaderSize), s)
	copy(data, marksMagic)
	binary.LittleEndian.PutUint32(data[4:], marksVersion)
	binary.LittleEndian.PutUint32(data[8:], marksChecksum(data))
	return data
}

func marksChecksum(data []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(data[:8]), crc32.IEEETable, data[marksHeaderSize:])
}

func decodeMarks(data []byte) (s storedMarks, err error) {
	if len(data) < marksHeaderSize || string(data[:4]) != marksMagic || binary.LittleEndian.Uint32(data[8:]) != marksChecksum(data) {
		return s, ErrDamagedMarks
	}
	if version := binary.LittleEndian.Uint32(data[4:]); version != marksVersion {
		return s, fmt.Errorf("the file of the latest confirmations has format %d, which needs a later release", version)
	}
	if pb.Decode(data[marksHeaderSize:], &s) != nil {
		return s, ErrDamagedMarks
	}
	return s, nil
}
