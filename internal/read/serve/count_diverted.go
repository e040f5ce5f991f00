package serve

import (
	"errors"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// errManyDiverted ends a count whose diverted batches are too much to count apart.
var errManyDiverted = errors.New("too many values lie in diverted batches")

// largeJob is a count's Job. It may hold a permit for one of the large counts, which shrink gives back.
type largeJob interface {
	Job
	shrink()
}

// countOrList runs a count. If that ends with errManyDiverted it lists those batches
// instead, so that the gateway can find out which of them may be folded, and ask again.
type countOrList struct {
	largeJob
	// list begins a plain count, which needs one cell for each batch.
	list    func(*segment.Counts) segment.Counter
	counts  segment.Counts
	counter segment.Counter // nil until the count has failed
}

func newCountOrList(job largeJob, m *msg.Count, plan *segment.Plan, s *session) *countOrList {
	return &countOrList{largeJob: job, list: func(c *segment.Counts) segment.Counter {
		return s.snapshot.Count(plan, m.From-m.Compare, m.To, c)
	}}
}

func (j *countOrList) Step() (msg.Reply, error) {
	if j.counter == nil {
		reply, err := j.largeJob.Step()
		if !errors.Is(err, errManyDiverted) {
			return reply, err
		}
		j.counter = j.list(&j.counts)
	}
	for start := time.Now(); time.Since(start) < stepTime; {
		done, err := j.counter.Next()
		switch {
		case err != nil:
			return nil, err
		case len(j.counts.Diverted) > maxCells/2:
			return nil, errCountTooLarge
		case done:
			reply := &msg.Counts{Outcome: msg.ManyDiverted}
			for _, d := range j.counts.Diverted {
				reply.Diverted = append(reply.Diverted, msg.DivertedCounts{Ref: d.BatchRef, Home: d.Home})
			}
			return reply, nil
		}
	}
	return nil, nil
}

func (j *countOrList) Close() {
	j.largeJob.Close()
	if j.counter != nil {
		j.counter.Close()
	}
}

// tooLarge returns the error for a reply that does not fit a frame.
func tooLarge(reply *msg.Counts) error {
	if len(reply.Diverted) > 0 {
		return errManyDiverted
	}
	return errCountTooLarge
}
