package explore

import (
	"errors"
	"time"

	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/search"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A tail can begin some time before its request came, so that a reader loses nothing while the request is on its way.
// A replica's milestones say how far its log reached then. Each machine measures only durations, so no clock need be right.
// A milestone is passed every few seconds, so the tail may begin that much earlier still.

const (
	maxRewind = 365 * 24 * time.Hour

	gapNotRewound = "the shard no longer knows which lines had come when the tail was to begin"
)

// parseRewind reads the parameter rewind.
func parseRewind(c *search.Call) (time.Duration, error) {
	rewind, err := c.Duration("rewind", 0, maxRewind)
	if rewind > 0 && c.Form.Get("cursor") != "" {
		return 0, errors.New("a cursor says where the tail resumes, so leave out rewind")
	}
	return rewind, err
}

func (t *tail) readRewind() error {
	rewind, err := parseRewind(t.call)
	if err != nil || rewind == 0 {
		return err
	}
	t.rewinds, t.beginAt = true, t.call.Budget.Arrival-rewind
	t.progress.began = (t.call.Now() - int64(fanout.Now()-t.beginAt)) / millisecond
	return nil
}

// rewind returns how far a replica that is asked now must go back. It reads the request within a round's time, or is not heard.
func (t *tail) rewind() time.Duration {
	if !t.rewinds {
		return 0
	}
	return fanout.Now() - t.beginAt + roundTimeout
}

// rewind returns bookmarks that lie before every batch which the log took in the request's last Rewind, or none if it cannot tell.
func (j *tailJob) rewind() ([]msg.Cursor, error) {
	long := j.request.Began - rememberFor.Milliseconds()
	if held := j.logs.Held(j.request.Rewind); held != nil {
		// Another replica may have batches from long before past its bookmark. They are not new.
		if at := resumeAt(j.logs, held, j.log.End()); at > 0 && long > 0 {
			j.reply.Passed = []msg.Forgotten{{In: msg.Cursor{Incarnation: j.logs.Incarnation(), Pos: at}, Kind: msg.JumpedOver, Last: long}}
		}
		return held, nil
	}
	// No milestone is that old. To read from the start skips nothing, and is little work if the log is as young.
	first, _, err := j.log.Refs(0, 1)
	switch {
	case err != nil:
		return nil, err
	case j.log.End() == 0, len(first) > 0 && first[0].Pos == 1 && first[0].Arrival/millisecond > long:
		return []msg.Cursor{{Incarnation: j.logs.Incarnation()}}, nil
	case !j.request.LastResort:
		return nil, errStale
	}
	return nil, nil
}
