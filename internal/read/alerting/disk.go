package alerting

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/alert"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

const (
	storedVersion = 1
	// saveInterval bounds the runs that are made again after a restart. A notice has the states saved at once.
	saveInterval = 5 * time.Second
	// diskPatience is how long a notice waits for a disk that is slow, full or hung.
	diskPatience = 2 * time.Second
)

// stored is a gateway's file of states, as docs/formats/map.md specifies it.
type stored struct {
	Version int                    `json:"version"`
	Rules   map[string]storedEntry `json:"rules"`
}

type storedEntry struct {
	State      alert.State `json:"state"`
	Generation uint64      `json:"generation"`
	// Sending are the notices that the gateway may have sent, and has yet to see acknowledged.
	Sending [alert.Receivers][]alert.Alert `json:"sending,omitzero"`
}

// load takes the states that the gateway had before it restarted.
func (s *Service) load() error {
	data, err := vfs.ReadFile(s.config.FS, s.config.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	text, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return err
	}
	data, err = io.ReadAll(text)
	var file stored
	if err := errors.Join(err, json.Unmarshal(data, &file)); err != nil {
		return err
	}
	if file.Version != storedVersion {
		return fmt.Errorf("version %d is unknown", file.Version)
	}
	for key, old := range file.Rules {
		// It may be some seconds old, so it counts as older than a copy that another gateway has in memory.
		e := s.addEntry(key)
		e.state, e.base, e.generation = old.State, xxh3.Hash(encode(old.State)), max(old.Generation, 2)-1
		for to := range e.queues {
			e.queues[to].suspects = old.Sending[to]
		}
	}
	return nil
}

// keepOnDisk saves the states until ctx ends, and then once more.
func (s *Service) keepOnDisk(ctx context.Context) {
	var written []byte
	packer := gzip.NewWriter(nil)
	for last, failing := false, false; !last; {
		awaitTurn(ctx, saveInterval, s.saveSoon)
		last = ctx.Err() != nil
		file, number := s.snapshot()
		var err error
		data := encode(file)
		if !bytes.Equal(data, written) {
			err = s.save(data, packer)
		}
		if err == nil {
			written = data
			s.update(func() { s.saved = number })
		} else if !failing {
			s.config.Log.Error("cannot save the states of alert rules, which would be lost if control and every gateway restarted", "error", err)
		}
		failing = err != nil
	}
}

func (s *Service) snapshot() (_ stored, number int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	file := stored{Version: storedVersion, Rules: map[string]storedEntry{}}
	for key, e := range s.entries {
		kept, needed := storedEntry{State: e.state, Generation: e.generation}, !e.state.Removed || len(e.state.Alerts) > 0
		kept.State.Alerts = slices.Clone(e.state.Alerts)
		for to, q := range e.queues {
			if sending := slices.Concat(q.suspects, q.sent, q.owed); len(sending) > 0 {
				kept.Sending[to], needed = sending, true
			}
		}
		if needed {
			file.Rules[key] = kept
		}
	}
	s.snapshots++
	return file, s.snapshots
}

func (s *Service) save(data []byte, w *gzip.Writer) error {
	var packed bytes.Buffer
	w.Reset(&packed)
	_, err := w.Write(data)
	if err := errors.Join(err, w.Close()); err != nil {
		return err
	}
	return vfs.ReplaceFile(s.config.FS, s.config.Path, packed.Bytes())
}
