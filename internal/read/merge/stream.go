package merge

import (
	"github.com/shardlight/shardlight/internal/base/scratch"
	"github.com/shardlight/shardlight/internal/model/line"
)

// stream is what the merge knows of one shard.
type stream struct {
	// watermark is the key up to which, itself included, the shard has given
	// every line.
	watermark line.Key
	done      bool // it has no line after the watermark
	excluded  bool
	// remote says that it is another cluster. pending is as in the Places of its lines.
	remote  bool
	pending int32

	front  buffered   // the frame being drained
	behind []buffered // later frames
	// lines and bytes count what is left in front and behind together.
	lines, bytes int
	// emittedAt is how many bytes the merge had emitted with the shard's latest line.
	emittedAt int64

	// asked is set while the shard has yet to answer grant.
	asked bool
	grant Grant
	// These describe the last frame, and size the next grant.
	replied   bool
	gaveLines int
	gaveBytes int
	nextBytes int
	heldBack  bool
	// window is how many lines the shard's next grant allows.
	window int
}

// buffered is the rest of a frame, and the memory that it pins.
type buffered struct {
	data []byte
	held int
	// buffer is the memory that the Frame reads from.
	buffer []byte
	// warmed is how much of data has been brought into the cache.
	warmed int
}

// open reports whether the shard can still give lines.
func (s *stream) open() bool { return !s.done && !s.excluded }

func (s *stream) push(b buffered, lines int) {
	if s.lines == 0 {
		s.front = b
	} else {
		s.behind = append(s.behind, b)
	}
	s.lines += lines
	s.bytes += len(b.data)
}

// pop removes the first line. If that was its frame's last, it returns the frame too.
func (s *stream) pop() (body []byte, drained buffered) {
	size := lineBytes(s.front.data)
	body, s.front.data = s.front.data[headerBytes:size:size], s.front.data[size:]
	s.lines--
	s.bytes -= size
	s.front.warmAhead(size)
	if len(s.front.data) == 0 {
		drained, s.front = s.front, buffered{}
		if len(s.behind) > 0 {
			s.front, s.behind[0] = s.behind[0], buffered{}
			s.behind = s.behind[1:]
		}
	}
	return body, drained
}

// warmAhead follows the removal of so many bytes. It keeps the next few lines in the cache, which cannot hold every shard's frames.
func (b *buffered) warmAhead(removed int) {
	const leastBytes, runBytes = 256, 2048
	b.warmed = max(b.warmed-removed, 0)
	if b.warmed < leastBytes {
		end := min(b.warmed+runBytes, len(b.data))
		warm(b.data[b.warmed:end])
		b.warmed = end
	}
}

// free gives up the frames that were not drained.
func (s *stream) free() {
	scratch.Free(s.front.buffer)
	for _, b := range s.behind {
		scratch.Free(b.buffer)
	}
}

func (s *stream) readHead(h *head) {
	switch {
	case s.lines > 0:
		h.key, h.kind, h.pending = line.KeyFromBytes(s.front.data), headLine, s.pending
	case s.open():
		h.key, h.kind = s.watermark, headWatermark
	default:
		h.kind = headEnd
	}
}
