package ingest

import (
	"encoding/binary"
	"hash/crc32"
	"sync"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// surveyFile keeps the last whole survey, since a gateway that starts beside a missing shard could not make another.
// A file that is old, damaged or missing only costs questions.
type surveyFile struct {
	path string // or "" for none
	mu   sync.Mutex
}

func (f *surveyFile) load() *survey {
	if f.path == "" {
		return nil
	}
	data, _ := vfs.ReadFile(vfs.OS, f.path)
	s := new(survey)
	if len(data) <= crc32.Size || binary.LittleEndian.Uint32(data) != crc32.ChecksumIEEE(data[crc32.Size:]) || pb.Decode(data[crc32.Size:], s) != nil {
		return nil
	}
	return s
}

func (f *surveyFile) save(s *survey) {
	if f.path == "" {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	body := pb.Append(nil, s)
	_ = vfs.ReplaceFile(vfs.OS, f.path, append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)), body...))
}

// Walk implements pb.Walker.
func (s *survey) Walk(c *pb.Codec) {
	pb.Struct(c, 1, &s.rules)
	pb.Int(c, 2, &s.from)
	pb.Structs(c, 3, &s.ahead)
	pb.Structs(c, 4, &s.diverted)
}

// Walk implements pb.Walker.
func (d *divertedSpan) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &d.shard)
	pb.Struct(c, 2, &d.times)
}
