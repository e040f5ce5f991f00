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
	"regexp"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/storage/vfs"
	"github.com/shardlight/shardlight/internal/write/ship/parse"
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
	// Spools says how far each has been read, by its name.
	Spools map[string]spooled `json:"spools,omitempty"`
	// Destinations are those of the requests, oldest first.
	Destinations []requestRange `json:"destinations,omitempty"`
	// upgraded is when the state was saved, if that was in version 1.
	upgraded time.Time
}

// cursor is a file that ship has seen, and how far its content has been read,
// which may be not at all. It follows the content, which outlives any name or
// inode: rotation renames, copies and compresses it.
type cursor struct {
	// Path is the name that the lines are shipped under.
	Path filename `json:"path"`
	// Log is the real path under which the text was written, and Family is its familyOf.
	Log    filename `json:"log"`
	Family filename `json:"family"`
	fileID
	// At is the real path at which the file was last seen.
	At filename `json:"at,omitempty"`
	// Directories has the directoryKey of each directory on that path, from the top.
	Directories []uint64 `json:"directories,omitempty"`
	// Sought says that the last of them was searched for in vain.
	Sought bool `json:"sought,omitempty"`
	// Modified is the file's time of modification when last seen, in Unix nanoseconds.
	Modified int64 `json:"modified,omitempty"`
	// Seen is when the cursor was made, in Unix nanoseconds.
	Seen int64 `json:"seen,omitempty"`
	// Began is a time before which none of the text was written, in Unix nanoseconds, or 0 if none is known.
	Began int64 `json:"began,omitempty"`
	// Outlived is the latest madeOf a generation that was seen beside the file while that was empty.
	Outlived int64 `json:"outlived,omitempty"`
	// Rotated says that the file was no longer under the name that a program
	// writes to, and Packed that it was compressed.
	Rotated bool `json:"rotated,omitempty"`
	Packed  bool `json:"packed,omitempty"`
	// Copies are files that were found to repeat the content.
	Copies []copied `json:"copies,omitempty"`
	// Offset counts the bytes that unpack gives.
	Offset int64 `json:"offset"`
	// Head is the first bytes that were seen, read or not.
	Head []byte `json:"head"`
	// Checkpoints show that a text is the one that was read. The last is at Offset.
	Checkpoints checkpoints `json:"marks,omitempty"`
	// Tail stands in for them in a cursor from version 1. It is a hash of the bytes just before Offset.
	Tail uint64 `json:"tail,string,omitempty"`
	// Checked is the file's time of change when it was last found to fit the checkpoints.
	Checked int64 `json:"proven,omitempty"`
	// Unended says that the last line was sent although it had no newline.
	Unended bool `json:"unended,omitempty"`
	// Cuts are text that has been passed and not sent: the start of a container's line from the end of the generation before,
	// or its records that were put in another order. They are read as if they stood at Offset.
	Cuts []byte `json:"cuts,omitempty"`
	// InTar says that the text is a tar archive's, and Tar that the log itself is one.
	InTar bool `json:"in_tar,omitempty"`
	Tar   bool `json:"tar,omitempty"`
	// Skips and Members are the parts of a tar archive's text that lie ahead, and that a release up to 0.3.3 had marked as not to be sent.
	Skips   [][2]int64   `json:"skips,omitempty"`
	Members []sentMember `json:"members,omitempty"`
	// Archive is a tar archive in which the file's text was found.
	Archive filename `json:"archive,omitempty"`
	// Steady is a time since which the file is known to have been neither rotated nor emptied, in Unix nanoseconds.
	Steady int64 `json:"steady,omitempty"`
	parse.Carry
	// End is where the text ended when it was last read to its end, and Paused the file's time of modification then.
	End    int64 `json:"end,omitempty"`
	Paused int64 `json:"paused,omitempty"`
	// Finished is the size on disk of a compressed file that was read to its end.
	Finished int64 `json:"finished,omitempty"`
	// Pending says that the file had unread text when last seen, or was a log that had not come to rest.
	Pending bool `json:"pending,omitempty"`
	// Replaced says that the inode was seen to hold something else.
	Replaced bool `json:"replaced,omitempty"`
	// Deleted says that the file was seen to lose its last name.
	Deleted bool `json:"deleted,omitempty"`
	// Ended is when a search for a copy failed, although the file was known to be gone.
	Ended int64 `json:"ended,omitempty"`
	// Lost is when the content could last not be found.
	Lost time.Time `json:"lost,omitzero"`
	// heirBorn is the birth of a compressed file that waits for the cursor. No later plain file may take it first.
	heirBorn int64
}

type identity struct {
	Device uint64 `json:"device,string"`
	Inode  uint64 `json:"inode,string"`
}

// fileID tells a file from a later one that has its inode.
type fileID struct {
	identity
	// Born is when the file was made, in Unix nanoseconds, or 0 if that is not known.
	Born int64 `json:"born,omitempty"`
}

// copied is a file that was found to hold the first Length bytes of a cursor's text.
type copied struct {
	fileID
	Length int64  `json:"length"`
	Sum    uint64 `json:"sum,string"`
}

// watch records since when a log has been shipped. Its rotated files from
// before then were not asked for, and those from after must not be skipped.
type watch struct {
	// Path is the name that was asked for, and Log the real path that it last
	// led to. A glob has no Log, and nor has a file that is still awaited.
	Path  filename  `json:"path"`
	Log   filename  `json:"log,omitempty"`
	Since time.Time `json:"since"`
	// Shapes are the shapeOf the names, other than the usual ones, that the log was rotated to.
	Shapes []filename `json:"shapes,omitempty"`
	// Targets are the shapes of the paths that Path, a link, has moved between.
	Targets []targets `json:"targets,omitempty"`
	// OldDirs are the other directories that the log has been rotated into.
	OldDirs []filename `json:"old_dirs,omitempty"`
	// Strangers are files that have a generation's name, and were found to be none.
	Strangers []stranger `json:"strangers,omitempty"`
	unfinishedLine
	// If Log is a compressed name, Modified is its time of modification when first
	// seen, in Unix nanoseconds, and Written says that it has changed or been rotated since.
	Modified int64 `json:"modified,omitempty"`
	Written  bool  `json:"written,omitempty"`
}

// targets are the paths under a directory that differ only in their numbers.
type targets struct {
	Under filename `json:"under"`
	Shape filename `json:"shape"` // of the rest of the path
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

var stateName = regexp.MustCompile(`^(/cluster-[^/]+)?(/pipe-\d+)?/(lock|state(\.new)?|\d{16}\.request[^/]*|spool-\d+-\d+/(text/)?[^/]+)$`)

// isStateFile reports whether a path is that of one of ship's own files, in or below a state directory.
func isStateFile(path, dir string) bool {
	rest, ok := strings.CutPrefix(path, dir)
	return ok && stateName.MatchString(rest)
}

// headerFor returns the first line of a file. The kind includes the format's version.
func headerFor(kind string, body []byte) []byte {
	return fmt.Appendf(nil, "shardlight ship %s crc32c %08x\n", kind, crc32.Checksum(body, castagnoli))
}

func unseal(kind string, data []byte) (body []byte, ok bool) {
	header, body, _ := bytes.Cut(data, []byte("\n"))
	return body, string(header)+"\n" == string(headerFor(kind, body))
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
	info, err := os.Stat(path)
	if err != nil {
		return nil, true, err
	}
	s, err = decodeState(data, info.ModTime())
	if err != nil {
		return nil, true, fmt.Errorf("%s %w. To start afresh, which sends every file again, delete %s", path, err, dir)
	}
	return s, true, nil
}

func decodeState(data []byte, saved time.Time) (*state, error) {
	body, current := unseal("state 3", data)
	ok := current
	if !ok {
		body, ok = unseal("state 1", data)
	}
	if !ok {
		return nil, errors.New("is damaged, or was written by a later release")
	}
	s := new(state)
	if err := json.Unmarshal(body, s); err != nil {
		return nil, fmt.Errorf("is damaged: %w", err)
	}
	for _, c := range s.Cursors {
		if c == nil || c.Offset < 0 || len(c.Head) > headBytes || c.Offset > 0 && len(c.Head) == 0 || c.Tail == 0 && c.Checkpoints.last().offset != c.Offset {
			return nil, errors.New("is damaged: a cursor is impossible")
		}
	}
	if !current {
		if err := s.upgrade(body, saved); err != nil {
			return nil, fmt.Errorf("is damaged: %w", err)
		}
	}
	return s, nil
}

func (s *state) save(dir string) error {
	return saveSealed(filepath.Join(dir, stateFile), "state 3", s)
}

// saveSealed replaces a file with a header and a value's JSON, atomically and durably.
func saveSealed(path, kind string, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if err := writeSynced(path+".new", headerFor(kind, body), body); err != nil {
		return err
	}
	if err := os.Rename(path+".new", path); err != nil {
		return err
	}
	return vfs.OS.SyncDir(filepath.Dir(path))
}

func writeSynced(path string, header, body []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(header)
	if err == nil {
		_, err = f.Write(body)
	}
	return errors.Join(err, f.Sync(), f.Close())
}
