// Package residue looks for a text in a member's files, both as they are and decoded.
// Tests use it to show that deleted lines have left a disk.
package residue

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store/wal"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// Find returns those of the paths whose files hold a text. A file that has gone meanwhile holds none.
func Find(files vfs.FS, paths []string, text string) (found []string, err error) {
	for _, path := range paths {
		data, err := vfs.ReadFile(files, path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return nil, err
		}
		batches, err := Batches(path, data)
		if err != nil {
			return nil, fmt.Errorf("decode %s: %w", path, err)
		}
		if bytes.Contains(data, []byte(text)) || Holds(batches, text) {
			found = append(found, path)
		}
	}
	return found, nil
}

// Batches returns every batch in a segment, in a backup's shard, or in any record of a log, sealed or not. Other files have none.
func Batches(path string, data []byte) ([]*line.Batch, error) {
	switch name := strings.TrimSuffix(filepath.Base(path), ".damaged"); {
	case name == "log":
		return logBatches(data)
	case strings.HasSuffix(name, ".batches"):
		return backupBatches(data)
	case strings.HasSuffix(name, ".seg"):
		s, err := segment.Open(bytes.NewReader(data), int64(len(data)))
		if err != nil {
			return nil, err
		}
		return segmentBatches(s)
	}
	return nil, nil
}

func segmentBatches(s segment.Segment) (batches []*line.Batch, err error) {
	entries, err := s.Entries(nil, s.Info().First, s.Info().Batches()) // Its positions may have gaps.
	if err != nil {
		return nil, err
	}
	var positions []line.Pos
	for _, e := range entries {
		positions = append(positions, e.Pos)
	}
	for len(batches) < len(positions) {
		more, err := s.Batches(positions[len(batches):])
		if err != nil {
			return nil, err
		}
		batches = append(batches, more...)
	}
	return batches, nil
}

// batchField is the field of a message that has its batches, by its number in docs/formats.
type batchField struct {
	number  pb.Number
	batches []*line.Batch
}

func (f *batchField) Walk(c *pb.Codec) { pb.Batches(c, f.number, &f.batches) }

func batchesIn(bodies [][]byte, number pb.Number) (batches []*line.Batch, err error) {
	for _, body := range bodies {
		field := batchField{number: number}
		err = errors.Join(err, pb.Decode(body, &field))
		batches = append(batches, field.batches...)
	}
	return batches, err
}

func logBatches(data []byte) ([]*line.Batch, error) {
	bodies, err := wal.Decode(data)
	if err != nil {
		return nil, err
	}
	return batchesIn(bodies, 7)
}

func backupBatches(data []byte) ([]*line.Batch, error) {
	const headerBytes = 8
	var bodies [][]byte
	for len(data) >= headerBytes {
		end := min(len(data), headerBytes+int(binary.LittleEndian.Uint32(data)))
		bodies, data = append(bodies, data[headerBytes:end]), data[end:]
	}
	return batchesIn(bodies, 2)
}

// Holds reports whether a message, or a field's name or value, has a text. A payload that cannot be read might.
func Holds(batches []*line.Batch, text string) bool {
	inField := func(f line.Field) bool { return strings.Contains(f.Name, text) || strings.Contains(f.Value, text) }
	inRecord := func(r line.Record) bool {
		return strings.Contains(r.Message, text) || slices.ContainsFunc(r.Fields, inField)
	}
	return slices.ContainsFunc(batches, func(b *line.Batch) bool {
		records, err := segment.DecodeBatch(b.Payload)
		return err != nil || slices.ContainsFunc(records, inRecord)
	})
}

// Under is Find, for every file under a real directory.
func Under(dir, text string) (found []string, err error) {
	var paths []string
	err = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return Find(vfs.OS, paths, text)
}
