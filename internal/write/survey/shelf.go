package survey

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// Past either limit the oldest surveys go. A later one covers their changes too, less closely.
const maxSurveys, maxShelfBytes = 64, 256 << 10

// Shelf keeps a member's whole surveys, on its disk too. Nodes have one so that they can hand it to a
// gateway that starts beside a missing shard, and can make none. A file that is old, damaged or missing only costs questions.
type Shelf struct {
	path string // or "" for none
	mu   sync.Mutex
	kept atomic.Pointer[list]
}

// list is in order of revision.
type list []Survey

// Walk implements pb.Walker.
func (l *list) Walk(c *pb.Codec) { pb.Structs(c, 20, (*[]Survey)(l)) }

// Open reads the shelf in a member's directory. With no directory, it is only in memory.
func Open(dir string) *Shelf {
	s, kept := new(Shelf), list{}
	if dir != "" {
		s.path = filepath.Join(dir, "survey")
		kept = read(s.path)
	}
	s.kept.Store(&kept)
	return s
}

func read(path string) (kept list) {
	data, _ := vfs.ReadFile(vfs.OS, path)
	if len(data) <= crc32.Size || binary.LittleEndian.Uint32(data) != crc32.ChecksumIEEE(data[crc32.Size:]) || pb.Decode(data[crc32.Size:], &kept) != nil {
		return nil
	}
	if lone := new(Survey); len(kept) == 0 && pb.Decode(data[crc32.Size:], lone) == nil { // as release 0.3.1 wrote it
		return list{*lone}
	}
	return kept
}

// Covering returns the closest survey of the batches from before a revision, or nil. restored is as in Survey.
func (s *Shelf) Covering(before settings.Revision, restored int64) *Survey {
	kept := *s.kept.Load()
	for i := range kept {
		if kept[i].Restored == restored && kept[i].Rules.Compare(before) >= 0 {
			return &kept[i]
		}
	}
	return nil
}

// Bytes returns the surveys, for another member's Merge. It is empty if there are none.
func (s *Shelf) Bytes() []byte { return pb.Append(nil, s.kept.Load()) }

// Merge adds another member's surveys.
func (s *Shelf) Merge(data []byte) {
	if theirs := new(list); pb.Decode(data, theirs) == nil && len(*theirs) > 0 {
		s.Add(*theirs...)
	}
}

// Add keeps the first survey of each change since the last restore. It needs at least one.
func (s *Shelf) Add(whole ...Survey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := slices.Concat(*s.kept.Load(), whole)
	slices.SortStableFunc(all, func(a, b Survey) int {
		return cmp.Or(cmp.Compare(a.Restored, b.Restored), a.Rules.Compare(b.Rules), cmp.Compare(a.From, b.From))
	})
	restored := all[len(all)-1].Restored
	all = slices.DeleteFunc(all, func(each Survey) bool { return each.Restored != restored })
	all = slices.CompactFunc(all, func(a, b Survey) bool { return a.Rules == b.Rules })
	for i := len(all) - 2; i >= 0; i-- { // A later survey's past has all that an earlier one's would.
		if !all[i].KnowsPast {
			all[i].KnowsPast, all[i].past = all[i+1].KnowsPast, all[i+1].past
		}
	}
	for len(all) > maxSurveys || len(all) > 1 && len(pb.Append(nil, &all)) > maxShelfBytes {
		all = all[1:]
	}
	if body := pb.Append(nil, &all); !bytes.Equal(body, s.Bytes()) {
		s.kept.Store(&all)
		if s.path != "" {
			_ = vfs.ReplaceFile(vfs.OS, s.path, append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)), body...)) // The other members have it too.
		}
	}
}
