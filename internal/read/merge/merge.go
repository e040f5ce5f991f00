// Package merge joins the shards' sorted lines into one sorted stream, in
// bounded memory. It is a state machine, with no clock and no I/O.
//
// A shard sends lines only against a Grant, one frame for each. Every frame
// carries a watermark: "I have now given every line up to this key". The merge
// emits a line only once every shard's watermark has reached it, so nothing
// earlier can turn up later. With three shards, one of them silent:
//
//	shard 0: lines 1 4 7, watermark 7
//	shard 1: line 2, watermark 9
//	shard 2: no lines, watermark 5
//
// it emits 1, 2 and 4, and waits for shard 2. If shard 2 is excluded it emits
// 7, and drops whatever shard 2 sends afterwards. The output then has a gap,
// which Gave reports, but never changes its order.
//
// A grant starts at the shard's watermark, so any replica can answer it, and
// lines up to the watermark are dropped if they come again. Two shards have
// the same key only where a batch was diverted. Such copies come out next to
// each other, and all but the first are dropped.
package merge

import (
	"slices"

	"github.com/shardlight/shardlight/internal/base/scratch"
	"github.com/shardlight/shardlight/internal/model/line"
)

// Config describes one merge.
type Config struct {
	Shards int
	// Remotes counts the other clusters, which are in the order of their names. RemotesBefore of those come before this one's.
	Remotes, RemotesBefore int
	Order                  Order
	// The merge covers the keys strictly after Start and strictly before End, and Start itself in the last Pending clusters.
	Start, End line.Key
	Pending    int
	// Limit is the most lines to emit, or 0 for all.
	Limit int64
}

// Memory is the account from which a merge's credit comes, in bytes.
type Memory interface {
	// Take reserves n bytes if they are there.
	Take(n int) bool
	// Force reserves n bytes even if that overdraws the account.
	Force(n int)
	Give(n int)
	// Share is about how much the merge may hold in all, at present.
	Share() int
}

// Merge is one merge in progress. It is for one goroutine at a time.
type Merge struct {
	config  Config
	memory  Memory
	streams []stream
	tree    tree
	cutoff  cutoff
	unheard int // open shards that have yet to send a frame
	hurried bool
	begun   bool // the first grants have gone out
	ahead   readAhead
	held    int
	emitted int64
	last    line.Key
	// lastPending is the rest of last's Place.
	lastPending int
	// drained is the buffer of the frame that ran out last. The caller may still be reading its last line.
	drained []byte
}

// Reset starts a merge, reusing m's memory. It must be followed by Close.
func (m *Merge) Reset(config Config, memory Memory) {
	*m = Merge{
		config: config, memory: memory, unheard: config.Shards, last: config.Start, lastPending: config.Pending,
		streams: zeroed(m.streams, config.Sources()), tree: m.tree, cutoff: m.cutoff,
	}
	window, earliest := config.firstLines(), config.Start
	if config.Pending > 0 {
		earliest = config.Order.Previous(earliest)
	}
	empty := !config.Order.Before(&earliest, &config.End)
	for i := range m.streams {
		s := &m.streams[i]
		*s = stream{watermark: config.Start, window: window, done: empty, remote: i >= config.Shards, pending: int32(config.pendingAfter(i))}
		if int(s.pending) < config.Pending {
			s.watermark = earliest
		}
	}
	m.tree.reset(config.Order, len(m.streams), earliest)
	m.cutoff.reset(config.Order, config.cutoffLines())
}

// Close gives back all of the merge's memory.
func (m *Merge) Close() {
	m.give(m.held)
	m.retire(nil)
	for i := range m.streams {
		m.streams[i].free()
	}
	clear(m.streams)
}

func (m *Merge) retire(buffer []byte) {
	scratch.Free(m.drained)
	m.drained = buffer
}

func (m *Merge) give(n int) {
	m.held -= n
	m.memory.Give(n)
}

// Add takes a shard's reply to its grant, and keeps f.Data. It returns the
// number of new lines. After an error the merge is as it was.
func (m *Merge) Add(shard line.ShardID, f Frame) (lines int, err error) {
	s, order := &m.streams[shard], m.config.Order
	if !s.asked {
		return 0, nil
	}
	warm(f.Data)
	fresh, lines, last, err := unseen(f.Data, order, s.watermark)
	if err != nil {
		return 0, err
	}
	before := s.watermark
	s.watermark = last
	if f.Done {
		s.done, f.Watermark = s.grant.End == m.config.End, s.grant.End
	}
	if order.Before(&s.watermark, &f.Watermark) {
		s.watermark = f.Watermark
	}

	m.cutoff.offer(fresh)
	kept, keptLines := buffered{data: fresh, held: len(f.Data), buffer: f.Buffer}, lines
	if kept.held > s.grant.Bytes {
		kept, keptLines = m.trim(s, before, kept, lines)
	}
	held := 0
	if keptLines > 0 {
		held = kept.held
		s.push(kept, keptLines)
	}
	if over := held - s.grant.Bytes; over > 0 {
		m.memory.Force(over)
		m.held += over
	} else {
		m.give(-over)
	}
	if !s.replied && !s.remote {
		m.unheard--
	}
	s.asked, s.replied = false, true
	s.gaveLines, s.gaveBytes, s.nextBytes, s.heldBack = lines, len(fresh), f.NextBytes, f.HeldBack
	m.ahead.usualBytes += (len(fresh) - m.ahead.usualBytes) / 16
	return lines, nil
}

// trim drops a frame's lines that lie past the cut-off, if they are most of it. The stream, whose watermark was
// at before, is then as if its grant had ended there. So however much the shards send, the merge holds a few pages.
func (m *Merge) trim(s *stream, before line.Key, frame buffered, lines int) (_ buffered, keptLines int) {
	end := m.cutoff.key()
	if end == nil {
		return frame, lines
	}
	size := 0
	for ; size < len(frame.data); size += lineBytes(frame.data[size:]) {
		if key := line.KeyFromBytes(frame.data[size:]); m.config.Order.Before(end, &key) {
			break
		}
		keptLines++
	}
	if 2*size >= len(frame.data) {
		return frame, lines
	}
	s.done, s.watermark = false, *end
	if m.config.Order.Before(end, &before) {
		s.watermark = before
	}
	kept := buffered{data: slices.Clone(frame.data[:size]), held: size}
	scratch.Free(frame.buffer)
	return kept, keptLines
}

// unseen checks data, and returns the part that lies after the watermark.
func unseen(data []byte, order Order, watermark line.Key) (fresh []byte, lines int, last line.Key, err error) {
	fresh, last = data, watermark
	for len(data) > 0 {
		if len(data) < headerBytes || len(data) < lineBytes(data) {
			return nil, 0, last, ErrMalformed
		}
		key := line.KeyFromBytes(data)
		data = data[lineBytes(data):]
		switch {
		case order.Before(&last, &key):
			last = key
			lines++
		case lines == 0:
			fresh = data
		default:
			return nil, 0, last, ErrMalformed
		}
	}
	return fresh, lines, last, nil
}

// Exclude stops waiting for a shard, for good. What it has sent is still emitted.
func (m *Merge) Exclude(shard line.ShardID) {
	s := &m.streams[shard]
	if !s.open() {
		return
	}
	if s.asked {
		m.give(s.grant.Bytes)
	}
	if !s.replied && !s.remote {
		m.unheard--
	}
	s.excluded, s.asked = true, false
}

// Next returns the body of the next line, whose key is then Last. The body is
// good until the next call of Next or Close. It returns false if the merge has
// finished, or must wait for a shard.
func (m *Merge) Next() (body []byte, ok bool) {
	for !m.full() {
		s, h := m.front()
		if h.kind != headLine {
			break
		}
		body, drained := s.pop()
		m.ahead.emittedBytes += int64(headerBytes + len(body))
		s.emittedAt = m.ahead.emittedBytes
		if drained.held > 0 {
			m.give(drained.held)
			m.retire(drained.buffer)
		}
		repeat := h.key == m.last && int(h.pending) == m.lastPending
		m.last, m.lastPending = h.key, int(h.pending)
		s.readHead(h)
		m.tree.replay()
		if !repeat {
			m.emitted++
			return body, true
		}
	}
	return nil, false
}

// front returns the stream whose head comes first.
func (m *Merge) front() (*stream, *head) {
	for {
		i, h := m.tree.winner()
		s := &m.streams[i]
		if h.kind != headWatermark || s.lines == 0 && s.open() && h.key == s.watermark {
			return s, h
		}
		s.readHead(h)
		m.tree.replay()
	}
}

func (m *Merge) full() bool { return m.config.Limit > 0 && m.emitted == m.config.Limit }

// Finished reports whether Next has nothing more to give.
func (m *Merge) Finished() bool {
	if m.full() {
		return true
	}
	_, h := m.front()
	return h.kind == headEnd
}

// Last returns the key of the last line emitted, or else the merge's Start.
func (m *Merge) Last() line.Key { return m.last }

// Position returns a place at which another merge could take over: the shards
// that are not excluded have nothing more up to it.
func (m *Merge) Position() Place {
	if _, h := m.front(); h.kind == headWatermark && m.config.Order.Before(&m.last, &h.key) {
		return Place{Key: h.key}
	}
	return m.LastPlace()
}

// Gave reports whether a shard has sent all of its lines up to key, included.
func (m *Merge) Gave(shard line.ShardID, key line.Key) bool {
	s := &m.streams[shard]
	return s.done || !m.config.Order.Before(&s.watermark, &key)
}

// Watermark returns the key up to which a shard that is not done has sent all of its lines.
func (m *Merge) Watermark(shard line.ShardID) line.Key { return m.streams[shard].watermark }

// Drained reports whether all of a shard's lines have been emitted.
func (m *Merge) Drained(shard line.ShardID) bool {
	s := &m.streams[shard]
	return s.done && s.lines == 0
}
