package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/shardlight/shardlight/internal/line"
)

const (
	// manifestFile is written last, so a backup without one is unfinished.
	manifestFile  = "backup.json"
	formatVersion = 1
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

	dir string
}

// ShardFile describes one shard's file.
type ShardFile struct {
	Shard line.ShardID `json:"shard"`
	Lines int64        `json:"lines"`
	Bytes int64        `json:"bytes"`
}

// Totals adds up the files.
func (m *Manifest) Totals() (lines, bytes int64) {
	for _, f := range m.Files {
		lines, bytes = lines+f.Lines, bytes+f.Bytes
	}
	return lines, bytes
}

func (m *Manifest) path(shard line.ShardID) string {
	return filepath.Join(m.dir, fmt.Sprintf("shard-%04d.batches", shard))
}

// Open reads a backup's manifest.
func Open(dir string) (*Manifest, error) {
	data, err := os.ReadFile(filepath.Join(dir, manifestFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s, so it is not a finished backup", dir, manifestFile)
	} else if err != nil {
		return nil, err
	}
	m := &Manifest{dir: dir}
	if err := json.Unmarshal(data, m); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(dir, manifestFile), err)
	}
	if m.Version != formatVersion {
		return nil, fmt.Errorf("%s is a backup of format %d, and this release reads format %d", dir, m.Version, formatVersion)
	}
	return m, nil
}

// Verify reads every page, and checks it and the totals.
func (m *Manifest) Verify() error {
	for _, f := range m.Files {
		if err := m.eachPage(f, func([]byte) error { return nil }); err != nil {
			return err
		}
	}
	return nil
}

// eachPage passes on the checked pages of one file.
func (m *Manifest) eachPage(want ShardFile, use func(data []byte) error) error {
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
		if err := use(data); err != nil {
			return err
		}
	}
}
