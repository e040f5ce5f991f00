package explore_test

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/columnar"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/store/wal"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// repeatedFS shows a few hours of segments again and again, each time at earlier times. So a replica of any length
// has its real number of segments, of their real size. Only their directories differ from the originals.
type repeatedFS struct {
	vfs.FS
	files map[string]*repeatedFile
	// While cold is set, each read also waits for one of the same size from disk, which is a large file of anything.
	cold      atomic.Bool
	disk      triedFile
	diskBytes int64

	reads, bytesRead atomic.Int64
}

type triedFile interface {
	vfs.File
	TryReadAt(p []byte, offset int64) bool
	AdviseRandom()
}

// repeatedFile is an original up to tailAt, and then tail.
type repeatedFile struct {
	vfs.File
	fs             *repeatedFS
	tail           []byte
	tailAt, diskAt int64
}

func (fs *repeatedFS) Open(path string) (vfs.File, error) {
	if fs.files[filepath.Base(path)] == nil {
		return fs.FS.Open(path)
	}
	f := *fs.files[filepath.Base(path)]
	if fs.disk != nil {
		f.diskAt = int64(xxh3.HashString(path)%uint64(fs.diskBytes-f.tailAt-int64(len(f.tail)))) &^ 4095
	}
	return &f, nil
}

func (f *repeatedFile) Close() error         { return nil }
func (f *repeatedFile) Size() (int64, error) { return f.tailAt + int64(len(f.tail)), nil }

func (f *repeatedFile) TryReadAt(p []byte, offset int64) bool {
	if f.fs.cold.Load() && !f.fs.disk.TryReadAt(p, f.diskAt+offset) {
		return false
	}
	_, err := f.read(p, offset)
	return err == nil
}

func (f *repeatedFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.fs.cold.Load() {
		if _, err := f.fs.disk.ReadAt(p, f.diskAt+offset); err != nil {
			return 0, err
		}
	}
	return f.read(p, offset)
}

func (f *repeatedFile) read(p []byte, offset int64) (n int, err error) {
	f.fs.reads.Add(1)
	f.fs.bytesRead.Add(int64(len(p)))
	if offset < f.tailAt {
		n, err = f.File.ReadAt(p[:min(int64(len(p)), f.tailAt-offset)], offset)
	}
	return n + copy(p[n:], f.tail[max(offset-f.tailAt, 0):]), err
}

// repeat shows the originals, which each span a window, for so long before shardEnd. It returns the replica's log.
func (fs *repeatedFS) repeat(b *testing.B, dir string, length time.Duration) []byte {
	const window = 400 * time.Second
	originals, err := filepath.Glob(filepath.Join(dir, "0", "*.seg"))
	must(b, err)
	fs.files = map[string]*repeatedFile{}
	opened := map[string]vfs.File{}
	var listed manifest
	for back := int(length/window) - 1; back >= 0; back-- {
		path := originals[len(originals)-1-back%len(originals)]
		if time.Duration(back)*window >= 24*time.Hour {
			path = denseCopy(b, path)
		}
		if opened[path] == nil {
			opened[path], err = vfs.OS.Open(path)
			must(b, err)
		}
		f := &repeatedFile{File: opened[path], fs: fs}
		f.shift(b, -time.Duration(back-back%len(originals))*window, int64(1000-back+back%len(originals)+5000)<<24)
		size, _ := f.Size()
		s, err := segment.Open(f, size)
		must(b, err)
		listed = append(listed, store.SegmentInfo{Number: uint64(len(listed) + 1), Bytes: size, First: s.Info().First, Last: s.Info().Last})
		fs.files[fmt.Sprintf("%06d.seg", len(listed))] = f
	}
	return wal.Encode(func(dst []byte) []byte { return pb.Append(dst, &listed) })
}

type manifest []store.SegmentInfo

func (m *manifest) Walk(c *pb.Codec) {
	pb.Bool(c, 1, new(true))
	pb.Uint(c, 2, new(line.Pos((*m)[len(*m)-1].Last)))
	pb.List(c, 3, (*[]store.SegmentInfo)(m), func(c *pb.Codec, e *store.SegmentInfo) {
		pb.Uint(c, 1, &e.Number)
		pb.Uint(c, 2, &e.Bytes)
		pb.Uint(c, 3, &e.First)
		pb.Uint(c, 4, &e.Last)
	})
}

func denseCopy(b *testing.B, original string) string {
	path := strings.TrimSuffix(original, "seg") + *daysDense
	if _, err := os.Stat(path); err == nil {
		return path
	}
	data, err := os.ReadFile(original)
	must(b, err)
	s, err := segment.Open(bytes.NewReader(data), int64(len(data)))
	must(b, err)
	file, err := os.Create(path)
	must(b, err)
	w := bufio.NewWriterSize(file, 1<<20)
	must(b, segment.WriteDense(w, nil, s))
	must(b, w.Flush())
	must(b, file.Close())
	return path
}

// shift makes the tail, with a directory whose times and positions have moved.
func (f *repeatedFile) shift(b *testing.B, by time.Duration, positions int64) {
	size, err := f.File.Size()
	must(b, err)
	trailer, err := columnar.ReadTrailer(f.File, size)
	must(b, err)
	pages := page.File{Reader: f.File, Pages: size / page.Size}
	w := pages.Window()
	directory := shiftFields(w.At(pages.Bytes()-int64(trailer.DirectoryBytes), trailer.DirectoryBytes), "", int64(by), positions)
	f.tailAt = pages.Pages * page.Size
	number := uint32(pages.Pages)
	for payload := range slices.Chunk(append(make([]byte, page.Payload-len(directory)%page.Payload), directory...), page.Payload) {
		f.tail = binary.LittleEndian.AppendUint32(append(f.tail, payload...), crc32.Update(number, crc32.MakeTable(crc32.Castagnoli), payload))
		number++
	}
	end := append(binary.LittleEndian.AppendUint32(nil, uint32(len(directory))), "SLSG"...)
	f.tail = append(f.tail, codec.Seal(binary.LittleEndian.AppendUint32(end, uint32(trailer.Version)), 0)...)
}

func shiftFields(message []byte, within string, times, positions int64) (out []byte) {
	for len(message) > 0 {
		number, kind, n := protowire.ConsumeTag(message)
		size := protowire.ConsumeFieldValue(number, kind, message[n:])
		value := message[n:][:size]
		out, message = append(out, message[:n]...), message[n+size:]
		x, _ := protowire.ConsumeVarint(value)
		switch path := fmt.Sprint(within, "/", number); path {
		case "/1", "/1/7", "/16":
			inner, _ := protowire.ConsumeBytes(value)
			out = protowire.AppendBytes(out, shiftFields(inner, path, times, positions))
		case "/1/1", "/1/2":
			out = protowire.AppendVarint(out, x+uint64(positions))
		case "/1/3", "/1/7/1", "/1/7/2", "/6", "/16/1", "/16/2":
			out = protowire.AppendVarint(out, protowire.EncodeZigZag(protowire.DecodeZigZag(x)+times))
		default:
			out = append(out, value...)
		}
	}
	return out
}

// evict drops files from the page cache.
func evict(b *testing.B, pattern string) {
	paths, err := filepath.Glob(pattern)
	must(b, err)
	for _, path := range paths {
		f, err := os.Open(path)
		must(b, err)
		must(b, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
		must(b, f.Close())
	}
}
