package identity

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

const (
	// labelledFile, in a node's directory, says that all of the node's own folders
	// have labels. A folder without one has then come from somewhere else.
	labelledFile = "labelled"
	// misplacedMark is part of the name of a folder that has been set aside.
	misplacedMark = ".misplaced-"
)

// Folders is a node's replica folders, each named by its shard's number.
type Folders struct {
	FS   vfs.FS
	Dir  string // the node's directory
	Root string // the directory that holds the folders
	// Record returns the replica's record in a folder, or nil, and changes nothing there.
	Record func(dir string) []byte
	// PeerLineage, if set, returns another node's Lineage, or nil if it does not answer.
	PeerLineage func(shardmap.NodeID) *msg.Lineage
	Log         *slog.Logger
}

// RequireLabels records that no folder without a label is the node's own.
func (f Folders) RequireLabels() error {
	return vfs.ReplaceFile(f.FS, filepath.Join(f.Dir, labelledFile), nil)
}

// Sort leaves under each shard's number only the node's own replica of that shard.
// It moves one of the node's own folders to its right name, and renames any other
// out of the way. It deletes nothing. Call it once, before any folder is opened.
func (f Folders) Sort(ctx context.Context, m *shardmap.Map, self shardmap.NodeID) error {
	names, err := f.FS.List(f.Root)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	_, err = vfs.ReadFile(f.FS, filepath.Join(f.Dir, labelledFile))
	s := sorter{Folders: f, layout: m, self: self, names: names, required: err == nil}
	for _, name := range names {
		if err := s.examine(ctx, name); err != nil {
			return fmt.Errorf("checking whose replica %s is: %w", filepath.Join(f.Root, name), err)
		}
	}
	for _, folder := range s.misplaced {
		home := fmt.Sprint(folder.shard)
		if slices.Contains(s.names, home) {
			continue
		}
		if err := s.rename(folder.name, home); err != nil {
			return err
		}
		f.Log.Warn("moved a replica's folder back to its own shard", "from", folder.name, "shard", folder.shard)
	}
	if !s.required && !s.unlabelled {
		_ = f.RequireLabels() // on a full disk, the next start tries again
	}
	return nil
}

// sorter is one call of Sort or Admit.
type sorter struct {
	Folders
	layout     *shardmap.Map
	self       shardmap.NodeID
	names      []string // in Root, as they are now
	required   bool     // labelledFile exists
	unlabelled bool     // a folder that stays has not been given its label
	misplaced  []misplacedFolder
}

// misplacedFolder is one of the node's own folders that has been set aside.
type misplacedFolder struct {
	name  string
	shard line.ShardID
}

func (s *sorter) examine(ctx context.Context, name string) error {
	dir := filepath.Join(s.Root, name)
	number, _, aside := strings.Cut(name, misplacedMark)
	shard, err := strconv.ParseUint(number, 10, 32)
	if err != nil {
		return nil // not a replica's folder
	}
	wanted := Replica{s.layout.Cluster, line.ShardID(shard), s.self}
	found, err := readLabel(s.FS, dir)
	missing := errors.Is(err, fs.ErrNotExist)
	var why string // the folder is not wanted
	switch {
	case err == nil:
		why = "it is " + found.String()
	case aside:
		return nil
	case missing || errors.Is(err, errDamagedLabel):
		used, err := hasData(s.FS, dir)
		if !used {
			return err
		}
		var waits bool
		found, waits, why = s.identify(dir, wanted, missing)
		if ctx.Err() != nil {
			return ctx.Err() // the peers were not heard out
		}
		if missing && waits || found.Cluster != "" && found.writeLabel(s.FS, dir) != nil {
			s.unlabelled = true
		}
	default:
		return err
	}
	if found == wanted && !aside {
		return nil
	}
	if !aside {
		name, err = s.setAside(name, why)
		if err != nil {
			return err
		}
	}
	if found.Cluster == wanted.Cluster && found.Node == s.self {
		s.misplaced = append(s.misplaced, misplacedFolder{name, found.Shard})
	}
	return nil
}

// identify returns the label for a folder that has no usable one, if its record allows
// that it is the node's own. Otherwise it returns the zero Replica. waits says that its fellows may yet disown it.
func (s *sorter) identify(dir string, wanted Replica, missing bool) (found Replica, waits bool, why string) {
	if missing && s.required {
		return Replica{}, false, fmt.Sprintf("it has no label, and is new to this node. If it is the node's own, stop the node, move it back, and delete %s",
			filepath.Join(s.Dir, labelledFile))
	}
	if !missing && namesAnotherCluster(s.FS, dir, wanted.Cluster) {
		return Replica{}, false, "its label is damaged, and what is left of it names another cluster"
	}
	found = wanted
	if r, ok := s.readRecord(dir); ok {
		if !r.fits(s.layout, s.self) {
			return Replica{}, false, "its record describes another node's replica, or another cluster's"
		}
		err := s.askFellows(&r)
		if errors.Is(err, errDisowned) {
			return Replica{}, false, err.Error()
		}
		found.Shard, waits = r.config.ID, err != nil
	}
	return found, waits, fmt.Sprintf("its record is of shard %d", found.Shard)
}

func (s *sorter) setAside(name, why string) (string, error) {
	for i := 1; ; i++ {
		free := name + misplacedMark + strconv.Itoa(i)
		if !slices.Contains(s.names, free) {
			s.Log.Error("a folder does not hold this node's replica of its shard, and has been set aside", "shard", name, "folder", free, "why", why)
			return free, s.rename(name, free)
		}
	}
}

func (s *sorter) rename(from, to string) error {
	if err := s.FS.Rename(filepath.Join(s.Root, from), filepath.Join(s.Root, to)); err != nil {
		return err
	}
	s.names = slices.Clone(s.names) // Sort is ranging over the first list
	s.names[slices.Index(s.names, from)] = to
	return s.FS.SyncDir(s.Root)
}
