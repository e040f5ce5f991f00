package traffic

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/tools/fault/history"
)

// StartJobs asks for pages through a client, and records only how each fared. stop waits for the last.
func (t *Traffic) StartJobs(c *client.Client, perSecond float64) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var jobs sync.WaitGroup
	jobs.Go(func() {
		t.arrive(ctx, &jobs, perSecond, func(*rand.Rand) {
			from := t.Now()
			failure := askForPage(c)
			t.AddSpan(history.Span{Kind: history.Job, What: failure, Period: history.Period{From: from, To: t.Now()}})
		})
	})
	return func() {
		cancel()
		jobs.Wait()
	}
}

func askForPage(c *client.Client) (failure string) {
	page, err := c.Overview(context.Background(), client.OverviewRequest{Query: "level:error", From: "10s", Newest: 50, Step: time.Second})
	switch {
	case err != nil:
		return err.Error()
	case page.Summary.Status != api.Complete:
		return string(page.Summary.Status)
	case page.Histogram.Summary.Status != api.Complete:
		return string(page.Histogram.Summary.Status)
	}
	return ""
}
