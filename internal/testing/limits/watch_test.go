package limits

import (
	"errors"
	"flag"
	"fmt"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/base/machine"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/testing/race"
	"github.com/shardlight/shardlight/internal/testing/short"
)

var workFor = flag.Duration("work", 200*time.Millisecond, "the processor time after which a query is cancelled")

// maxStretch is no measure of speed: it is about ten times the longest stretch, in processor time. Work that lacks a meter takes longer.
const maxStretch = time.Second

var errCancelled = errors.New("cancelled")

// cost is the most processor time between two pauses, and the most live memory at any.
type cost struct {
	stretch time.Duration
	bytes   int
}

func (c cost) max(other cost) cost {
	return cost{max(c.stretch, other.stretch), max(c.bytes, other.bytes)}
}

// watch is the scheduler of one piece of work.
type watch struct {
	cost
	resumed, worked time.Duration
	// liveBefore is the memory that was live at the start, and measuredAt how much had been allocated at the last collection.
	liveBefore, measuredAt int
	cancelled              bool
}

func metric(name string) int {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64())
}

func (w *watch) liveBytes() int {
	runtime.GC()
	w.measuredAt = metric("/gc/heap/allocs:bytes")
	return metric("/gc/heap/live:bytes")
}

func (w *watch) pause() error {
	const measureEvery = 16 << 20
	now, _ := machine.ThreadCPU()
	w.stretch, w.worked = max(w.stretch, now-w.resumed), w.worked+now-w.resumed
	if metric("/gc/heap/allocs:bytes") > w.measuredAt+max(measureEvery, w.bytes/4) {
		w.bytes = max(w.bytes, w.liveBytes()-w.liveBefore)
	}
	w.resumed, _ = machine.ThreadCPU()
	if w.worked < *workFor {
		return nil
	}
	w.cancelled = true
	return errCancelled
}

// measure runs some work until it ends or is cancelled. It may fail only with one of the refusals.
func measure(t *testing.T, work func(query.Pause) error, refusals ...error) cost {
	t.Helper()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	w := new(watch)
	runtime.GC() // The next one empties the pools.
	w.liveBefore = w.liveBytes()
	w.resumed, _ = machine.ThreadCPU()
	err := func() (err error) {
		defer query.Catch(&err)
		return work(w.pause)
	}()
	for _, refusal := range refusals {
		if errors.Is(err, refusal) {
			err = nil
		}
	}
	if w.cancelled && !errors.Is(err, errCancelled) || !w.cancelled && err != nil {
		t.Errorf("cancelled is %v, and the work ended with %v", w.cancelled, err)
	}
	_ = w.pause() // That measures the last stretch.
	return w.cost
}

// check runs one row of the table.
func check(t *testing.T, name string, maxBytes int, run func(*testing.T) cost) {
	short.Skip(t)
	race.Skip(t, race.MeasuresMemory)
	if _, known := machine.ThreadCPU(); !known {
		t.Skip("the system does not give a thread's processor time")
	}
	t.Run(name, func(t *testing.T) {
		c := run(t)
		if c.stretch > maxStretch || c.bytes > maxBytes {
			t.Errorf("it went %v without a pause, and held %d MiB", c.stretch, c.bytes>>20)
		}
		if testing.Verbose() {
			fmt.Printf("| %s | %d | %d |\n", name, c.stretch.Milliseconds(), c.bytes>>20)
		}
	})
}
