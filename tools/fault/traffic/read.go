package traffic

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/tools/fault/history"
)

const (
	usualTimeout = 2 * time.Second
	// readPatience is how long past its deadline a reply is still waited for.
	readPatience = 10 * time.Second
	maxPages     = 4
)

// question draws a search, a count or statistics. Most are about the last few seconds, where
// replicas differ, and the rest about any time since the start.
func (t *Traffic) question(r *rand.Rand) history.Question {
	now, elapsed := t.Wall(t.Now()), int64(t.Now())
	width := int64(100*time.Millisecond) << r.IntN(5)
	q := history.Question{Since: now - width, Until: now + int64(time.Second), Timeout: usualTimeout}
	if r.IntN(3) == 0 {
		const grain = int64(time.Millisecond) // so that lines fall on the range's ends
		q.Since = (now - r.Int64N(elapsed+1)) / grain * grain
		q.Until = q.Since + width
	}
	switch r.IntN(5) {
	case 0:
		q.Filter.Errors = true
	case 1:
		q.Filter.Order = new(r.IntN(history.Orders))
	case 2:
		q.Filter.Errors, q.Filter.Order = true, new(r.IntN(history.Orders))
	case 3:
		q.Filter.Sender = new(r.IntN(senders))
	}
	if r.IntN(50) == 0 {
		return t.bulkCount(t.Now()-time.Duration(r.Int64N(elapsed+1)), t.Now())
	}
	q.Filter.Clusters = t.clusters(r)
	limit := []int{1, 7, 50, 500}[r.IntN(4)]
	switch kind := r.IntN(20); {
	case kind < 3:
		q.Newest, q.Since, q.Until, q.Ago = limit, 0, 0, 30*time.Minute
	case kind < 7:
		q.Newest, q.Since = limit, t.Wall(-history.Lateness)
	case kind < 10:
		q.Oldest = limit
	case kind < 14: // every match
	case kind < 15:
		q.Count, q.Since, q.By = true, q.Until-int64(time.Minute), "level"
	default:
		q.Count, q.Step, q.By = true, time.Duration(r.IntN(2))*time.Second, []string{"", "batch", "host"}[r.IntN(3)]
		if r.IntN(2) == 0 {
			q.Stats, q.RankBy = true, r.IntN(len(history.Functions))
		}
		if q.Stats && q.Step == 0 && q.By != "" {
			q.Top = r.IntN(4) * 2
		}
	}
	q.Descending = !q.Count && r.IntN(4) == 0
	if r.IntN(10) == 0 {
		q.Timeout = []time.Duration{3, 20, 100, 500}[r.IntN(4)] * time.Millisecond
	}
	return q
}

// ask sometimes follows the cursor, to any gateway.
func (t *Traffic) ask(q history.Question, r *rand.Rand) {
	chain, pages := t.newChain(), 1
	if r.IntN(4) == 0 || q.Timeout < usualTimeout {
		pages = maxPages
	}
	for page := range pages {
		read := &history.Read{Question: q, Chain: chain, Page: page}
		summary := t.read(t.anyGateway(r), read)
		q.Cursor, q.Datasets = summary.Next, read.Datasets
		if q.Cursor == "" {
			break
		}
		if q.Overview { // Its cursor continues in a search.
			q.Overview, q.Step, q.By = false, 0, ""
		}
		if r.IntN(2) == 0 {
			q.Timeout = usualTimeout
		}
	}
}

func (t *Traffic) newChain() int { return int(t.chains.Add(1)) }

// read fills in and records a read. It returns the summary, or zero if none came.
func (t *Traffic) read(gateway int, read *history.Read) api.Summary {
	if read.Page == 0 && read.Datasets == "" {
		read.Datasets = t.askedDatasets()
	}
	if read.ToolBytes > 0 {
		return t.callTool(gateway, read)
	}
	var body bytes.Buffer
	// The reply is taken whole before any work on it, so that its time is the gateway's.
	read.Exchange = t.exchange(request{
		gateway: gateway, url: t.gateways.urls[gateway] + read.Path(&t.Header), patience: read.Timeout + readPatience, header: t.headerOf(read),
		read: func(code int, from io.Reader) error {
			if code != http.StatusOK && code != http.StatusTooManyRequests {
				return refusal(from)
			}
			_, err := body.ReadFrom(from)
			return err
		},
	})
	var last []byte
	for raw := range bytes.Lines(body.Bytes()) {
		if read.Overview && bytes.HasPrefix(last, []byte(`{"summary":`)) {
			read.Parts = append(read.Parts, history.AsJSON(raw))
			continue
		}
		if last != nil {
			read.Lines = append(read.Lines, t.AddLine(last))
		}
		last = raw
	}
	var trailer struct{ Summary api.Summary }
	if last != nil && read.Error == "" {
		read.Last = history.AsJSON(last)
		_ = json.Unmarshal(last, &trailer) // the checker reports a bad one
	}
	t.AddRead(read)
	return trailer.Summary
}

// ReadBack reads every line of the run in pages, counts them by batch, and sums them by host. It
// starts over while the answer is not complete, until ctx ends.
func (t *Traffic) ReadBack(ctx context.Context) error {
	whole := history.Question{Final: true}
	if t.spans() {
		whole.Filter.Clusters = history.BothClusters
	}
	return t.readBack(ctx, whole, 50_000)
}

// ReadRestored is ReadBack for the dataset of a restore. It takes one page, since the judge knows no order among its IDs.
func (t *Traffic) ReadRestored(ctx context.Context, dataset string) error {
	return t.readBack(ctx, history.Question{Datasets: dataset, Restored: true}, 0)
}

func (t *Traffic) readBack(ctx context.Context, whole history.Question, pageLines int) error {
	whole.Since, whole.Until, whole.Timeout = t.Wall(-time.Hour), t.Wall(t.Now()+time.Hour), time.Minute
	pages, count := whole, whole
	pages.Oldest = pageLines
	count.Count, count.By = true, "batch"
	stats, bulk := count, count
	stats.Stats, stats.By = true, "host"
	bulk.Filter = history.Filter{Bulk: true, Scan: 1}
	for gateway := 0; ; gateway = t.nextGateway(gateway) {
		complete := true
		for _, q := range []history.Question{pages, count, stats, bulk} {
			complete = t.readAll(gateway, q) && complete
		}
		if complete {
			return nil
		}
		if !sleep.For(ctx, 5*time.Second) {
			return ErrIncomplete
		}
	}
}

// ErrIncomplete means that the read-back never got a complete answer.
var ErrIncomplete = errors.New("the read-back stayed incomplete")

func (t *Traffic) readAll(gateway int, q history.Question) (complete bool) {
	chain := t.newChain()
	for page := 0; ; page++ {
		summary := t.read(gateway, &history.Read{Question: q, Chain: chain, Page: page})
		q.Cursor = summary.Next
		if q.Cursor == "" || summary.Lines == 0 {
			return q.Cursor == "" && summary.Status == api.Complete
		}
	}
}
