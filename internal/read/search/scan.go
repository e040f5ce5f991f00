package search

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/merge"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A scan with no small limit has shown itself to be broad after so many lines, or so many
// replies that used up their credit. Until then it may yet be the search for one rare ID.
const broadAfterLines, broadAfterFullReplies = 10_000, 100

// firstRoundPatience is how long second grants may wait for the last of the first replies, from the start of the scan.
const firstRoundPatience = 100 * time.Millisecond

// reachBytes bounds the first frames of shards that size their own, as they are sent. It is seldom approached,
// so it is not reserved: what passes the credit overdraws the pool, as far as it can still be in the page.
const reachBytes, maxShardReachBytes = 64 << 20, 1 << 20

// From compressFromShards, lines are compressed. Each node then has few enough for that to cost it little.
const compressFromShards = 10

// runLines take about a tenth of a millisecond to write.
const runLines = 256

// scanner joins one merge to a call's fan-out.
type scanner struct {
	call    *Call
	group   *Group
	part    int
	merge   merge.Merge
	request msg.Scan
	narrow  bool
	asks    []line.ShardID
	began   scatter.Time
	askAt   scatter.Time // a stream that yields gets no credit before this
	// unusedBytes is the credit that a stream was charged for, and that has come back.
	unusedBytes int
	fullReplies int
	// These three are the Page's.
	export, resumed bool
	start           line.Key
	// reachLimit, if set, is the limit by which the shards may size their first frames.
	reachLimit int
	// writeTime is how long the lines that have been held back will take to write.
	writeTime time.Duration
	// keysOnly says that the shards need send no more bodies.
	keysOnly bool
	// stopping is set once an export has lost a shard that it will not pass over.
	stopping bool
	// stoppedFor says what ended each shard's latest reply.
	stoppedFor []critpath.Reason
	// labelled is memory for inCluster.
	labelled []byte
}

var scanners = sync.Pool{New: func() any { return new(scanner) }}

// newScanner starts a scan that has the call's rounds to itself.
func (c *Call) newScanner(plan query.Encoded, config merge.Config) *scanner {
	return c.NewGroup().newScanner(plan, config)
}

// newScanner adds a scan, which follows the group's other kinds of part. The group must then be closed.
func (g *Group) newScanner(plan query.Encoded, config merge.Config) *scanner {
	c, s := g.call, scanners.Get().(*scanner)
	s.call, s.narrow, s.askAt, s.stopping = c, config.Narrow(), 0, false
	s.reachLimit, s.began, s.keysOnly = 0, fanout.Now(), false
	s.request = msg.Scan{Plan: plan, Descending: bool(config.Order)}
	s.merge.Reset(config, c.permit)
	s.export, s.writeTime, s.unusedBytes, s.fullReplies = false, 0, 0, 0
	s.stoppedFor = append(s.stoppedFor[:0], make([]critpath.Reason, c.Sources())...)
	s.group, s.part = g, g.add(s)
	g.scanners = append(g.scanners, s)
	g.scans |= 1 << s.part
	return s
}

// close ends a scan that has the call's rounds to itself.
func (s *scanner) close() { s.group.Close() }

func (s *scanner) free() {
	s.merge.Close()
	s.call, s.group = nil, nil
	scanners.Put(s)
}

func (s *scanner) Request(shard line.ShardID) msg.Request {
	g, r := s.merge.Grant(shard), &s.request
	remote := s.call.IsRemote(shard)
	reaches := s.reachLimit > 0 && g.Start == s.start && !remote
	r.Compress, r.KeysOnly = !remote && s.call.Shards >= compressFromShards, s.keysOnly && !remote // A remote compresses its whole reply.
	// A shard that is asked late has newer lines than the others had, so its own estimate would hold back too many.
	revised := reaches && s.merge.Revise(shard)
	r.Start, r.End, r.Lines, r.Bytes, r.Overdraw, r.Keep = g.Start, g.End, g.Lines, g.Bytes, g.Overdraw, g.Likely
	r.Limit, r.Shards, r.ExpandedBytes, r.LeastBytes, r.Horizon = 0, 0, 0, g.LeastBytes, g.Horizon
	if reaches && !revised {
		r.Limit, r.Shards = s.reachLimit, s.call.Shards
	}
	if reaches {
		r.Bytes, r.ExpandedBytes = max(g.Bytes, min(reachBytes/s.call.Shards, maxShardReachBytes)), maxShardReachBytes
	}
	return r
}

func (s *scanner) Reply(shard line.ShardID, reply msg.Reply) error {
	m, ok := reply.(*msg.Lines)
	if !ok {
		return fmt.Errorf("a scan was answered with a %T", reply)
	}
	credit, bytes := s.merge.Grant(shard).Lines, cmp.Or(m.ExpandedFrom, len(m.Data))
	if err := m.Expand(); err != nil {
		return fmt.Errorf("the replica's lines cannot be read: %w", err)
	}
	if s.call.IsRemote(shard) {
		if err := s.checkRemote(shard, m); err != nil {
			return err
		}
	}
	if s.request.Broad {
		s.unusedBytes += max(s.merge.Grant(shard).Bytes-len(m.Data), 0)
	}
	lines, err := s.merge.Add(shard, merge.Frame{Data: m.Data, Done: m.Done, Watermark: m.Watermark, NextBytes: m.NextBytes, HeldBack: m.HeldBack, Buffer: m.Buffer})
	s.call.Fanout.Received(shard, lines, bytes)
	switch {
	case m.NextBytes > 0:
		s.stoppedFor[shard] = critpath.MoreBytes
	case lines >= credit || m.HeldBack:
		s.stoppedFor[shard] = critpath.MoreLines
	default:
		s.stoppedFor[shard] = critpath.Paused
	}
	if s.stoppedFor[shard] != critpath.Paused {
		s.fullReplies++
	}
	return err
}

func (s *scanner) Reason(shard line.ShardID) critpath.Reason { return s.stoppedFor[shard] }

func (s *scanner) Excluded(shard line.ShardID) {
	if s.stopsWith(shard) {
		s.stopping = true
		return
	}
	s.merge.Exclude(shard)
}

// stopsWith reports whether the scan ends where a source stops, and does not pass over its lines.
func (s *scanner) stopsWith(source line.ShardID) bool {
	return s.export && (s.resumed || s.merge.Watermark(source) != s.start)
}

// run lends emit each line's body, and reports whether the deadline or a lost shard cut it short.
func (s *scanner) run(emit func(body []byte) error) (cut bool, err error) {
	c, lines := s.call, 0
	for {
		// A stream looks for replies between runs of lines, so that the shards
		// work on while it writes.
		var until scatter.Time
		for pause := lines + max(runLines, c.Shards); !c.out.late && (lines < pause || s.narrow || cut); lines++ {
			if lines%runLines == runLines-1 && s.mustWrite() {
				return true, nil
			}
			body, ok := s.merge.Next()
			if !ok {
				until = c.Budget.Deadline()
				break
			}
			if err := emit(body); err != nil {
				return false, err
			}
		}
		if s.merge.Finished() {
			return false, nil
		}
		if cut || c.out.late || s.mustWrite() {
			return true, nil
		}
		s.request.Broad = !s.narrow && (lines > broadAfterLines || s.fullReplies > broadAfterFullReplies)
		if !s.ask() {
			until = min(until, s.askAt)
		}
		if s.stopping {
			cut = true
			continue
		}
		if !s.merge.Hurried() {
			until = min(until, max(s.askAt, s.hurryAt()))
		}
		if s.writeTime > 0 {
			until = min(until, c.Budget.Stop()-s.writeTime)
		}
		err := s.group.wait(until)
		cut = errors.Is(err, fanout.ErrDeadline)
		if err != nil && !cut {
			return false, err
		}
		if cut {
			s.passOverStragglers()
		}
		cut = cut || s.stopping
		if s.request.Broad && !cut {
			s.ask()
			s.group.dispatch()
		}
	}
}

// passOverStragglers excludes the shards that hold up a short page at its deadline, so that the others' lines are
// given, and those shards do not count as missing. If most are unfinished, the page is better cut short without a gap.
func (s *scanner) passOverStragglers() {
	if !s.narrow {
		return
	}
	var stragglers []line.ShardID
	// The remotes never keep this cluster's lines from the page, so they count only if it has no part in the call.
	voters, unfinished := cmp.Or(s.call.Shards, s.call.Remotes()), 0
	for shard := range line.ShardID(s.call.Sources()) {
		if !s.merge.Settled(shard) {
			stragglers = append(stragglers, shard)
			if int(shard) < voters {
				unfinished++
			}
		}
	}
	if 2*unfinished <= voters {
		s.call.Fanout.Exclude(fanout.ReasonDeadline, stragglers...)
	}
}

// mustWrite reports whether the time that is left is needed for the lines that have been held back.
func (s *scanner) mustWrite() bool {
	return s.writeTime > 0 && fanout.Now() >= s.call.Budget.Stop()-s.writeTime
}

// hurryAt is when second grants stop waiting for first replies. While most of those are
// missing, so is the cut-off, and nearly every shard would be asked again for nothing.
func (s *scanner) hurryAt() scatter.Time {
	if 2*s.call.Fanout.Open() > s.call.Shards {
		return s.began + max(firstRoundPatience, min(s.call.Budget.Timeout/4, 5*firstRoundPatience))
	}
	return s.began + firstRoundPatience
}

// ask sends the grants that are due, and reports false if it must yield instead.
func (s *scanner) ask() bool {
	now := fanout.Now()
	if now < s.askAt {
		return false
	}
	if now >= s.hurryAt() {
		s.merge.Hurry()
	}
	if s.request.Broad {
		s.merge.LimitBurst(s.call.service.yielding.burstBytes(now))
	}
	s.asks = s.merge.Ask(s.asks[:0])
	for _, shard := range s.asks {
		s.group.want(s.part, shard)
	}
	if s.request.Broad {
		bytes := 0
		for _, shard := range s.asks {
			bytes += s.merge.Grant(shard).Bytes
		}
		unused := min(s.unusedBytes, bytes)
		s.unusedBytes -= unused
		s.askAt = s.call.service.yielding.charge(len(s.asks), bytes-unused, now)
	}
	return true
}
