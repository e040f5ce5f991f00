package merge

import (
	"math"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Grant is credit for one frame: the lines strictly between Start and End, up
// to so many lines and bytes.
type Grant struct {
	Start, End   line.Key
	Lines, Bytes int
	// Overdraw lets the first line pass however large it is. Only the shard
	// that holds the merge back gets it, for a line known to be the next out.
	Overdraw bool
	// Likely says that another grant will probably follow.
	Likely bool
	// LeastBytes, if set, ends the frame at the first line after Horizon that would take it past this size.
	LeastBytes int
	Horizon    line.Key
}

// journal/searching/credit.md has the measurements behind these.
const (
	// MaxNarrowLines is the largest limit for which the merge tracks a cut-off.
	// Past it, credit flows as it does with no limit.
	MaxNarrowLines = 10_001

	// guessLineBytes sizes credit until a shard has shown its lines.
	guessLineBytes = 1 << 10
	// firstLineBytes is more, since a container platform's lines often pass 1 KiB, and a page of them would always take a second round.
	firstLineBytes = 1536
	minFrameBytes  = 4 << 10
	// maxFrameBytes keeps a frame from delaying others on its connection.
	maxFrameBytes = 1536 << 10
	// firstRoundBytes is shared by the shards' first grants.
	firstRoundBytes = 2 << 20
	maxWindowLines  = 1 << 14

	firstSpread    = 3 // standard deviations over the mean
	narrowGrowth   = 8
	heldBackGrowth = 2
	// leadingShards is about how many shards, at the front of a narrow merge, get all the credit that they could use.
	leadingShards = 4
)

// Narrow reports whether the merge has a small limit.
func (c *Config) Narrow() bool { return c.Limit > 0 && c.Limit <= MaxNarrowLines }

func (c *Config) cutoffLines() int {
	if c.Narrow() {
		return int(c.Limit)
	}
	return 0
}

// firstLines is a little over a shard's share of the limit.
func (c *Config) firstLines() int {
	shards := max(c.Shards, 1)
	if !c.Narrow() {
		return max(16, 2048/shards)
	}
	mean := float64(c.Limit) / float64(shards)
	return int(min(float64(c.Limit), math.Ceil(mean+firstSpread*math.Sqrt(mean))+1))
}

func (c *Config) firstBytes() int {
	return frameBytes(c.firstLines()*firstLineBytes, firstRoundBytes/max(c.Shards, 1))
}

func frameBytes(want, share int) int {
	return max(minFrameBytes, min(want, share, maxFrameBytes))
}

// LeastBytes is the memory without which the merge cannot start.
func (c *Config) LeastBytes() int {
	_, remoteBytes := c.remoteFirstCredit()
	return c.Shards*c.firstBytes() + c.Remotes*remoteBytes
}

// Grant returns a shard's unanswered grant.
func (m *Merge) Grant(shard line.ShardID) *Grant { return &m.streams[shard].grant }

// Revise is for a first grant that is about to be sent again, as a hedge. If most shards have replied by now, it
// reports true, and the grant becomes one for just the lines that can still count. The reply to either form may be added.
func (m *Merge) Revise(shard line.ShardID) bool {
	s := &m.streams[shard]
	if !m.config.Narrow() || s.replied || !m.mostHaveReplied() {
		return false
	}
	s.grant.End, s.grant.Lines = m.end(), m.cutoff.size
	return true
}

func (m *Merge) mostHaveReplied() bool { return m.unheard <= m.config.Shards/8 }

// Ask issues the grants that are due, and appends their shards to dst. Call it
// whenever Next has returned false, and now and then between. A slow reader
// leaves the buffers full, which stops the credit.
func (m *Merge) Ask(dst []line.ShardID) []line.ShardID {
	if m.Finished() {
		return dst
	}
	if m.begun && !m.config.Narrow() {
		return m.askAhead(dst)
	}
	m.begun = true
	end := m.end()
	blocker, _ := m.front()
	share := m.memory.Share() / (2 * len(m.streams)) * min(len(m.streams), 16) // few shards get a second grant
	for i := range m.streams {
		s := &m.streams[i]
		if s.asked || !s.open() || !m.config.Order.Before(&s.watermark, &end) {
			continue
		}
		if m.issue(s, end, share, s == blocker && s.lines == 0) {
			dst = append(dst, line.ShardID(i))
		}
	}
	return dst
}

// Hurry lets second grants go out however few shards have sent a first frame.
func (m *Merge) Hurry() { m.hurried = true }

// Hurried reports whether Hurry has been called.
func (m *Merge) Hurried() bool { return m.hurried }

// Settled reports whether a shard has given all that the merge is likely to need of it.
func (m *Merge) Settled(shard line.ShardID) bool {
	s, end := &m.streams[shard], m.end()
	return !s.open() || !m.config.Order.Before(&s.watermark, &end)
}

// end returns the key from which on no line is needed.
func (m *Merge) end() line.Key {
	if key := m.cutoff.key(); key != nil {
		return *key
	}
	return m.config.End
}

// issue sets a stream's next grant and reserves its bytes, if one is due.
func (m *Merge) issue(s *stream, end line.Key, share int, blocking bool) bool {
	g := Grant{Start: s.watermark, End: end, Lines: s.window, Likely: s.replied || !m.config.Narrow()}
	if !s.replied {
		g.Bytes = m.config.firstBytes()
		if s.remote {
			g.Lines, g.Bytes = m.config.remoteFirstCredit()
		}
		m.memory.Force(g.Bytes)
		m.record(s, g)
		return true
	}

	size := guessLineBytes
	if s.gaveLines > 0 {
		size = s.gaveBytes/s.gaveLines*5/4 + 1
	}
	window := s.window
	spent := s.gaveLines >= s.grant.Lines || s.nextBytes > 0 || s.heldBack
	switch {
	case s.remote:
		g.Lines, share = max(1, m.cutoff.room(&s.watermark)), m.memory.Share()/2
	case !spent: // a scan that paused to report progress
		g.Lines = s.grant.Lines - s.gaveLines
	case !m.mostHaveReplied() && !m.hurried: // too early to know who matters
		return false
	case s.heldBack && (s.gaveLines == 0 || m.cutoff.key() == nil): // Every shard may have guessed wrong alike.
		window *= heldBackGrowth
		g.Lines = window
	default:
		window = min(max(window, s.gaveLines)*narrowGrowth, maxWindowLines)
		room := m.cutoff.room(&s.watermark)
		if ahead := m.cutoff.size - room; ahead <= leadingShards*s.gaveLines {
			window = max(window, room)
		}
		g.Lines = max(1, min(window, room))
	}

	g.Bytes, g.Overdraw = max(frameBytes(g.Lines*max(size, s.nextBytes), share), s.nextBytes), blocking && s.nextBytes > 0
	if !m.reserve(s, g, blocking) {
		return false
	}
	s.window = window
	return true
}

// reserve makes a grant the stream's next, if the account has its bytes. The stream that holds the merge back always gets some.
func (m *Merge) reserve(s *stream, g Grant, blocking bool) bool {
	if !m.memory.Take(g.Bytes) {
		if !blocking {
			return false
		}
		g.Bytes = minFrameBytes // so the account is overdrawn by at most this much a shard
		m.memory.Force(g.Bytes)
	}
	m.record(s, g)
	return true
}

func (m *Merge) record(s *stream, g Grant) {
	s.grant, s.asked = g, true
	m.held += g.Bytes
}
