package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// Replica says whose lines a replica's folder holds. It is stored there as the
// folder's label, in the form of a member's record:
//
//	shardlight 1 replica 5f0c2b7e9a41d3c8 12 8 31a7c0de
//
// The fields are the format's version, the word replica, cluster, shard and node ID.
type Replica struct {
	Cluster string
	Shard   line.ShardID
	Node    shardmap.NodeID
}

const (
	labelVersion = 1
	labelStart   = "shardlight %d replica "
	labelFormat  = labelStart + "%s %d %d"
)

var errDamagedLabel = errors.New("the label is damaged")

func (r Replica) String() string {
	return fmt.Sprintf("node %d's replica of shard %d in cluster %s", r.Node, r.Shard, r.Cluster)
}

func readLabel(files vfs.FS, dir string) (Replica, error) {
	data, err := vfs.ReadFile(files, filepath.Join(dir, File))
	if err != nil {
		return Replica{}, err
	}
	body, intact := unseal(data)
	if !intact {
		return Replica{}, errDamagedLabel
	}
	var r Replica
	var version int
	_, err = fmt.Sscanf(body, labelFormat, &version, &r.Cluster, &r.Shard, &r.Node)
	if err != nil || version != labelVersion {
		return Replica{}, fmt.Errorf("%s is not a replica's label that this release can read", filepath.Join(dir, File))
	}
	return r, nil
}

// namesAnotherCluster reports whether a damaged label is still legible, and has
// more wrong in its cluster's ID than a flipped bit or two would explain.
func namesAnotherCluster(files vfs.FS, dir, cluster string) bool {
	const slightDamage = 2                                   // bytes
	data, _ := vfs.ReadFile(files, filepath.Join(dir, File)) // with no bytes, it is not legible
	start := fmt.Sprintf(labelStart, labelVersion)
	if differingBytes(data, start) > slightDamage || len(data) < len(start)+len(cluster) {
		return false
	}
	return differingBytes(data[len(start):], cluster) > slightDamage
}

// differingBytes counts the bytes of want that data does not start with.
func differingBytes(data []byte, want string) (count int) {
	for i := range len(want) {
		if i >= len(data) || data[i] != want[i] {
			count++
		}
	}
	return count
}

func (r Replica) writeLabel(files vfs.FS, dir string) error {
	body := fmt.Sprintf(labelFormat, labelVersion, r.Cluster, r.Shard, r.Node)
	return vfs.ReplaceFile(files, filepath.Join(dir, File), []byte(seal(body)))
}

// Claim must succeed before a store is opened in dir. It labels a new folder,
// and refuses one that has another label. Folders.Sort must have run first.
func (r Replica) Claim(files vfs.FS, dir string) error {
	found, err := readLabel(files, dir)
	switch {
	case err == nil && found != r:
		return fmt.Errorf("%s holds %v, not %v; restart the node to have it set aside", dir, found, r)
	case err == nil:
		return nil
	case !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errDamagedLabel):
		return err
	}
	if err := files.MkdirAll(dir); err != nil {
		return err
	}
	used, err := hasData(files, dir)
	if err != nil {
		return err
	}
	err = r.writeLabel(files, dir)
	if used {
		return nil // Sort has accepted the folder, and a full disk must not keep it from searches
	}
	return err
}

// hasData reports whether dir holds more than a label.
func hasData(files vfs.FS, dir string) (bool, error) {
	names, err := files.List(dir)
	for _, name := range names {
		if name != File && name != File+vfs.TempSuffix {
			return true, nil
		}
	}
	return false, err
}
