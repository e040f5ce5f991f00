package backup

import (
	"context"
	"fmt"
	"log"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

const (
	shardsAtOnce = 8
	// maxFailedShards is how many shards may fail before no more are begun. Each
	// failure takes a minute, and so many point to an outage of the whole cluster.
	maxFailedShards = 2 * shardsAtOnce
)

// Options narrow a backup.
type Options struct {
	// Since, if not 0, keeps only the lines that arrived within it.
	Since time.Duration `json:"since_nanos"`
	// Part of Parts, counting from 1, takes every Parts-th shard, so that several
	// machines can share the work. Zero takes all.
	Part  int `json:"part"`
	Parts int `json:"parts"`
}

// Take writes a backup into dir, which must be new or empty, or hold an
// unfinished backup with the same options. It tells notices of each shard that
// it has to wait for. A shard that fails does not stop the others.
func Take(ctx context.Context, c *client.Client, dir string, options Options, notices *log.Logger) (*Manifest, error) {
	if err := checkIsPath(dir); err != nil {
		return nil, err
	}
	if err := vfs.OS.MkdirAll(dir); err != nil {
		return nil, err
	}
	lock, err := vfs.LockDir(dir)
	if err != nil {
		return nil, fmt.Errorf("%w; each backup, and each part of one, needs its own directory", err)
	}
	defer lock.Close()
	p, err := begin(ctx, c, dir, options, notices)
	if err != nil {
		return nil, err
	}
	if len(p.Files) > 0 {
		notices.Printf("resuming the backup begun at %s; shards finished so far: %d", stamp(p.Started), len(p.Files))
	}
	if !p.Since.IsZero() && slices.ContainsFunc(p.remaining(), func(shard line.ShardID) bool { return p.since(shard) == 0 }) {
		notices.Print("some shards have had a restore or an accepted loss within --since, so they are read whole")
	}
	var group errgroup.Group
	var failed atomic.Int32
	group.SetLimit(shardsAtOnce)
	for _, shard := range p.remaining() {
		group.Go(func() error {
			if failed.Load() >= maxFailedShards {
				return nil // Wait returns the first failure
			}
			f, err := p.takeShard(ctx, newShardCaller(c, shard, notices))
			if err == nil {
				err = p.record(f)
			}
			if err != nil {
				failed.Add(1)
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			return nil
		})
	}
	err = group.Wait()
	if err == nil {
		err = p.noteEnd(ctx, newShardCaller(c, 0, notices))
	}
	if err != nil {
		return nil, fmt.Errorf("the backup in %s is unfinished, and the same command resumes it (shards left: %d): %w", dir, len(p.remaining()), err)
	}
	return p.finish()
}

// takeShard starts the file over if its replica fails, since replicas order
// their batches differently.
func (p *progress) takeShard(ctx context.Context, c *shardCaller) (f ShardFile, err error) {
	err = c.retry(ctx, func() error {
		f = ShardFile{Shard: c.shard}
		file, err := vfs.OS.Create(p.path(f.Shard))
		if err != nil {
			return invalid{err}
		}
		defer file.Close()
		for at := (&snapshotPosition{Shard: f.Shard, GrowthStep: p.growthStep, Since: p.since(f.Shard)}); at != nil; {
			var got transfer
			if err := c.call(ctx, "read", at, &got); err != nil {
				return err
			}
			if err := p.keepDeletions(ctx, c, got.Deletions); err != nil {
				return err
			}
			p.noteHorizon(got.Horizon)
			p.noteDatasets(got.Datasets)
			at = got.Next
			if len(got.Page) == 0 {
				continue
			}
			page, err := decodePage(got.Page)
			if err != nil {
				return err
			}
			if _, err := file.WriteAt(got.Page, f.Bytes); err != nil {
				return invalid{err}
			}
			p.noteDiverted(page)
			f.Lines, f.Bytes = f.Lines+page.lines(), f.Bytes+int64(len(got.Page))
		}
		if err := file.Sync(); err != nil {
			return invalid{err}
		}
		return nil
	})
	return f, err
}
