package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// progressFile is a manifest of the shards finished so far. It is removed once
// the real manifest is written.
const progressFile = "unfinished.json"

// progress is a backup under way. A backup that resumes keeps its first start
// and its first Since, which the shards that are read later satisfy too.
type progress struct {
	growthStep uint64                 // as in msg.Export
	refilled   map[line.ShardID]int64 // as in clusterInfo
	strays     shardmap.Strays

	Manifest
	Options Options `json:"options"`
	// DivertedTo lists the shards in which a diverted batch has been seen.
	DivertedTo []line.ShardID `json:"diverted_to,omitempty"`
	// Deletes is how many the cluster had before any of Files was read.
	Deletes int `json:"deletes,omitempty"`

	mu sync.Mutex
}

// begin resumes the unfinished backup in dir, or else starts one there.
func begin(ctx context.Context, c *client.Client, dir string, options Options, notices *log.Logger) (*progress, error) {
	p := &progress{Manifest: Manifest{dir: dir}}
	err := readJSON(filepath.Join(dir, progressFile), p)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	resuming := err == nil
	if !resuming && !isEmpty(dir) {
		return nil, fmt.Errorf("%s is not empty; each backup, and each part of one, needs its own directory", dir)
	}
	var info clusterInfo
	if err := c.Call(ctx, http.MethodPost, Prefix+"info", struct{}{}, &info); err != nil {
		return nil, err
	}
	p.growthStep, p.refilled, p.strays = info.GrowthStep, info.Refilled, info.Strays
	if resuming {
		if p.Cluster == info.Cluster && p.Shards < info.Shards {
			return nil, fmt.Errorf("%s holds an unfinished backup from before shards were added; use a new directory", dir)
		}
		if p.Version > formatVersion || p.Cluster != info.Cluster || p.Options != options {
			return nil, fmt.Errorf("%s holds an unfinished backup of another cluster, or with another --since or --part; repeat that command, or use a new directory", dir)
		}
		p.Version = formatVersion
		p.Files = slices.DeleteFunc(p.Files, p.isCutShort)
		if (p.Deletes != info.Deletes || !maps.Equal(p.Removed, info.Removed)) && len(p.Files) > 0 {
			notices.Print("lines have been deleted since this backup began, so every shard is read again")
			p.Files = p.Files[:0]
		}
		p.Deletes, p.DeletedBefore = info.Deletes, info.DeletedBefore
		p.note(info, notices)
		return p, nil
	}

	p.Manifest = Manifest{Version: formatVersion, Cluster: info.Cluster, Shards: info.Shards, Started: info.Now, Files: []ShardFile{}, dir: dir}
	p.Options = options
	p.Deletes, p.DeletedBefore = info.Deletes, info.DeletedBefore
	p.note(info, notices)
	if options.Since > 0 {
		p.Since = info.Now.Add(-options.Since)
	}
	return p, vfs.ReplaceJSON(filepath.Join(dir, progressFile), p)
}

// note takes what the cluster says of itself, as the backup begins, resumes or ends.
func (p *progress) note(info clusterInfo, notices *log.Logger) {
	inDoubt := slices.DeleteFunc(info.InDoubt, func(shard string) bool { return slices.Contains(p.InDoubt, shard) })
	if len(inDoubt) > 0 {
		notices.Printf("%s may lack saved lines, and so may this backup; `shardlight status` says why", diagnose.Subject("shard", inDoubt))
	}
	if info.Restoring && !p.Restoring {
		notices.Print("a restore is unfinished, so this backup may lack some of its lines")
	}
	p.InDoubt, p.Restoring = append(p.InDoubt, inDoubt...), p.Restoring || info.Restoring
	p.Revoked, p.Removed, p.KeptSettings = info.Revoked, info.Removed, info.KeptSettings
	if p.ClusterVersion == 0 && !info.TakesSettings {
		p.ClusterVersion = shardmap.VersionRestores // or an earlier one, which gives the same IDs
	}
}

// noteEnd takes what has happened in the cluster while the shards were read.
func (p *progress) noteEnd(ctx context.Context, c *shardCaller) error {
	return c.retry(ctx, func() error {
		var info clusterInfo
		if err := c.call(ctx, "info", struct{}{}, &info); err != nil {
			return err
		}
		p.note(info, c.notices)
		if len(p.Files) > 0 {
			return nil
		}
		return p.keepDeletions(ctx, c, info.Records) // A part with no shard must carry the same ones as the others.
	})
}

// noteHorizon is safe for concurrent use.
func (p *progress) noteHorizon(horizon int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.Horizon = max(p.Horizon, horizon)
}

// isEmpty overlooks what a crash during the first write of progressFile leaves.
func isEmpty(dir string) bool {
	entries, _ := os.ReadDir(dir) // locking the directory has shown any trouble
	return !slices.ContainsFunc(entries, func(e os.DirEntry) bool { return e.Name() != progressFile+vfs.TempSuffix })
}

func (p *progress) isCutShort(f ShardFile) bool {
	info, err := os.Stat(p.path(f.Shard))
	return err != nil || info.Size() != f.Bytes
}

// since returns the arrival from which a shard is read. Lines that were restored, or copied back, keep their
// old arrival, and are in no earlier backup. So a shard that has taken any since then is read whole.
func (p *progress) since(shard line.ShardID) int64 {
	if p.Since.IsZero() || p.refilled[shard] >= p.Since.UnixNano() {
		return 0
	}
	return p.Since.UnixNano()
}

// remaining lists the shards that are still to be read.
func (p *progress) remaining() (shards []line.ShardID) {
	for i := max(0, p.Options.Part-1); i < p.Shards; i += max(1, p.Options.Parts) {
		shard := line.ShardID(i)
		if !slices.ContainsFunc(p.Files, func(f ShardFile) bool { return f.Shard == shard }) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// record notes a shard whose file is durable. It is safe for concurrent use.
func (p *progress) record(f ShardFile) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.Files = append(p.Files, f)
	return vfs.ReplaceJSON(filepath.Join(p.dir, progressFile), p)
}

// finish turns the directory into a backup.
func (p *progress) finish() (*Manifest, error) {
	// A file system that several machines share may keep each one's locks to itself.
	if len(p.unlisted()) > 0 || slices.ContainsFunc(p.Files, p.isCutShort) {
		return nil, fmt.Errorf("another backup has been writing to %s, so it holds neither; each backup, and each part of one, needs its own directory", p.dir)
	}
	slices.SortFunc(p.Files, func(a, b ShardFile) int { return int(a.Shard) - int(b.Shard) })
	repeated, err := p.countRepeated()
	if err != nil {
		return nil, err
	}
	p.Repeated = repeated
	if p.ClusterVersion < shardmap.VersionReceipts {
		p.Version = formatWithoutReceipts
	}
	text, err := json.Marshal(&p.Manifest)
	if err != nil {
		return nil, err
	}
	p.Checksum = checksumOf(text)
	if err := vfs.ReplaceJSON(filepath.Join(p.dir, manifestFile), &p.Manifest); err != nil {
		return nil, err
	}
	return &p.Manifest, os.Remove(filepath.Join(p.dir, progressFile))
}
