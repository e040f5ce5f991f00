package ship

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"github.com/shardlight/shardlight/internal/ship/parse"
)

// state is what survives a restart. It changes only together with a request:
// the cursors always stand just past the lines of request Next-1.
// docs/formats/ship-state.md specifies the files.
type state struct {
	// Stream is this shipper's random name. With a request's number, it orders
	// and keys the request.
	Stream  string    `json:"stream"`
	Next    uint64    `json:"next"`
	Cursors []*cursor `json:"cursors"`
	Watches []watch   `json:"watches"`
}

// cursor is how far one file's content has been read. It follows the content,
// which outlives any name or inode: rotation renames, copies and compresses it.
type cursor struct {
	// Path is the name that the lines are shipped under.
	Path filename `json:"path"`
	// Family is the real path, without any rotation suffix.
	Family filename `json:"family"`
	identity
	// Offset counts bytes, after decompression and decoding.
	Offset int64 `json:"offset"`
	// Head and Tail recognise the content: its first bytes, and a hash of
	// those just before Offset.
	Head []byte `json:"head"`
	Tail uint64 `json:"tail,string"`
	parse.Carry
	// Finished is the size on disk of a compressed file that was read to its end.
	Finished int64 `json:"finished,omitempty"`
	// Replaced says that the inode was seen to hold something else.
	Replaced bool `json:"replaced,omitempty"`
	// Lost is when the content could last not be found.
	Lost time.Time `json:"lost,omitzero"`
}

type identity struct {
	Device uint64 `json:"device,string"`
	Inode  uint64 `json:"inode,string"`
}

// watch records since when a log has been shipped. Its rotated files from
// before then were not asked for, and those from after must not be skipped.
type watch struct {
	Path   filename  `json:"path"`
	Family filename  `json:"family"`
	Since  time.Time `json:"since"`
}

// filename is a path, which unlike a JSON string may hold any bytes.
type filename string

func (n filename) MarshalText() ([]byte, error) {
	return []byte((&url.URL{Path: string(n)}).EscapedPath()), nil
}

func (n *filename) UnmarshalText(text []byte) error {
	path, err := url.PathUnescape(string(text))
	*n = filename(path)
	return err
}

const stateFile = "state"

func headerFor(body []byte) []byte {
	return fmt.Appendf(nil, "shardlight ship state 1 crc32c %08x\n", crc32.Checksum(body, castagnoli))
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func loadState(dir string) (s *state, existed bool, err error) {
	path := filepath.Join(dir, stateFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return &state{Stream: rand.Text()}, false, nil
	} else if err != nil {
		return nil, false, err
	}
	if s, err = decodeState(data); err != nil {
		return nil, true, fmt.Errorf("%s %w. To start afresh, which sends every file again, delete %s", path, err, dir)
	}
	return s, true, nil
}

func decodeState(data []byte) (*state, error) {
	header, body, _ := bytes.Cut(data, []byte("\n"))
	if string(header)+"\n" != string(headerFor(body)) {
		return nil, errors.New("is damaged, or was written by a later release")
	}
	s := new(state)
	if err := json.Unmarshal(body, s); err != nil {
		return nil, fmt.Errorf("is damaged: %w", err)
	}
	for _, c := range s.Cursors {
		if c == nil || int64(len(c.Head)) != min(c.Offset, headBytes) {
			return nil, errors.New("is damaged: a cursor is impossible")
		}
	}
	return s, nil
}

func (s *state) save(dir string) error {
	body, err := json.Marshal(s)
	if err != nil {
		return err
	}
	path := filepath.Join(dir, stateFile)
	if err := writeSynced(path+".new", headerFor(body), body); err != nil {
		return err
	}
	if err := os.Rename(path+".new", path); err != nil {
		return err
	}
	return syncDir(dir)
}

func writeSynced(path string, header, body []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err = f.Write(header); err == nil {
		_, err = f.Write(body)
	}
	return errors.Join(err, f.Sync(), f.Close())
}

func syncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
