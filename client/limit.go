package client

import (
	"context"
	"time"
)

// limit is a read's timeout, counted from the call and not from each gateway's turn.
type limit struct {
	form     form
	timeout  time.Duration
	deadline time.Time
}

// spent reports whether it is too late for another gateway. However short
// the timeout, there is time to find one gateway silent and ask the next.
func (l *limit) spent() bool {
	return l != nil && time.Since(l.deadline) > probeAfter+probeTimeout
}

// nextBody gives the next gateway the time that is left, but not so little that a healthy cluster would answer in part.
func (l *limit) nextBody() []byte {
	left := time.Until(l.deadline).Round(time.Millisecond)
	return l.form.encode(max(left, min(l.timeout, defaultTimeout)))
}

// endIfSilent ends a read that is past its deadline, once its gateway has sent nothing for
// the whole of a failed probe. A slow link or a slow caller is thus not taken for a frozen gateway.
func (c *Client) endIfSilent(ctx context.Context, gateway string, body *watchedBody) {
	for ctx.Err() == nil {
		wait := body.waits.Load()
		if wait%2 == 1 && !c.repliesWithin(ctx, gateway, probeTimeout) && body.waits.Load() == wait {
			body.cancel(errSilent)
		}
		select {
		case <-ctx.Done():
		case <-time.After(probeAfter):
		}
	}
}
