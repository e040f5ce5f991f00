package replica

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/vfs"
	"github.com/shardlight/shardlight/internal/testing/race"
)

var (
	seeds   = race.TrialsFlag[uint64]("seeds", 200, "how many random histories to run")
	errDisk = errors.New("the disk failed")
)

// TestRandomFaults mixes writes and barriers with moves and faults. With one hurt
// disk at a time, the shard must then recover with every saved batch. With many,
// it need only never be wrong.
func TestRandomFaults(t *testing.T) {
	for seed := range seeds() {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			tr := &trial{world: newWorld(t, seed), backups: map[shardmap.NodeID]backup{}, many: seed%3 == 2}
			tr.delay = func() time.Duration { return time.Duration(tr.rand.Int64N(int64(hop) << tr.rand.IntN(8))) }
			for range 300 {
				tr.act()
				tr.run(tr.delay())
			}
			if !tr.many {
				tr.heal()
			}
		})
	}
}

type trial struct {
	*world
	backups map[shardmap.NodeID]backup
	many    bool            // disks may be emptied or damaged at any time, but none rolled back
	hurt    shardmap.NodeID // whose disk has yet to be made good
}

type backup struct {
	disk  *vfs.Mem
	shard shardmap.Shard
}

func (tr *trial) anyNode() shardmap.NodeID { return a + shardmap.NodeID(tr.rand.IntN(4)) }

func (tr *trial) act() {
	id := tr.anyNode()
	n := tr.nodes[id]
	if hurt := tr.nodes[tr.hurt]; hurt != nil && hurt.process != nil && hurt.store.Damage() == nil && hurt.replica.Report().Proven {
		tr.hurt = 0
	}
	switch roll := tr.rand.IntN(100); {
	case n.process == nil:
		tr.start(id)
	case n.cut && roll < 25:
		n.cut = false
		tr.publish()
	case roll < 30:
		wr := tr.write(id, tr.anyNode())
		tr.at(tr.now.Add(10*tr.delay()), func() { wr.send(tr.anyNode()) })
	case roll < 60:
		tr.startRead(id, func(Verdict) {})
	case roll < 85:
		tr.control(id)
	case roll < 88:
		tr.run(time.Second)
	case roll < 90:
		n.cut = true
	case roll < 91:
		tr.crash(id)
	case roll < 93:
		tr.kill(id)
	case roll < 95 && tr.hurt == 0:
		tr.backups[id] = backup{n.disk.Clone(), n.replica.Shard()}
	case tr.many && roll == 99:
		tr.restart(id, vfs.NewMem())
	case tr.many:
		for _, path := range n.disk.Paths() {
			if strings.HasSuffix(path, ".seg") && tr.rand.IntN(2) == 0 {
				n.disk.FlipBit(path, tr.rand.Uint64())
			}
		}
		_ = n.store.Scrub() // what it finds is reported to the replica
	case tr.hurt == 0 || tr.hurt == id:
		tr.hurtDisk(id)
	}
}

func (tr *trial) hurtDisk(id shardmap.NodeID) {
	n := tr.nodes[id]
	again := tr.hurt == id
	tr.hurt = id
	tr.t.Log("hurting the disk of node", id)
	switch old, ok := tr.backups[id]; {
	case ok && tr.rand.IntN(2) == 0:
		n.disk = old.disk.Clone()
		tr.startWith(id, old.shard)
	case again || tr.rand.IntN(2) == 0: // a scrub stops at the first flipped bit
		tr.restart(id, vfs.NewMem())
	default:
		tr.crash(id)
		if paths := n.disk.Paths(); len(paths) > 0 {
			n.disk.FlipBit(paths[tr.rand.IntN(len(paths))], tr.rand.Uint64N(1<<14))
		}
		tr.start(id)
	}
}

// control tries a transition, with no policy at all.
func (tr *trial) control(id shardmap.NodeID) {
	s, reports := tr.shard, tr.reports()
	switch tr.rand.IntN(8) {
	case 0:
		tr.try(s.Shrink(id, 0, reports))
	case 1:
		tr.try(s.Restore())
	case 2:
		tr.try(s.Learn(id))
	default:
		_ = tr.try(s.Commit(reports)) || tr.try(s.Add(reports))
	}
}

func (tr *trial) heal() {
	for id := a; id <= d; id++ {
		tr.nodes[id].cut = false
		if tr.nodes[id].process == nil {
			tr.start(id)
		}
	}
	tr.publish()
	if !tr.shard.Settled() {
		tr.change(shardmap.Shard.Commit)
	}
	if len(tr.shard.Members) < shardmap.Copies {
		for id := a; tr.shard.Learner == 0; id++ {
			tr.try(tr.shard.Learn(id))
		}
		tr.change(shardmap.Shard.Add)
	}
	tr.awaitHealthy()
	tr.run(2 * maxRequestTimeout)
	for _, id := range tr.shard.Members {
		for _, batch := range tr.saved {
			if !tr.nodes[id].holds(batch) {
				tr.t.Fatalf("node %d never got batch %d", id, batch.MinTime)
			}
		}
		tr.expectRead(id, 0)
	}
}
