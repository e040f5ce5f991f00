package deletes

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Fold makes the volumes that are due, for a few seconds at most. Whatever it leaves, or fails at, the next delete's does.
func (c Committer) Fold(ctx context.Context) error {
	const foldFor, recheck = 5 * time.Second, 5 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for began := time.Now(); time.Since(began) < foldFor; {
		m := c.Control.Current()
		run := m.NextFold()
		if run == nil {
			break
		}
		volume, err := c.volumeOf(ctx, m, run)
		if err != nil {
			return err
		}
		if err := c.Spread(ctx, m, volume); err != nil {
			return err
		}
		reply, err := c.Control.AskController(ctx, &msg.Admin{Operation: msg.FoldDeletesOperation, Request: volume.Bytes()})
		if err != nil {
			return err
		} else if reply.Status != http.StatusOK {
			return errorIn(reply)
		}
		for c.Control.Current().HasDeletion(run[0].ID) && time.Since(began) < foldFor && sleep.For(ctx, recheck) {
		}
	}
	return nil
}

func (s Sources) volumeOf(ctx context.Context, m *shardmap.Map, run []shardmap.Deletion) (*deletion.Record, error) {
	const atOnce = 16
	members := make([]deletion.Member, len(run))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i, d := range run {
		members[i] = deletion.Member{At: d.At, Record: new(deletion.Record)}
		if d.HasRecord() {
			group.Go(func() (err error) {
				members[i].Record, err = s.Fetch(ctx, m, d.ID)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return deletion.NewVolume(members)
}
