package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/shardlight/shardlight/api"
)

const (
	// tailTimeout is how long one connection of a tail lasts.
	tailTimeout = 10 * time.Minute
	// tailPatience is several times the longest pause between checkpoints.
	tailPatience = 5 * time.Second
	// tailAdmission is the longest that a gateway lets a tail wait before it refuses it as busy.
	tailAdmission = 10 * time.Second
	// tailRetry is the pause before reconnecting after a failure.
	tailRetry = 500 * time.Millisecond
)

// TailRequest asks for lines as they arrive.
type TailRequest struct {
	Query string
	// Cursor, from an earlier Round, resumes after that round.
	Cursor string
}

// Round is one step of a tail. One comes about every second even if it has no
// lines, and the first says that the tail has begun.
type Round struct {
	Lines []api.Line
	// Raw holds the same lines as the gateway sent them.
	Raw [][]byte
	// Checkpoint always has its Cursor set.
	api.Checkpoint
	// Interrupted is set, in a round without lines, when the tail has lost its
	// gateway or was refused as busy. It will reconnect, and miss nothing.
	Interrupted error
}

// ErrBusy means that a gateway had no room to start or resume a tail.
var ErrBusy = errors.New("the cluster is busy")

// Tail calls each for every round, until ctx ends, each returns an error, or a
// gateway refuses the request for good. Once it has begun it outlasts gateways'
// failures, repeats no line, and skips none without a Gap.
func (c *Client) Tail(ctx context.Context, r TailRequest, each func(Round) error) error {
	t := tail{client: c, query: r.Query, cursor: r.Cursor, each: each}
	for {
		gateway := int(c.current.Load())
		err := t.follow(ctx)
		switch refusal, refused := errors.AsType[*Error](err); {
		case t.stopped != nil:
			return t.stopped
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case err == nil:
			continue
		case !t.begun, refused && !refusal.Temporary():
			return err
		}
		c.moveOnFrom(gateway)
		if err := each(Round{Checkpoint: api.Checkpoint{Cursor: t.cursor}, Interrupted: err}); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
		case <-time.After(tailRetry):
		}
	}
}

type tail struct {
	client        *Client
	query, cursor string
	each          func(Round) error
	begun         bool
	// stopped is the error that the caller's function, each, returned.
	stopped error
}

// follow reads one connection. It holds lines back until their checkpoint, so
// those of a broken round are handed out only when they come again.
func (t *tail) follow(ctx context.Context) error {
	req := t.client.post(queryForm(t.query, "", "").text("cursor", t.cursor), "/api/v1/tail", tailTimeout)
	req.patience, req.admission = tailPatience, tailAdmission
	req.timeout = 0 // a tail has no deadline to keep
	stream, err := t.client.openStream(ctx, req)
	if err != nil {
		return err
	}
	defer stream.Close()

	var round Round
	for stream.advance() {
		if stream.atLine() {
			line, err := stream.Line()
			if err != nil {
				return err
			}
			round.Lines, round.Raw = append(round.Lines, line), append(round.Raw, bytes.Clone(stream.raw))
		} else if checkpoint := stream.trailer.Checkpoint; checkpoint != nil {
			t.begun, t.cursor = true, cmp.Or(checkpoint.Cursor, t.cursor)
			round.Checkpoint, round.Cursor = *checkpoint, t.cursor
			t.stopped = t.each(round)
			if t.stopped != nil {
				return t.stopped
			}
			round = Round{}
		}
	}
	summary, err := stream.Summary()
	if err == nil && summary.Status == api.Busy {
		return ErrBusy
	}
	return err
}
