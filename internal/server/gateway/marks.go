package gateway

import (
	"errors"
	"path/filepath"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/identity"
	"github.com/shardlight/shardlight/internal/cluster/member"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// marksFile is the name of the replica.MarksFile in a gateway's directory.
const marksFile = "marks"

// keepMarks loads the gateway's evidence against rollbacks, and keeps it on disk until stop is called.
// No write or search waits for that disk, and stop gives it up after stopGrace.
func keepMarks(env *member.Env, maps shardmap.Source) (_ *replica.SavedMarks, stop func(), _ error) {
	id, err := identity.Load(env.Dir, string(member.Gateway))
	if err != nil {
		return nil, nil, err
	}
	file := replica.MarksFile{FS: vfs.OS, Path: filepath.Join(env.Dir, marksFile), Marks: new(replica.SavedMarks)}
	if err := file.Load(id.Cluster); errors.Is(err, replica.ErrDamagedMarks) {
		env.Log.Warn("until its next writes, this gateway cannot tell whether nodes have gone back to old disks", "error", err)
	} else if err != nil {
		return nil, nil, err
	}

	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		ticker := time.NewTicker(replica.MarksInterval)
		defer ticker.Stop()
		for last, failing := false, false; !last; {
			select {
			case <-ticker.C:
			case <-stopping:
				last = true
			}
			m := maps.Current()
			if m == nil {
				continue
			}
			err := file.Save(m.Cluster)
			if err != nil && !failing {
				env.Log.Error("cannot save the latest confirmations, which would show that nodes had gone back to old disks", "error", err)
			}
			failing = err != nil
		}
	}()
	return file.Marks, func() {
		close(stopping)
		select {
		case <-stopped:
		case <-time.After(stopGrace):
		}
	}, nil
}
