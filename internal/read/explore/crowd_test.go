package explore_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestAHundredTailsFollowSmallBatches(t *testing.T) {
	t.Parallel()
	const tails, senders, requests, lines = 100, 20, 25, 5
	c := clustertest.Start(t, clustertest.Options{})
	c.WaitHealthy()
	ctx, stop := context.WithCancel(t.Context())
	var tailing sync.WaitGroup
	defer tailing.Wait()
	defer stop()
	var followers []*follower
	for i := range tails {
		f := &follower{shown: map[string]int{}}
		followers = append(followers, f)
		tailing.Go(func() {
			err := c.Client().Tail(ctx, client.TailRequest{Query: fmt.Sprint("step", i%lines)}, f.take)
			if !errors.Is(err, context.Canceled) {
				t.Errorf("tail %d ended with %v", i, err)
			}
		})
	}
	for _, f := range followers {
		f.await(t, "a tail begins", 0)
	}

	var sending sync.WaitGroup
	for sender := range senders {
		sending.Go(func() {
			for request := range requests {
				var body strings.Builder
				for step := range lines {
					fmt.Fprintf(&body, "{\"time\":%q,\"message\":\"step%d of request %d from sender %d\"}\n", client.Time(noon), step, request, sender)
				}
				save(t, c.Client(), body.String())
			}
		})
	}
	sending.Wait()
	for _, f := range followers {
		f.await(t, "every line", senders*requests)
	}

	stop()
	clustertest.Eventually(t, "the tails' memory to be freed", func() error {
		if held, ok := c.Gateways[0].Metrics()["shardlight_search_memory_bytes"]; held > 0 || !ok {
			return fmt.Errorf("%.0f bytes are held", held)
		}
		return nil
	})
}
