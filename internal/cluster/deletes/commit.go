package deletes

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	// patience is longer than an election of control, or than replacing a failed member of a shard.
	patience  = 20 * time.Second
	pollEvery = 50 * time.Millisecond
)

// Control is a gateway's link to the controller, as agent.Agent is.
type Control interface {
	Current() *shardmap.Map
	AskController(ctx context.Context, request *msg.Admin) (*msg.AdminReply, error)
}

// Committer is a gateway's side of a delete.
type Committer struct {
	Sources
	Control Control
}

// Refusal is a failure that changed nothing, and that trying again at once will not mend.
type Refusal struct{ error }

// Commit returns nil once no replica answers with the record's lines, or with those of any earlier delete.
// Unless it has a query, that goes for the lines that have expired by now too. Repeating a Commit is safe.
// searched is a map from before the search for the record's lines.
func (c Committer) Commit(ctx context.Context, r *deletion.Record, searched *shardmap.Map) error {
	return c.commit(ctx, &msg.Admin{Operation: msg.DeleteOperation, Request: r.Bytes(), RestoresBefore: searched.Settings.LastRestore() + 1}, r)
}

// Adopt is Commit for a backup's record. It removes no line for having expired.
func (c Committer) Adopt(ctx context.Context, r *deletion.Record) error {
	return c.commit(ctx, &msg.Admin{Operation: msg.AdoptDeleteOperation, Request: r.Bytes()}, r)
}

func (c Committer) commit(ctx context.Context, request *msg.Admin, r *deletion.Record) error {
	m := c.Control.Current()
	if err := m.RoomForDeletion(r); err != nil && !m.HasDeletion(r.ID()) {
		return Refusal{err}
	}
	// A record that is listed is spread too, since every member may have lost it.
	if err := c.Spread(ctx, m, r); err != nil {
		return fmt.Errorf("nothing was deleted, since %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	obstacle := errors.New("control has not answered")
	for ; ctx.Err() == nil; sleep.For(ctx, pollEvery) {
		reply, err := c.Control.AskController(ctx, request)
		switch {
		case err != nil:
		case reply.Status == http.StatusOK:
			return nil
		case reply.Status == http.StatusAccepted:
			request, obstacle = &msg.Admin{Operation: msg.AwaitDeletesOperation}, errorIn(reply)
		case reply.Status == http.StatusServiceUnavailable:
			obstacle = errorIn(reply)
		default:
			return Refusal{errorIn(reply)}
		}
	}
	return fmt.Errorf("the delete may not be in force everywhere, since %w; it is safe to run again", obstacle)
}

func errorIn(reply *msg.AdminReply) error {
	var body api.Error
	if err := json.Unmarshal(reply.Body, &body); err != nil {
		return err
	}
	return errors.New(body.Error)
}
