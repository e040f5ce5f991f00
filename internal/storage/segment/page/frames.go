package page

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
)

// Frames says how a file holds the bytes of an earlier file, compressed.
//
// Those bytes keep their offsets, so whatever points into them still does. The
// file's own bytes, which have the frames among them, come after:
//
//	offset   0                             Count * FrameBytes
//	         | the earlier file, unpacked  | the file's own bytes |
//
// A frame is FrameBytes of the earlier file: as zstd, or as they are if that
// saves little, or as nothing if they are all zeros. Its size tells which.
type Frames struct {
	Count int64
	// Starts is where the table of frames lies among the file's own bytes. It has
	// the start (4) of each frame among those bytes, and then the end of the last.
	Starts int64
}

const (
	framePages = 4
	// FrameBytes is how many bytes a frame stands for. Larger frames save under 1% more.
	FrameBytes = framePages * Payload
	startBytes = 4
	// So many frames fit a Window's buffer, even if none is compressed.
	maxFramesAhead = maxAhead / framePages
)

// Walk encodes or decodes the description of the frames.
func (f *Frames) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &f.Count)
	pb.Uint(c, 2, &f.Starts)
}

// Bytes returns the offset of the file's own first byte.
func (f *Frames) Bytes() int64 { return f.Count * FrameBytes }

// cachedFrames returns the frames from the one that starts at the page first to the one that has the page last.
// It returns nil if the cache neither has them nor wants them.
func (f *File) cachedFrames(first, last int64) []byte {
	if f.cache == nil || !f.cache.keepsFrames {
		return nil
	}
	k := key{f.id, first, (last/framePages+1)*framePages - first}
	size := int(k.pages) * Size
	found, admit := f.cache.get(k, size, Soon, f.now, nil)
	if admit {
		found = &item{key: k, data: f.readFrames(make([]byte, size), first/framePages), bytes: size}
		f.cache.put(found, f.now)
	}
	if found == nil {
		return nil
	}
	f.Meter.Spend(size / cachedBytesPerWork)
	return found.data
}

// readFrames fills room with whole frames from this one on.
func (f *File) readFrames(room []byte, first int64) []byte {
	own := File{Reader: f.Reader, Pages: f.Pages, Meter: f.Meter}
	frames := own.Window()
	defer frames.Close()
	count := len(room) / (framePages * Size)
	starts := f.startsFrom(&own, first, count+1)
	startOf := func(i int) int { return int(binary.LittleEndian.Uint32(starts[i*startBytes:])) }
	stored := frames.At(int64(startOf(0)), startOf(count)-startOf(0))
	for i := range count {
		size := startOf(i+1) - startOf(i)
		if size < 0 || size > len(stored) {
			Fail(codec.Unreadable("the table of frames"))
		}
		f.unpack(room[i*FrameBytes:], stored[:size])
		stored = stored[size:]
	}
	return room[:count*FrameBytes]
}

// frameStarts is the table of frames from one frame on.
type frameStarts struct {
	first int64
	data  []byte
}

// startsFrom returns at least so many entries of the table of frames. One page of that
// covers a megabyte, so keeping the last few spares most reads of a frame their first step.
func (f *File) startsFrom(own *File, first int64, count int) []byte {
	const keptParts = 16
	for _, part := range f.starts {
		if at := (first - part.first) * startBytes; at >= 0 && at+int64(count*startBytes) <= int64(len(part.data)) {
			return part.data[at:]
		}
	}
	table := own.Window()
	defer table.Close()
	offset := f.Frames.Starts + first*startBytes
	before := min(first, offset%Payload/startBytes)
	data := slices.Clone(table.From(offset-before*startBytes, (int(before)+count)*startBytes))
	f.starts = append(f.starts[max(len(f.starts)+1-keptParts, 0):], frameStarts{first - before, data})
	return data[before*startBytes:]
}

// unpack puts a frame's bytes at the start of room. The decoder may also write to the rest.
func (f *File) unpack(room, frame []byte) {
	switch len(frame) {
	case 0:
		clear(room[:FrameBytes])
	case FrameBytes:
		copy(room, frame)
	default:
		f.Meter.Spend(FrameBytes / 4)
		unpacked, err := codec.Decompress(room[:0], frame)
		if err != nil || len(unpacked) != FrameBytes {
			Fail(codec.Unreadable("a frame"))
		}
		copy(room, unpacked)
	}
}

// Range is the bytes with From <= offset < To.
type Range struct{ From, To int64 }

// WriteFrames starts a file with the bytes of another, which has no frames itself. It leaves out the omitted ranges,
// which it sorts, and compresses no frame that is mostly in busy ones. Offsets in the new file are those of the Writer plus the result's Bytes.
func (w *Writer) WriteFrames(from *File, omitted, busy []Range) Frames {
	slices.SortFunc(omitted, func(a, b Range) int { return cmp.Compare(a.From, b.From) })
	source := from.Window()
	defer source.Close()
	var frames Frames
	var starts []byte
	room := make([]byte, 0, 3*FrameBytes)
	var plain [FrameBytes]byte
	for offset := int64(0); offset < from.Bytes(); offset += FrameBytes {
		starts = binary.LittleEndian.AppendUint32(starts, uint32(w.Offset()))
		frames.Count++
		for len(omitted) > 0 && omitted[0].To <= offset {
			omitted = omitted[1:]
		}
		if len(omitted) > 0 && omitted[0].From <= offset && offset+FrameBytes <= omitted[0].To {
			continue
		}
		size := copy(plain[:], source.At(offset, int(min(FrameBytes, from.Bytes()-offset))))
		clear(plain[size:])
		for i := 0; i < len(omitted) && omitted[i].From < offset+FrameBytes; i++ {
			clear(plain[max(omitted[i].From-offset, 0):min(omitted[i].To-offset, FrameBytes)])
		}
		from.Meter.Spend(FrameBytes)
		if overlap(busy, Range{offset, offset + FrameBytes}) > FrameBytes/2 {
			w.Write(plain[:])
		} else {
			w.Write(packFrame(plain[:], room))
		}
	}
	starts = binary.LittleEndian.AppendUint32(starts, uint32(w.Offset()))
	frames.Starts = w.Write(starts)
	return frames
}

func overlap(ranges []Range, with Range) (bytes int64) {
	for _, r := range ranges {
		bytes += max(min(r.To, with.To)-max(r.From, with.From), 0)
	}
	return bytes
}

// packFrame returns a frame as it is to be stored, which may be in room.
// Each form takes several times as long to read as the one before, so it must save another sixteenth.
func packFrame(plain, room []byte) []byte {
	best := plain
	for _, compress := range [...]codec.Compressor{codec.CompressRepeats, codec.CompressNumbers} {
		if packed := compress(room, plain); len(packed) <= len(best)-FrameBytes/16 {
			best, room = packed, packed[len(packed):]
		}
	}
	return best
}

// Follow makes the Writer give offsets as a file with these frames has them.
func (w *Writer) Follow(frames Frames) { w.origin = frames.Bytes() }
