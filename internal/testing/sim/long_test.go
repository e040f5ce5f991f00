package sim

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"
)

var (
	long      = flag.Uint64("long", 0, "run this many seeds in TestLongRun")
	processes = flag.Uint64("processes", 4, "how many processes share a long run's seeds")
	stride    = flag.Uint64("stride", 0, "set by a long run, for its processes")
)

// TestShare is one process of a long run. It prints an outcome for each seed.
func TestShare(t *testing.T) {
	if *stride == 0 {
		t.Skip("only a long run starts this")
	}
	simulate(t, func() {
		for i := uint64(0); i < seeds(); i += *stride {
			if err := json.NewEncoder(os.Stdout).Encode(runSeed(*first + i)); err != nil {
				t.Error(err)
				return
			}
		}
	})
}

// spread runs seeds on several processes of a test binary, and passes each
// outcome to f. A process goes on only while more allows its next seed.
func spread(binary string, from, count uint64, f func(outcome), more func(seed uint64) bool) {
	var mu sync.Mutex
	var wg sync.WaitGroup
	for i := range min(*processes, count) {
		wg.Go(func() {
			ctx, cancel := context.WithCancel(context.Background())
			defer cancel()
			next, end := from+i, from+count
			cmd := exec.CommandContext(ctx, binary, "-test.run=^TestShare$",
				fmt.Sprint("-first=", next), fmt.Sprint("-seeds=", count-i), fmt.Sprint("-stride=", *processes), fmt.Sprint("-retention=", *alwaysExpire), fmt.Sprint("-datasets=", *alwaysDatasets),
				fmt.Sprint("-rollbacks=", *alwaysRollBack), fmt.Sprint("-grow=", *alwaysGrow), fmt.Sprint("-delete=", *alwaysDelete),
				fmt.Sprint("-unkeyed=", *alwaysShip), fmt.Sprint("-receipts=", *alwaysReceipts), fmt.Sprint("-sums=", *alwaysSums), fmt.Sprint("-pairs=", *alwaysPairs),
				fmt.Sprint("-trains=", *alwaysTrains), fmt.Sprint("-races=", *alwaysRaces))
			out, err := cmd.StdoutPipe()
			if err = errors.Join(err, cmd.Start()); err != nil {
				panic(err)
			}
			const stuckAfter = 3 * time.Minute // of real time, for a seed that takes well under a second
			stuck := time.AfterFunc(stuckAfter, cancel)
			defer stuck.Stop()
			for decoder, wanted := json.NewDecoder(out), true; wanted && next < end; next += *processes {
				var o outcome
				if err := decoder.Decode(&o); err != nil {
					o, end = outcome{Seed: next, Violation: "the process panicked or hung"}, 0
				}
				stuck.Reset(stuckAfter)
				mu.Lock()
				f(o)
				wanted = more(next + *processes)
				mu.Unlock()
			}
			cancel()
			_, _ = io.Copy(io.Discard, out)
			_ = cmd.Wait() // it was killed
		})
	}
	wg.Wait()
}

func TestLongRun(t *testing.T) {
	if *long == 0 {
		t.Skip("give -long")
	}
	var total outcome
	ran, failed, taken := 0, 0, map[string]int{}
	spread(os.Args[0], *first, *long, func(o outcome) {
		o.check(t)
		if o.Violation != "" {
			failed++
		}
		ran++
		total.Faults, total.Acks, total.Answers = total.Faults+o.Faults, total.Acks+o.Acks, total.Answers+o.Answers
		total.Lived += o.Lived
		for path := range o.Paths {
			taken[path]++
		}
	}, func(uint64) bool { return failed < 100 })

	t.Logf("%d seeds, %d failed: %d faults, %d acknowledged batches, %d answers checked, %.0f simulated hours",
		ran, failed, total.Faults, total.Acks, total.Answers, total.Lived.Hours())
	for _, path := range slices.Sorted(maps.Keys(taken)) {
		t.Logf("%7d seeds: %s", taken[path], path)
	}
	if *alwaysRollBack {
		return // many paths need another weather
	}
	required := slices.Clone(rarePaths)
	if *alwaysDelete { // A history with deletes has no sender without keys.
		required = slices.DeleteFunc(required, func(path string) bool { return path == replyDropped || path == gatewayKilled })
	}
	if *alwaysReceipts { // Many paths need the other senders.
		required = slices.Clone(receiptPaths)
	}
	for _, f := range faults {
		required = append(required, "fault: "+f.name)
	}
	if hasPairs(*first) && hasPairs(*first+1) {
		required = pairPaths
	}
	for _, path := range required {
		if taken[path] == 0 {
			t.Errorf("no seed took this path: %s", path)
		}
	}
}
