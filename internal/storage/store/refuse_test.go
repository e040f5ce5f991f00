package store

import (
	"encoding/binary"
	"errors"
	"maps"
	"strings"
	"syscall"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/store/wal"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func contentsOf(t *testing.T, fs *vfs.Mem) map[string]string {
	files := map[string]string{}
	for _, path := range fs.Paths() {
		data, err := vfs.ReadFile(fs, path)
		must(t, err)
		files[path] = string(data)
	}
	return files
}

// garble makes nonsense, with a right checksum, of the headers (0) or the head (1) of the older segment's first block.
func garble(t *testing.T, fs *vfs.Mem, section int) {
	data, err := vfs.ReadFile(fs, olderSegment)
	must(t, err)
	const trailerBytes = 16
	end := len(data) - trailerBytes
	directory := codec.NewReader(data[end-int(binary.LittleEndian.Uint32(data[end:])):])
	directory.Uint() // the first position
	directory.Uint() // the number of blocks
	var from, to int
	for range section + 1 {
		from, to = to, to+int(directory.Uint())
	}
	clear(data[from:to])
	codec.Seal(data[:to-codec.ChecksumSize], from)
	must(t, vfs.ReplaceFile(fs, olderSegment, data))
}

func TestWhatOpenCannotReadIsLeftAlone(t *testing.T) {
	errLater := errors.New("a later version")
	appendToLog := func(t *testing.T, fs *vfs.Mem, body func([]byte) []byte) {
		w, err := wal.Resume(fs, testDir+"/"+logName)
		must(t, err)
		must(t, errors.Join(w.Append(body), w.Close()))
	}
	for name, c := range map[string]struct {
		change func(*testing.T, *vfs.Mem)
		want   error
	}{
		"record": {func(t *testing.T, fs *vfs.Mem) {
			appendToLog(t, fs, (&change{HasState: true, State: []byte("later")}).appendTo)
		}, errLater},
		"block": {func(t *testing.T, fs *vfs.Mem) { garble(t, fs, 1) }, segment.ErrUnreadable},
		"change": {func(t *testing.T, fs *vfs.Mem) {
			appendToLog(t, fs, func(dst []byte) []byte { return append(dst, 0xff) })
		}, segment.ErrUnreadable},
		"payload": {func(t *testing.T, fs *vfs.Mem) {
			b := testBatch(sampleBatches)
			b.Payload = codec.Seal([]byte{1, 2, 3}, 0)
			appendToLog(t, fs, (&change{First: sampleBatches + 1, Batches: []*line.Batch{b}}).appendTo)
		}, segment.ErrUnreadable},
	} {
		t.Run(name, func(t *testing.T) {
			fs := oldDisk(t)
			must(t, openManual(t, fs).Close())
			c.change(t, fs)
			for _, name := range []string{"000098.seg", "000099.seg.tmp"} {
				must(t, vfs.ReplaceFile(fs, testDir+"/"+name, []byte("unlisted")))
			}
			before := contentsOf(t, fs)
			_, err := NewShared(SharedConfig{FS: fs, Manual: true, CheckState: func(state []byte) error {
				if string(state) == "later" {
					return errLater
				}
				return nil
			}}).Open(testDir, nil)
			if !errors.Is(err, c.want) || !maps.Equal(contentsOf(t, fs), before) {
				t.Errorf("Open = %v, and left %v", err, fs.Paths())
			}
		})
	}
}

func TestARightChecksumIsNeverDamage(t *testing.T) {
	fs := oldDisk(t)
	garble(t, fs, 0)
	s := openManual(t, fs)
	if _, _, err := s.Refs(0, 100); !errors.Is(err, segment.ErrUnreadable) || s.Damage() != nil {
		t.Fatalf("Refs = %v, Damage = %v", err, s.Damage())
	}
}

func TestADamagedInodeIsDamage(t *testing.T) {
	for _, cause := range []error{vfs.ErrBadStructure, syscall.EBADMSG} {
		fs := filledDisk(t)
		bad := firstSegment(fs)
		fs.SetHook(func(_ vfs.Op, path string) error {
			if strings.HasPrefix(path, bad) {
				return cause
			}
			return nil
		})
		s := openManual(t, fs)
		if err := s.Damage(); !errors.Is(err, cause) {
			t.Fatalf("Damage = %v", err)
		}
		must(t, s.Discard([]byte("reset")))
		fill(t, s, 0, damageBatches)
		checkHolds(t, openManual(t, fs), upTo(damageBatches))
	}
}
