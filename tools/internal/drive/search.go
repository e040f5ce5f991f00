package drive

import (
	"context"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/tools/internal/oracle"
)

// Job is what one engineer waits for: all that the page asks about one search.
type Job struct {
	Kind string
	// New says that its query has not been asked before, and Long that it covers all of history.
	New, Long bool
	// Due is the intended start, in Unix nanoseconds on the wall clock.
	Due     int64
	Answers []oracle.Answer
}

// The kinds of job that are background noise, and no part of the main job's figures.
const (
	FloodKind      = "flood"
	SlowReaderKind = "slow-reader"
	TailKind       = "tail"
)

// Complete says whether every answer was.
func (j *Job) Complete() bool {
	for i := range j.Answers {
		if j.Answers[i].Status != oracle.Complete {
			return false
		}
	}
	return true
}

// LacksOnlyLists says whether the lines and the histogram were complete, and the field lists busy.
func (j *Job) LacksOnlyLists() bool {
	a := j.Answers
	return len(a) > histogramAnswer+1 && a[linesAnswer].Status == oracle.Complete && a[histogramAnswer].Status == oracle.Complete && a[len(a)-1].Status == oracle.Busy
}

// Wait is the time from the intended start to the last byte. An answer that is
// not complete counts as taking at least its timeout, so failing fast gains nothing.
func (j *Job) Wait() (wait time.Duration) {
	for i := range j.Answers {
		a := &j.Answers[i]
		wait = max(wait, time.Duration(a.Done-j.Due))
		if a.Status != oracle.Complete {
			wait = max(wait, a.Timeout)
		}
	}
	return wait
}

// Searches is an open-loop stream of jobs: they arrive at random, whether or
// not earlier ones have ended.
type Searches struct {
	Traffic
	// Rate is jobs a second, over all parts.
	Rate  float64
	Surge Surge
	// Detail is the share of full answers that keep each line's fingerprint.
	Detail float64
}

// Run returns the jobs that were begun before the plan or ctx ended.
func (s Searches) Run(ctx context.Context, store Store, plan Plan) ([]*Job, error) {
	mix, err := NewMix(plan, s.Traffic)
	if err != nil || s.Rate <= 0 {
		return nil, err
	}
	// Jobs are drawn ahead of time, so that drawing one never delays the next.
	upcoming := make(chan *Job, 8192)
	go func() {
		defer close(upcoming)
		for at := s.nextArrival(mix, plan, 0); at < plan.Duration && ctx.Err() == nil; at = s.nextArrival(mix, plan, at) {
			job := mix.Next(plan.Epoch.Add(at))
			job.Due = plan.Start.Add(at).UnixNano()
			upcoming <- &job
		}
	}()
	var jobs []*Job
	var wg sync.WaitGroup
	for job := range upcoming {
		if !sleep.Until(ctx, time.Unix(0, job.Due)) {
			continue
		}
		jobs = append(jobs, job)
		detailed := int(float64(len(jobs))*s.Detail) > int(float64(len(jobs)-1)*s.Detail)
		wg.Go(func() {
			job.Run(ctx, store)
			if search := &job.Answers[linesAnswer]; !detailed && !search.Count && search.Lines >= newestLines {
				search.PrintGaps = nil
			}
		})
	}
	wg.Wait()
	return jobs, nil
}

func (s Searches) nextArrival(mix *Mix, plan Plan, at time.Duration) time.Duration {
	rate := s.Rate / float64(max(1, plan.Part.Count))
	if at >= s.Surge.At && at < s.Surge.At+s.Surge.For {
		rate *= s.Surge.Factor
	}
	// Whole microseconds are finer than a timer, and make records smaller.
	return at + time.Duration(mix.random.ExpFloat64()/rate*1e6+1)*time.Microsecond
}

// Floods are readers that export the oldest lines again and again.
type Floods struct {
	Fast, Slow         int
	Lines              float64
	SlowBytesPerSecond int
}

// Export asks for about that many of the plan's oldest lines, in order.
func Export(plan Plan, lines float64) oracle.Question {
	logs := gen.New(plan.Logs).Config()
	from := plan.Epoch.Add(-plan.History)
	to := from.Add(time.Duration(min(plan.History.Seconds(), lines/logs.Rate) * 1e9))
	return oracle.Question{
		From: from.Add(-logs.Shape.Spread()).UnixNano(), To: to.UnixNano(), Timeout: time.Hour,
		Only: logs.Shape.OnlyFields(), Pairs: logs.Shape.EndsInPairs(),
	}
}

// Run stops the readers when the plan or ctx ends.
func (f Floods) Run(ctx context.Context, store Store, plan Plan) (jobs []*Job) {
	ctx, cancel := context.WithDeadline(ctx, plan.Start.Add(plan.Duration))
	defer cancel()
	q := Export(plan, f.Lines)
	var mu sync.Mutex
	var wg sync.WaitGroup
	for n := range f.Fast + f.Slow {
		kind, pace := FloodKind, 0
		if n >= f.Fast {
			kind, pace = SlowReaderKind, f.SlowBytesPerSecond
		}
		wg.Go(func() {
			for next := plan.Start; sleep.Until(ctx, next); {
				next = time.Now().Add(time.Second) // a refused reader does not spin
				job := &Job{Kind: kind, Due: now()}
				job.Answers = []oracle.Answer{store.Ask(ctx, q, pace)}
				mu.Lock()
				jobs = append(jobs, job)
				mu.Unlock()
			}
		})
	}
	wg.Wait()
	return jobs
}
