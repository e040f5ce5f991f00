package traffic

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/tools/fault/history"
)

// follow tails the run's errors through the public client, which is what keeps a
// tail whole across gateways. It ends once it has caught up after loadEnded.
func (t *Traffic) follow(loadEnded context.Context) {
	const quiet, patience = 2 * time.Second, 30 * time.Second
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	context.AfterFunc(loadEnded, func() { time.AfterFunc(patience, cancel) })
	caughtUp, active := errors.New("caught up"), t.Now()
	err := t.tails.Tail(ctx, client.TailRequest{Query: history.Tailed.Query(&t.Header)}, func(r client.Round) error {
		if r.Interrupted == nil {
			round := history.Round{At: t.Now(), Gaps: r.Gaps}
			for i, raw := range r.Raw {
				if !strings.HasPrefix(r.Lines[i].Dataset, history.RestoredPrefix) {
					round.Lines = append(round.Lines, t.AddLine(raw))
				}
			}
			t.AddRound(round)
		}
		if loadEnded.Err() == nil || r.Interrupted != nil || len(r.Lines)+len(r.Missing) > 0 {
			active = t.Now()
		} else if t.Now()-active > quiet {
			return caughtUp
		}
		return nil
	})
	if !errors.Is(err, caughtUp) && ctx.Err() == nil {
		t.Begin(history.Span{Kind: history.Breach, What: "the tail ended: " + err.Error()})()
	}
	t.AddRound(history.Round{At: t.Now(), CaughtUp: errors.Is(err, caughtUp)})
}
