package store

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// A log of format version 1 keeps a repeated line once, so a megabyte of it can stand for
// gigabytes of tables. Tables beyond maxTables are therefore sealed while the log is being read.
// Their segments are listed by the first commit, and a crash before that leaves the log as it was.

// maxReplayedTables may stay in memory if the disk takes no segment. An earlier release's log can hold about so many.
const maxReplayedTables = 32

// replay adds the log's unsealed batches to the memory tables.
func (s *Store) replay(batches []*line.Batch) error {
	var began bool
	var sealErr error
	for i, b := range batches {
		b.Payload = bytes.Clone(b.Payload) // so as not to keep the whole file
		if err := s.add(b); err != nil {
			return err
		}
		if len(s.view.frozen) <= maxTables {
			continue
		}
		if !began {
			if err := checkPayloads(batches[i+1:]); err != nil && !isDamage(err) {
				return err
			}
			began, sealErr = true, s.syncOldLog()
		}
		if sealErr == nil {
			sealErr = s.sealTable(s.view.frozen[0], true)
		}
		if len(s.view.frozen) > maxReplayedTables {
			// The cause is not wrapped, since it is no damage to the log.
			return fmt.Errorf("the log is too large for memory, and cannot be sealed: %s", sealErr.Error())
		}
	}
	return nil
}

func checkPayloads(batches []*line.Batch) error {
	for _, b := range batches {
		if _, err := segment.DecodeBatch(b.Payload); err != nil {
			return err
		}
	}
	return nil
}

// syncOldLog makes what was read durable, since a salvage relies on segments holding only such positions.
func (s *Store) syncOldLog() error {
	f, err := s.shared.fs.Edit(s.path(logName))
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
