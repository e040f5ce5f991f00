package search

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// If the shards' leading values do not settle which are the highest, a sweep reads them all, in slices of their
// hashes that fit in memory. Each slice is a count of its own, to which every shard gives all that it has.
// So a value is summed whole within one slice, and only the highest so far are kept between two.

const (
	// The replies for a slice share sliceBytes, or as little as leastSliceBytes if the pool is short.
	sliceBytes, leastSliceBytes = 16 << 20, 1 << 20
	// A slice is sized for its largest reply to take sliceFill of the credit, and for about sliceRows in all replies.
	sliceFill, sliceRows = 0.75, 400_000
	// maxKeptBytes bounds the values that are kept between slices.
	maxKeptBytes = 24 << 20
	// maxSweeps bounds how many keep such values at once, which is outside the pool.
	maxSweeps = 2
)

// errNoSweep means that a sweep cannot be finished.
var errNoSweep = errors.New("the groups cannot all be read")

// sweep follows a settled count.
type sweep struct {
	first *counter
	// bytes is what the replies for a slice share.
	bytes int
	// stop leaves time to send the first count's answer instead.
	stop scatter.Time
}

// sweep gives take the settled count of each slice. It reports false if that has failed, or would take too long.
func (n *counter) sweep(take func(*counter) error) bool {
	c, now := n.call, fanout.Now()
	s := &sweep{first: n, stop: c.Budget.Stop() - c.Budget.Timeout/10}
	if !n.isComplete() || c.gaveUp || s.stop-now < (now-c.Budget.Arrival)/2 {
		return false
	}
	select {
	case c.service.sweeps <- struct{}{}:
	case <-c.ctx.Done():
		return false
	case <-time.After((s.stop - now) / 2):
		return false
	}
	c.sweepUntil = s.stop
	defer func() {
		<-c.service.sweeps
		c.sweepUntil, c.gaveUp = 0, false // The first answer stands, and there is time to send it.
	}()
	s.bytes = c.takeForSlices()
	defer c.permit.Give(s.bytes)
	err := s.run(take)
	return err == nil
}

// takeForSlices takes what memory the pool can spare.
func (c *Call) takeForSlices() int {
	for bytes := sliceBytes; bytes > leastSliceBytes; bytes /= 2 {
		if c.permit.Take(bytes) {
			return bytes
		}
	}
	c.permit.Force(leastSliceBytes)
	return leastSliceBytes
}

func (s *sweep) run(take func(*counter) error) error {
	width, quickest := s.fit(msg.SliceHashes, s.first), s.first.call.Budget.Timeout
	for from := uint64(0); from < msg.SliceHashes; {
		began, slice := fanout.Now(), msg.Slice{From: from, To: min(from+width, msg.SliceHashes)}
		n, err := s.count(slice, take)
		width = slice.To - slice.From
		switch {
		case err != nil:
			return err
		case n.undercount == 0:
			from, width = slice.To, s.fit(width, n)
		case width == 1:
			return errNoSweep
		default:
			width = min(s.fit(width, n), width/2)
			continue
		}
		now, slicesLeft := fanout.Now(), (msg.SliceHashes-from+width-1)/width
		quickest = min(quickest, now-began)
		if from < msg.SliceHashes && float64(quickest)*float64(slicesLeft) > float64(s.stop-now) {
			return errNoSweep
		}
	}
	return nil
}

// count counts a slice, and gives it to take unless some shard had too much to send.
func (s *sweep) count(slice msg.Slice, take func(*counter) error) (*counter, error) {
	c, request := s.first.call, s.first.request
	request.Slice, request.Thorough = slice, true
	g := c.NewGroup()
	defer g.Close()
	n := g.newCounter(request, CountLimits{FirstBytes: s.bytes, OnePass: true})
	n.held = s.bytes
	defer func() {
		n.shrink()
		c.permit.Give(n.forced)
	}()
	for g.owed[n.part] > 0 {
		if fanout.Now() >= s.stop {
			return nil, errNoSweep
		}
		if err := g.wait(s.stop); err != nil {
			return nil, err
		}
	}
	if err := n.await(); err != nil {
		return nil, err
	}
	switch {
	case slices.ContainsFunc(n.shards, func(s countShard) bool { return s.reply == nil }):
		return nil, errNoSweep
	case n.undercount > 0:
		return n, nil
	case !n.isComplete():
		return nil, errNoSweep
	}
	return n, take(n)
}

// fit returns the width for a slice, judging by the count of one with that width.
func (s *sweep) fit(width uint64, n *counter) uint64 {
	const mostGrowth = 256
	var largest, rows float64
	for i := range n.shards {
		reply := n.shards[i].reply
		if reply == nil || len(reply.Table) == 0 {
			continue
		}
		var cells, lines float64
		_ = reply.Table.Rows(&n.cells, func(_ []byte, _ bool, own []msg.Cell) { // check has read the table.
			for _, cell := range own {
				cells, lines = cells+1, lines+float64(cell.Count)
			}
		})
		// Each line that was left out may have a cell of its own.
		bytes, whole := float64(len(reply.Table)+len(reply.States)), 1+(float64(reply.Total)-lines)/cells
		if reply.NeedBytes > 0 {
			whole = float64(reply.NeedBytes) / bytes
		}
		largest, rows = max(largest, whole*bytes), rows+whole*cells
	}
	credit := float64(CountLimits{FirstBytes: s.bytes}.firstBytes(len(n.shards)))
	growth := min(sliceFill*credit/largest, sliceRows/rows, mostGrowth)
	return uint64(min(max(growth*float64(width), 1), msg.SliceHashes))
}

// countAll sweeps for the largest values. It returns nil if it cannot.
func (n *counter) countAll() *Counted {
	kept, unlisted := newTally(nil, nil, n.call.overdue), uint64(0)
	swept := n.sweep(func(slice *counter) error {
		sum, err := slice.tally()
		if err != nil {
			return err
		}
		if slice.request.Slice.From == 0 {
			kept.absent = sum.absent
		}
		sum.total += kept.total
		for value, series := range kept.values {
			sum.values[value] = series
		}
		largest, err := sum.largest(n.limits.Values + 1)
		kept.total, kept.values = sum.total, make(map[string]*series, len(largest))
		steps, bytes := 0, 0
		for i, s := range largest {
			steps, bytes = steps+len(s.steps), bytes+len(s.value)
			if i > 0 && (steps > msg.MaxCountSteps || bytes > maxKeptBytes) {
				unlisted = max(unlisted, s.total)
				break
			}
			kept.values[s.value] = s
		}
		return err
	})
	if !swept {
		return nil
	}
	result := &Counted{step: n.request.Step, Missing: n.missing}
	if err := result.list(kept, n.limits.Values, unlisted); err != nil {
		return nil
	}
	n.call.permit.Force(len(result.buckets) * bucketBytes)
	return result
}

// rankAll sweeps for the highest rows, which replace the table's if it can. It returns only an error of the table stages.
func (t *statsTable) rankAll() error {
	kept := &statsTable{counter: t.counter, statsJob: t.statsJob, run: t.newRun()}
	swept := t.sweep(func(slice *counter) error {
		own := &statsTable{counter: slice, statsJob: t.statsJob, run: kept.run, rows: kept.rows}
		if err := own.fill(); err != nil {
			return err
		}
		own.trim()
		t.census = agg.MergeCensuses(t.census, own.census)
		kept.rows, kept.lines, kept.dropped = own.rows, kept.lines+own.lines, kept.dropped || own.dropped
		bytes := 0
		for i := range kept.rows {
			row := &kept.rows[i]
			row.key, bytes = strings.Clone(row.key), bytes+len(row.key) // It pointed into a reply.
		}
		if bytes > maxKeptBytes {
			return errNoSweep
		}
		return nil
	})
	if swept {
		t.run, t.rows, t.lines, t.dropped, t.unlisted = kept.run, kept.rows, kept.lines, kept.dropped, 0
	}
	return kept.run.err
}
