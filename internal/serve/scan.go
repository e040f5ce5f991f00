package serve

import (
	"errors"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/merge"
	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/segment"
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

// steps is a segment.Scanner, or an ahead that has taken one over.
type steps interface {
	Next() (segment.Step, error)
	Key() line.Key
	Close()
}

// openScan is a scanner and its place, which can outlast a round.
type openScan struct {
	steps
	query      string
	order      merge.Order
	at, end    line.Key // at is the watermark
	holdsMatch bool     // the scanner stands on a line that has not been sent
	lineBytes  int      // the mean of the last frame, or 0
	// pause is that of whoever steps the scanner: the round, or an ahead.
	pause query.Pause
}

// scanJob fills one frame. Jobs are pooled for the sake of their buffers.
type scanJob struct {
	request  *msg.Scan
	plan     *segment.Plan
	session  *session
	giveWay  query.Pause
	reply    msg.Lines
	lines    int
	slice    time.Duration // what is left of it
	record   line.Record
	renderer Renderer
}

var scanJobs = sync.Pool{New: func() any { return new(scanJob) }}

// newScanJob goes on with the session's scan if it can. aheads has the node's places for them.
func newScanJob(m *msg.Scan, plan *segment.Plan, pause query.Pause, s *session, aheads chan struct{}) *scanJob {
	j := scanJobs.Get().(*scanJob)
	j.request, j.plan, j.giveWay, j.session, j.slice = m, plan, pause, s, min(sliceTime+3*s.worked, maxSliceTime)
	order := merge.Order(m.Descending)
	if o := s.scan; o == nil || o.query != m.Query || o.order != order || o.at != m.Start || order.Before(&o.end, &m.End) {
		j.open(m.Start)
	} else if _, plain := o.steps.(segment.Scanner); plain {
		o.pause = pause
		if !s.noAhead && !m.KeysOnly && m.Broad && m.Bytes >= aheadAfterBytes && o.lineBytes > 0 {
			o.startAhead(aheads, m.Shard)
		}
	}
	return j
}

func (j *scanJob) open(at line.Key) {
	m, s := j.request, j.session
	s.closeScan()
	keys := segment.Range{After: at, Before: m.End}
	if m.Descending {
		keys = segment.Range{After: m.End, Before: at}
	}
	o := &openScan{query: m.Query, order: merge.Order(m.Descending), at: at, end: m.End, pause: j.giveWay}
	o.steps = s.snapshot.Scan(j.plan.Pausing(func() error { return o.pause() }), keys, m.Descending)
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
	scan, start := j.session.scan, time.Now()
	for {
		step := segment.Found
		if !scan.holdsMatch {
			var err error
			if step, err = scan.Next(); errors.Is(err, errGaveUp) {
				j.session.noAhead = true
				j.open(scan.at)
				return nil, nil
			} else if err != nil {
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
			if full, err := j.add(key); err != nil {
				return nil, err
			} else if full {
				return j.pause(j.request.Keep), nil
			}
			if j.lines%linesPerLook != 0 {
				continue
			}
		} else if scan.order.Before(&scan.at, &key) {
			scan.at = key
		}
		if took := time.Since(start); took >= stepTime {
			if j.slice -= took; j.slice <= 0 && scan.at != j.request.Start {
				return j.pause(true), nil
			}
			return nil, nil
		}
	}
}

// add puts the scanner's line in the frame if it fits, and reports whether the
// credit is spent.
func (j *scanJob) add(key line.Key) (full bool, err error) {
	scan, m := j.session.scan, j.request
	start := len(j.reply.Data)
	data := merge.BeginLine(j.reply.Data, key)
	if a, ok := scan.steps.(*ahead); ok && !m.KeysOnly {
		data = append(data, a.body()...)
	} else if !m.KeysOnly {
		if err := scan.steps.(segment.Scanner).Record(&j.record); err != nil {
			return false, err
		}
		data = j.renderer.Append(data, m.Shard, key.ID, &j.record)
	}
	if scan.holdsMatch = len(data) > m.Bytes && (start > 0 || !m.Overdraw); scan.holdsMatch {
		j.reply.Data, j.reply.NextBytes, scan.at = data[:start], len(data)-start, scan.order.Previous(key)
		return true, nil
	}
	merge.EndLine(data, start)
	j.reply.Data, scan.at = data, key
	j.lines++
	return j.lines >= m.Lines, nil
}

func (j *scanJob) done() msg.Reply {
	j.reply.Done = true
	return &j.reply
}

func (j *scanJob) pause(keepOpen bool) msg.Reply {
	j.reply.Watermark, j.session.park = j.session.scan.at, true
	if j.lines > 0 {
		j.session.scan.lineBytes = len(j.reply.Data) / j.lines
	}
	if !keepOpen {
		j.session.closeScan()
	}
	return &j.reply
}
