package search

import (
	"encoding/json"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/read/serve"
)

// The shard has 10 MB of cells, and each of its pages takes a second.
func TestLargeSumsFinishInTurnOrAreBusy(t *testing.T) {
	t.Parallel()
	const groups = 2500
	config := rigConfig{shards: 1, stall: serve.Stall{Probability: 1, For: time.Second}}
	onFakeClock(t, config, func(t *testing.T, r *rig) {
		for batch := range groups / 100 {
			values := make([]string, 100)
			for i := range values {
				values[i] = fmt.Sprintf("x%04000d", 100*batch+i)
			}
			r.saveValues(0, values)
		}
		var asking sync.WaitGroup
		answers := make([]api.Statistics, 6)
		for i := range answers {
			asking.Go(func() {
				q := fmt.Sprintf("* | stats count() as n, rate() as r%d by v | stats sum(n)", i) // Equal ones would share an answer.
				_, body := r.get("stats", "q", q, "timeout", "28s")
				if err := json.Unmarshal(body, &answers[i]); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(3 * time.Second)
		if s := r.stats("q", "v:/[01]$/ | stats count() as n, rate() by v | stats sum(n)", "timeout", "5s"); s.Summary.Status != api.Complete {
			t.Errorf("a sum of two pages must not wait for the large ones: %+v", s.Summary)
		}
		asking.Wait()
		statuses := map[api.Status]int{}
		for _, s := range answers {
			statuses[s.Summary.Status]++
			if s.Summary.Status == api.Complete {
				expectEveryRow(t, s, 1, "sum(n)", groups)
			}
		}
		if statuses[api.Complete] != 4 || statuses[api.Busy] != 2 {
			t.Errorf("got %v, but two pairs can start within half of the timeout", statuses)
		}
		eventually(t, "the memory is free", func() bool { return r.service.Load().MemoryBytes == 0 })
	})
}
