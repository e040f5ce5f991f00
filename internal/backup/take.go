package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/vfs"
)

const shardsAtOnce = 8

// Options narrow a backup.
type Options struct {
	// Since, if not 0, keeps only the lines that arrived within it.
	Since time.Duration
	// Part of Parts, counting from 1, takes every Parts-th shard, so that several
	// machines can share the work. Zero takes all.
	Part, Parts int
}

// Take writes a backup into dir, which must be new or empty. It tells notices
// of each shard that it has to wait for.
func Take(ctx context.Context, c *client.Client, dir string, options Options, notices *log.Logger) (*Manifest, error) {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty; each backup needs its own directory", dir)
	}
	var info clusterInfo
	if err := c.Call(ctx, http.MethodPost, Prefix+"info", struct{}{}, &info); err != nil {
		return nil, err
	}
	if err := vfs.OS.MkdirAll(dir); err != nil {
		return nil, err
	}
	m := &Manifest{Version: formatVersion, Cluster: info.Cluster, Shards: info.Shards, Started: info.Now, Revoked: info.Revoked, dir: dir}
	var since int64
	if options.Since > 0 {
		m.Since = info.Now.Add(-options.Since)
		since = m.Since.UnixNano()
	}
	for shard := max(0, options.Part-1); shard < info.Shards; shard += max(1, options.Parts) {
		m.Files = append(m.Files, ShardFile{Shard: line.ShardID(shard)})
	}

	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(shardsAtOnce)
	for i := range m.Files {
		f := &m.Files[i]
		group.Go(func() error { return m.takeShard(groupCtx, newShardCaller(c, f.Shard, notices), f, since) })
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("the backup in %s is unfinished: %w", dir, err)
	}
	data, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return nil, err
	}
	return m, vfs.ReplaceFile(vfs.OS, filepath.Join(dir, manifestFile), append(data, '\n'))
}

// takeShard starts the file over if its replica fails, since replicas order
// their batches differently.
func (m *Manifest) takeShard(ctx context.Context, c *shardCaller, f *ShardFile, since int64) error {
	err := c.retry(ctx, func() error {
		*f = ShardFile{Shard: f.Shard}
		file, err := vfs.OS.Create(m.path(f.Shard))
		if err != nil {
			return invalid{err}
		}
		defer file.Close()
		for at := (&cursor{Shard: f.Shard, Since: since}); at != nil; {
			var got transfer
			if err := c.call(ctx, "read", at, &got); err != nil {
				return err
			}
			if at = got.Next; len(got.Page) == 0 {
				continue
			}
			p, err := decodePage(got.Page)
			if err != nil {
				return err
			}
			if _, err := file.WriteAt(got.Page, f.Bytes); err != nil {
				return invalid{err}
			}
			f.Lines, f.Bytes = f.Lines+p.lines(), f.Bytes+int64(len(got.Page))
		}
		if err := file.Sync(); err != nil {
			return invalid{err}
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("shard %d: %w", f.Shard, err)
	}
	return nil
}
