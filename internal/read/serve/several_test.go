package serve

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// timedJob takes so many steps of a millisecond, and then ends with err.
type timedJob struct {
	steps int
	err   error
}

func (j *timedJob) Step() (msg.Reply, error) {
	time.Sleep(time.Millisecond)
	j.steps--
	if j.steps > 0 || j.err != nil {
		return nil, j.err
	}
	return new(msg.Counts), nil
}

func (*timedJob) Close() {}

func TestSlowOrFailingPartsDoNotHoldUpAScan(t *testing.T) {
	for want, jobs := range map[string][]*timedJob{
		"[true true true]":   {{steps: 5}, {steps: 100}, {steps: 1}},
		"[true false true]":  {{steps: 200}, {steps: 100}, {steps: 1}},
		"[false false true]": {{steps: 5000}, {steps: 1}, {steps: 5000}},
		"[false true true]":  {{err: errors.New("too large")}, {steps: 1}, {steps: 1}},
	} {
		synctest.Test(t, func(t *testing.T) {
			parts := []msg.Request{&msg.Count{Step: 0}, &msg.Count{Step: 1}, new(msg.Scan)}
			began := time.Now()
			worked := func() time.Duration { return time.Since(began) }
			job := newSeveralJob(&msg.Several{Ask: msg.Ask{Budget: 2 * time.Second}, Parts: parts}, worked, func(m msg.Request) (Job, error) {
				if count, ok := m.(*msg.Count); ok {
					return jobs[count.Step], nil
				}
				return jobs[2], nil
			})
			for reply, err := job.Step(); reply == nil; reply, err = job.Step() {
				if err != nil {
					t.Fatal(err)
				}
			}
			var answered []bool
			for _, part := range job.reply.Parts {
				_, ok := part.(*msg.Counts)
				answered = append(answered, ok)
			}
			if got := fmt.Sprint(answered); got != want {
				t.Errorf("answered %s, want %s", got, want)
			}
		})
	}
}

func TestReachFollowsTheRateAtTheEdge(t *testing.T) {
	const second, to = int64(time.Second), 1800 * int64(time.Second)
	count := &msg.Count{To: to, Step: 30 * second}
	scan := &msg.Scan{Descending: true, Limit: 500, Shards: 600}
	reachOf := func(step, now int64) time.Duration {
		counts := &msg.Counts{Total: 600, Table: msg.Table{}.AppendRow("", false, []msg.Cell{{Step: step, Count: 600}})}
		return time.Duration(to - estimateReach(scan, count, counts, now, nil).first).Round(50 * time.Millisecond)
	}
	got := fmt.Sprint(reachOf(10, 2*to), reachOf(59, 2*to), reachOf(59, to))
	if want := "19.95s 750ms 900ms"; got != want {
		t.Errorf("an old burst, a new one, and one under way reach %s, want %s", got, want)
	}
}

func TestACountThatMostlyWaitsItsTurnIsKept(t *testing.T) {
	for steps, kept := range map[int]bool{900: true, 1100: false} {
		synctest.Test(t, func(t *testing.T) {
			jobs := []*timedJob{{steps: steps}, {steps: 1}}
			request := &msg.Several{Ask: msg.Ask{Budget: 2 * time.Second}, Parts: []msg.Request{new(msg.Count), new(msg.Scan)}}
			job := newSeveralJob(request, func() time.Duration { return 50 * time.Millisecond }, func(m msg.Request) (Job, error) {
				if _, ok := m.(*msg.Count); ok {
					return jobs[0], nil
				}
				return jobs[1], nil
			})
			for reply, _ := job.Step(); reply == nil; reply, _ = job.Step() {
			}
			if _, counted := job.reply.Parts[0].(*msg.Counts); counted != kept {
				t.Errorf("a count of %d ms got a %T", steps, job.reply.Parts[0])
			}
		})
	}
}

func TestThePresentFollowsBatchesThatEndWithTheRange(t *testing.T) {
	const ms, to, clock = int64(time.Millisecond), int64(time.Hour), int64(2 * time.Hour)
	for _, c := range []struct {
		recent []int64
		want   int64
	}{
		{nil, clock},
		{[]int64{clock - ms}, clock},
		{[]int64{to - 300*ms, 100 * clock}, to},
		{[]int64{0, to + 400*ms, to - ms}, to + 400*ms},
	} {
		var batches []store.RecentBatch
		for _, end := range c.recent {
			batches = append(batches, store.RecentBatch{MaxTime: end})
		}
		if got := present(clock, to, batches); got != c.want {
			t.Errorf("after batches that end at %v, the present is %d", c.recent, got)
		}
	}
}
