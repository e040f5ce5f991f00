package serve

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/merge"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

const (
	stepTime = time.Millisecond
	// sliceTime is the work after which a scan replies with what it has. The
	// gateway then learns the watermark, and can move the cut-off or stop.
	// Each slice is longer than the last, since a round costs a round trip.
	sliceTime, maxSliceTime = 20 * time.Millisecond, 200 * time.Millisecond
	// linesPerLook is how many lines are rendered between looks at the clock.
	linesPerLook = 32
)

// openScan is a scanner and its place, which can outlast a round.
type openScan struct {
	segment.Scanner
	plan  query.Encoded
	order merge.Order
	// at is the scan's watermark, and end is the key at which it stops.
	at, end    line.Key
	holdsMatch bool // the scanner stands on a line that has not been sent
	// failed is set once the archive has failed the scanner. A new one goes on from the watermark.
	failed bool
	// pause and wanted are those of the round that is stepping the scanner.
	pause  query.Pause
	wanted func(next []line.Key) int
	// charged is the scan's part of the server's scanBytes.
	charged int
}

// maxScanBytes bounds the lines that a node's scans hold between their steps and rounds. Past it they read fewer at a time.
const maxScanBytes = 128 << 20

// settle charges the total for what the scan holds, after making it shed that if there is no room.
func (scan *openScan) settle(total *atomic.Int64) {
	if held := scan.Held(); held > scan.charged && total.Load()+int64(held-scan.charged) > maxScanBytes {
		scan.Shed()
	}
	scan.charge(total, scan.Held())
}

func (scan *openScan) charge(total *atomic.Int64, bytes int) {
	total.Add(int64(bytes - scan.charged))
	scan.charged = bytes
}

// stopBefore leaves the scanner's line for the next round.
func (scan *openScan) stopBefore(key line.Key) {
	scan.holdsMatch, scan.at = true, scan.order.Previous(key)
}

// scanJob fills one frame. Jobs are pooled for the sake of their buffers.
type scanJob struct {
	request *msg.Scan
	plan    *segment.Plan
	session *session
	reply   msg.Lines
	lines   int
	reach   *reach // or nil
	// room is the bytes that the lines may take, and stretched says that it allows for their compression.
	room      int
	stretched bool
	// slice is the total of the session's work and waits at which this round must reply.
	slice    time.Duration
	record   line.Record
	renderer Renderer
}

var scanJobs = sync.Pool{New: func() any { return new(scanJob) }}

// newScanJob goes on with the session's scan if it can.
func newScanJob(m *msg.Scan, plan *segment.Plan, pause query.Pause, s *session) *scanJob {
	j := scanJobs.Get().(*scanJob)
	j.request, j.plan, j.session, j.room = m, plan, s, m.Bytes
	j.slice = s.worked() + s.waited + min(sliceTime+3*s.worked(), maxSliceTime)
	order := merge.Order(m.Descending)
	if o := s.scan; o == nil || o.plan != m.Plan || o.order != order || o.at != m.Start || order.Before(&o.end, &m.End) {
		j.open(m.Start)
	}
	s.scan.pause, s.scan.wanted = pause, j.wanted
	return j
}

func (j *scanJob) open(at line.Key) {
	m, s := j.request, j.session
	s.closeScan()
	keys := segment.Range{After: at, Before: m.End}
	if m.Descending {
		keys = segment.Range{After: m.End, Before: at}
	}
	o := &openScan{plan: m.Plan, order: merge.Order(m.Descending), at: at, end: m.End}
	plan := j.plan.Pausing(func() error { return o.pause() }).Wanting(func(next []line.Key) int { return o.wanted(next) })
	o.Scanner = s.snapshot.Scan(plan, keys, m.Descending)
	s.scan = o
}

func (j *scanJob) Close() {
	clear(j.record.Fields[:cap(j.record.Fields)])
	data := j.reply.Data[:0]
	if cap(data) > 2<<20 {
		data = nil
	}
	*j = scanJob{reply: msg.Lines{Data: data}, record: line.Record{Fields: j.record.Fields[:0]}, renderer: j.renderer}
	scanJobs.Put(j)
}

func (j *scanJob) Step() (msg.Reply, error) {
	if old := j.session.scan; old.failed {
		j.open(old.at)
		j.session.scan.pause, j.session.scan.wanted = old.pause, old.wanted
	}
	reply, err := j.fill()
	if s := j.session; s.scan != nil {
		s.scan.settle(&s.server.scanBytes)
	}
	if reply != nil && j.request.Compress {
		j.reply.Compress()
	}
	return reply, err
}

func (j *scanJob) fill() (msg.Reply, error) {
	scan, start := j.session.scan, time.Now()
	for {
		step := segment.Found
		if !scan.holdsMatch {
			scan.Expect(j.expected())
			var err error
			step, err = scan.Next()
			if err != nil {
				return nil, err
			}
		}
		if step == segment.Done {
			return j.done(), nil
		}
		key := scan.Key()
		if !scan.order.Before(&key, &j.request.End) {
			return j.done(), nil
		}
		if step == segment.Found {
			full, err := j.add(key)
			if err != nil {
				return nil, err
			}
			if full {
				return j.pause(j.request.Keep), nil
			}
			if j.lines%linesPerLook != 0 {
				continue
			}
		} else if scan.order.Before(&scan.at, &key) {
			scan.at = key
		}
		if time.Since(start) >= stepTime {
			if j.session.worked()+j.session.waited >= j.slice && scan.at != j.request.Start {
				return j.pause(true), nil
			}
			return nil, nil
		}
	}
}

// expected estimates how many more lines the credit has room for.
func (j *scanJob) expected() int {
	const usualLineBytes = 400
	lineBytes := (len(j.reply.Data) + usualLineBytes) / (j.lines + 1)
	lines := j.request.Lines
	if j.reach != nil {
		lines = max(lines, j.lines+j.lines/3) + 1
	}
	return min(lines-j.lines, 1+(j.room-len(j.reply.Data))/lineBytes)
}

// wanted returns how many of the lines that follow the one being added will probably be sent too.
// A first round mostly has no second, so the lines that it holds back would be put together for nothing.
func (j *scanJob) wanted(next []line.Key) int {
	if j.reach == nil {
		return len(next)
	}
	given := j.lines + 1
	return j.reach.wouldGive(next[:min(len(next), max(j.request.Limit-given, 0))], given, j.request.Lines)
}

// add puts the scanner's line in the frame if it fits, and reports whether the
// credit is spent.
func (j *scanJob) add(key line.Key) (full bool, err error) {
	scan, m := j.session.scan, j.request
	if j.reach != nil && j.reach.holdsBack(key, j.lines, m.Lines) {
		j.reply.HeldBack = j.lines < m.Lines
		scan.stopBefore(key)
		return true, nil
	}
	start := len(j.reply.Data)
	data := merge.BeginLine(j.reply.Data, key)
	if !m.KeysOnly {
		if err := scan.Record(&j.record); err != nil {
			return false, err
		}
		dataset, err := scan.Dataset()
		if err != nil {
			return false, err
		}
		data = j.renderer.Append(data, m.Shard, j.session.snapshot.Datasets().Name(dataset), key.ID, &j.record)
	}
	if start > 0 && m.LeastBytes > 0 && len(data) > m.LeastBytes && scan.order.Before(&m.Horizon, &key) {
		j.reply.Data, j.reply.HeldBack = data[:start], true
		scan.stopBefore(key)
		return true, nil
	}
	if !j.fits(data) && (start > 0 || !m.Overdraw) {
		j.reply.Data, j.reply.NextBytes = data[:start], len(data)-start
		scan.stopBefore(key)
		return true, nil
	}
	merge.EndLine(data, start)
	j.reply.Data, scan.at, scan.holdsMatch = data, key, false
	j.lines++
	if j.reach != nil {
		return j.lines >= m.Limit, nil
	}
	return j.lines >= m.Lines, nil
}

// fits reports whether the credit has room for data. One batch may have most of a page, and its lines are much alike.
// So the first time that they outgrow the credit, it is stretched by as much as they compress.
func (j *scanJob) fits(data []byte) bool {
	if m := j.request; len(data) > j.room && !j.stretched && m.Compress && m.ExpandedBytes > m.Bytes {
		j.room, j.stretched = min(m.Bytes*len(data)/msg.CompressedBytes(data), m.ExpandedBytes), true
	}
	return len(data) <= j.room
}

func (j *scanJob) done() msg.Reply {
	j.reply.Done = true
	return &j.reply
}

func (j *scanJob) pause(keepOpen bool) msg.Reply {
	j.reply.Watermark, j.session.park = j.session.scan.at, true
	if !keepOpen {
		j.session.closeScan()
	}
	return &j.reply
}
