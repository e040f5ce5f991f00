package serve

import (
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// The other parts of a request may work for maxScanDelay before its scan, or for an eighth of its budget if that
// is less. Those that are left then are put off, which costs the search another round, and the work so far.
// So waiting for other searches does not count, until half of the budget has gone.
const maxScanDelay = 250 * time.Millisecond

// severalJob answers the parts of a msg.Several, one after another.
type severalJob struct {
	request *msg.Several
	start   func(msg.Request) (Job, error)
	current Job
	// finished has the scans that have replied. They stay open, since their replies lie in their memory.
	finished []Job
	// scans says that the last part is a scan.
	scans bool
	began time.Time
	// worked is how long the request has held permits.
	worked func() time.Duration
	// recent has the snapshot's last batches.
	recent []store.RecentBatch
	// countBytes is the size of the counts in reply.
	countBytes int
	reply      msg.SeveralReplies
}

func newSeveralJob(m *msg.Several, worked func() time.Duration, start func(msg.Request) (Job, error)) *severalJob {
	j := &severalJob{request: m, start: start, began: time.Now(), worked: worked}
	j.reply.Parts = make([]msg.Reply, 0, len(m.Parts))
	for _, part := range m.Parts {
		*part.Asking() = m.Ask
		_, j.scans = part.(*msg.Scan)
	}
	return j
}

func (j *severalJob) Step() (msg.Reply, error) {
	start := time.Now()
	for len(j.reply.Parts) < len(j.request.Parts) {
		if time.Since(start) >= stepTime {
			return nil, nil
		}
		reply, err := j.stepPart()
		if reply == nil || err != nil {
			return nil, err
		}
		j.reply.Parts = append(j.reply.Parts, reply)
		if _, isScan := j.current.(*scanJob); isScan {
			j.finished = append(j.finished, j.current)
		} else if j.current != nil {
			j.current.Close()
		}
		j.current = nil
	}
	return &j.reply, nil
}

// stepPart works on the first part that has no reply. A part that comes before
// a scan is put off if it is slow or fails, so that it cannot cost the lines.
func (j *severalJob) stepPart() (reply msg.Reply, err error) {
	next := len(j.reply.Parts)
	_, isScan := j.request.Parts[next].(*msg.Scan)
	beforeScan := j.scans && !isScan
	if beforeScan && j.scanIsDue() {
		return new(msg.ReadRefused), nil
	}
	if j.current == nil {
		j.current, err = j.start(j.request.Parts[next])
		if err != nil {
			return nil, err
		}
		if scan, ok := j.current.(*scanJob); ok {
			scan.reach = j.reachOf(scan.request)
		}
	}
	reply, err = j.current.Step()
	if err != nil && beforeScan {
		return new(msg.ReadRefused), nil
	}
	if counts, ok := reply.(*msg.Counts); ok {
		// A count fits a frame by itself, but perhaps not beside others.
		if j.countBytes+counts.Size() > maxCountBytes {
			return new(msg.ReadRefused), nil
		}
		j.countBytes += counts.Size()
	}
	return reply, err
}

func (j *severalJob) scanIsDue() bool {
	budget := j.request.Budget
	return j.worked() > min(maxScanDelay, budget/8) || time.Since(j.began) > budget/2
}

// reachOf returns nil unless the scan asks for an estimate, and the first part has given a histogram.
func (j *severalJob) reachOf(scan *msg.Scan) *reach {
	if scan.Limit == 0 || scan.Shards == 0 || len(j.reply.Parts) == 0 {
		return nil
	}
	count, isCount := j.request.Parts[0].(*msg.Count)
	counts, answered := j.reply.Parts[0].(*msg.Counts)
	if !isCount || !answered || count.Step <= 0 || count.From >= count.To {
		return nil
	}
	return estimateReach(scan, count, counts, j.began.UnixNano(), j.recent) // The snapshot is as of then.
}

func (j *severalJob) Close() {
	if j.current != nil {
		j.current.Close()
	}
	for _, job := range j.finished {
		job.Close()
	}
}

// shrink gives back the permit that a large count holds.
func (j *severalJob) shrink() {
	if count, ok := j.current.(largeJob); ok {
		count.shrink()
	}
}
