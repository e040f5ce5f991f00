package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
)

const (
	// manifestFile is written last, so a backup without one is unfinished.
	manifestFile = "backup.json"
	// Format 3 may have receipts. A cluster that saves none gets format 2, which its own release can restore.
	formatVersion, formatWithoutReceipts = 3, 2
	// maxShards is far more than any cluster has.
	maxShards = 1 << 16
)

// Manifest describes a backup.
type Manifest struct {
	Version int    `json:"version"`
	Cluster string `json:"cluster"`
	Shards  int    `json:"shards"` // of the cluster
	// The backup has every line that arrived from Since on and was saved before Started.
	Since   time.Time   `json:"since,omitzero"`
	Started time.Time   `json:"started"`
	Revoked []string    `json:"revoked,omitempty"`
	Files   []ShardFile `json:"files"`
	// Datasets names those that have lines in the files, but for the default one.
	Datasets []string `json:"datasets,omitempty"`
	// Deletions names the records in the folder deletes.Dir.
	Deletions []deletion.ID `json:"deletions,omitempty"`
	// DeletedBefore is as in shardmap.Map. It is for older backups that are restored with this one.
	DeletedBefore int64 `json:"deleted_before,omitempty"`
	// Horizon is the map's, as the last page was read. Lines that arrived before it may have expired.
	Horizon int64 `json:"horizon,omitempty"`
	// Repeated is how many of the files' lines are further copies, of batches that were diverted.
	Repeated int64 `json:"repeated_lines,omitempty"`
	// Removed are the datasets that the cluster had removed when the backup ended.
	Removed Removals `json:"removed,omitempty"`
	// InDoubt names the shards with a loss that nobody had acknowledged, and Restoring says that a restore was unfinished.
	InDoubt   []string `json:"in_doubt,omitempty"`
	Restoring bool     `json:"restoring,omitempty"`
	KeptSettings
	// Checksum covers the other keys.
	Checksum string `json:"checksum,omitempty"`

	dir string
	// past is nil until pastRemovals has read it.
	past map[string]int64
}

// ShardFile describes one shard's file.
type ShardFile struct {
	Shard line.ShardID `json:"shard"`
	Lines int64        `json:"lines"`
	Bytes int64        `json:"bytes"`
}

// Totals adds up the files, and counts each line once.
func (m *Manifest) Totals() (lines, bytes int64) {
	for _, f := range m.Files {
		lines, bytes = lines+f.Lines, bytes+f.Bytes
	}
	return lines - m.Repeated, bytes
}

func (m *Manifest) path(shard line.ShardID) string {
	return filepath.Join(m.dir, fmt.Sprintf("shard-%04d.batches", shard))
}

// unlisted returns the shards that have a file in the backup's directory, and none in its manifest.
func (m *Manifest) unlisted() (shards []string) {
	listed := map[line.ShardID]bool{}
	for _, f := range m.Files {
		listed[f.Shard] = true
	}
	for shard := range line.ShardID(m.Shards) {
		if _, err := os.Stat(m.path(shard)); err == nil && !listed[shard] {
			shards = append(shards, fmt.Sprint(shard))
		}
	}
	return shards
}

// Open reads a backup's manifest.
func Open(dir string) (*Manifest, error) {
	if err := checkIsPath(dir); err != nil {
		return nil, err
	}
	m := &Manifest{dir: dir}
	var text json.RawMessage
	err := readJSON(filepath.Join(dir, manifestFile), m, &text)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s, so it is not a finished backup", dir, manifestFile)
	} else if err != nil {
		return nil, err
	}
	if m.Version < 1 || m.Version > formatVersion {
		return nil, fmt.Errorf("%s is a backup of format %d, and this release reads up to format %d", dir, m.Version, formatVersion)
	}
	if err := m.checkText(text); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", filepath.Join(dir, manifestFile), err)
	}
	if m.Shards < 1 || m.Shards > maxShards {
		return nil, fmt.Errorf("%s is damaged: it gives %d shards", filepath.Join(dir, manifestFile), m.Shards)
	}
	return m, nil
}

// remoteLocation matches how other tools name a place that is not on this machine:
// s3://bucket/x, user@host:x, remote:x, 10.0.0.5:x or [fd00::5]:x. It is local if the colon is in a time of day, as in logs-10:00.
var (
	remoteLocation = regexp.MustCompile(`^([A-Za-z][A-Za-z0-9+.-]*:/|[^/:]+@[^/:]+:|[A-Za-z][\w.-]*:|\d{1,3}(\.\d{1,3}){3}:|\[[^/\]]+\]:)`)
	namesATime     = regexp.MustCompile(`^[A-Za-z][\w.-]*\d:\d\d(\D|$)`)
)

// checkIsPath refuses such a name, which would otherwise pass for a relative path.
func checkIsPath(dir string) error {
	if dir == "" {
		return errors.New("the backup's directory has no name")
	}
	if remoteLocation.MatchString(dir) && !namesATime.MatchString(dir) {
		return fmt.Errorf("%s looks like a URL or a remote place, and a backup is a local directory; "+
			"mount the storage, or copy the directory with another tool (for a directory of that name, write ./%[1]s)", dir)
	}
	return nil
}

func readJSON(path string, into ...any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for _, each := range into {
		if err := json.Unmarshal(data, each); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

// Verify reads every page, and checks it and the totals.
func (m *Manifest) Verify() error {
	if err := m.readThrough(context.Background(), func(*line.Batch) {}); err != nil {
		return err
	}
	return m.eachDeletion(func(*deletion.Record) error { return nil })
}

// readThrough visits every batch, and checks each page and the totals.
func (m *Manifest) readThrough(ctx context.Context, visit func(*line.Batch)) error {
	for _, f := range m.Files {
		err := m.eachPage(f, func(p *page, _ []byte) error {
			for _, b := range p.batches {
				visit(b)
			}
			return ctx.Err()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// eachPage passes on the checked pages of one file.
func (m *Manifest) eachPage(want ShardFile, use func(p *page, data []byte) error) error {
	file, err := os.Open(m.path(want.Shard))
	if err != nil {
		return err
	}
	defer file.Close()
	for got := (ShardFile{Shard: want.Shard}); ; {
		data, err := readPage(file)
		if errors.Is(err, io.EOF) {
			if got != want {
				return fmt.Errorf("%s has %d lines in %d bytes, and should have %d in %d", file.Name(), got.Lines, got.Bytes, want.Lines, want.Bytes)
			}
			return nil
		}
		var p *page
		if err == nil {
			p, err = decodePage(data)
		}
		if err == nil && p.shard != want.Shard {
			err = fmt.Errorf("a page belongs to shard %d", p.shard)
		}
		if err != nil {
			return fmt.Errorf("%s, at byte %d: %w", file.Name(), got.Bytes, err)
		}
		got.Lines, got.Bytes = got.Lines+p.lines(), got.Bytes+int64(len(data))
		if err := use(p, data); err != nil {
			return err
		}
	}
}
