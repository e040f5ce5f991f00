package sim

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// marksInterval makes a simulated gateway one whose disk is too slow to wait for, and whose marks are therefore stored late.
const marksInterval = 500 * time.Millisecond

// gatewayDisk is what a gateway keeps across restarts beside its map, and what the judge expects it to have kept.
type gatewayDisk struct {
	files *vfs.Mem
	// owed are the marks that the gateway had in memory at least a second ago. They are sampled without the file.
	owed map[line.ShardID]shardmap.Marks
}

// keepMarks loads a gateway's stored marks, and goes on storing them.
func (r *gatewayRun) keepMarks() *replica.SavedMarks {
	const cluster = "simulated"
	if r.gateway.disk == nil {
		r.gateway.disk = &gatewayDisk{files: vfs.NewMem()}
		_ = r.gateway.disk.files.MkdirAll("/gateway") // or else Save fails
	}
	disk := r.gateway.disk
	file := replica.MarksFile{FS: disk.files, Path: "/gateway/marks", Marks: new(replica.SavedMarks)}
	if err := file.Load(cluster); err != nil {
		r.w.failf("%s cannot load its marks: %v", r.gateway.name, err)
	}
	var save func()
	save = func() {
		if err := file.Save(cluster); err != nil {
			r.w.failf("%s cannot save its marks: %v", r.gateway.name, err)
		}
		r.after(marksInterval, save)
	}
	r.after(marksInterval, save)
	r.sampleMarks(disk, file.Marks)
	return file.Marks
}

func (r *gatewayRun) sampleMarks(disk *gatewayDisk, saved *replica.SavedMarks) {
	sample := map[line.ShardID]shardmap.Marks{}
	for i := 0; r.layout != nil && i < len(r.layout.Shards); i++ {
		sample[line.ShardID(i)] = saved.Of(line.ShardID(i))
	}
	r.after(time.Second, func() {
		if len(sample) > 0 {
			disk.owed = sample
		}
		r.sampleMarks(disk, saved)
	})
}

// noteStoredEvidence makes witnesses of the gateways whose disks owe marks that show the relapse, however often they restart.
func (w *world) noteStoredEvidence(rolledBack ...snapshot) {
	for _, g := range w.gateways {
		for _, s := range w.control.layout.Shards {
			shown := g.disk != nil
			for _, old := range rolledBack {
				shown = shown && old.shownBy(s.Current(g.disk.owed[s.ID]), s.ID)
			}
			if shown {
				w.took("a gateway has stored evidence of a rollback")
				w.relapsed.witnesses[witness{disk: g.disk, shard: s.ID}] = true
			}
		}
	}
}
