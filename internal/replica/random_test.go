package replica

import (
	"errors"
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/shardmap"
	"github.com/shardlight/shardlight/internal/vfs"
)

var (
	seeds   = flag.Uint64("seeds", 200, "how many random histories to run")
	errDisk = errors.New("the disk failed")
)

// TestRandomFaults mixes writes and barriers with moves and faults. With one hurt
// disk at a time, the shard must then recover with every saved batch. With many,
// it need only never be wrong.
func TestRandomFaults(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := &history{world: newWorld(t, seed), backups: map[shardmap.NodeID]backup{}, many: seed%3 == 2}
			h.delay = func() time.Duration { return time.Duration(h.rand.Int64N(int64(hop) << h.rand.IntN(8))) }
			for range 300 {
				h.act()
				h.run(h.delay())
			}
			if !h.many {
				h.heal()
			}
		})
	}
}

type history struct {
	*world
	backups map[shardmap.NodeID]backup
	many    bool            // disks may be emptied or damaged at any time, but none rolled back
	hurt    shardmap.NodeID // whose disk has yet to be made good
}

type backup struct {
	disk  *vfs.Mem
	shard shardmap.Shard
}

func (h *history) anyNode() shardmap.NodeID { return a + shardmap.NodeID(h.rand.IntN(4)) }

func (h *history) act() {
	id := h.anyNode()
	n := h.nodes[id]
	if hurt := h.nodes[h.hurt]; hurt != nil && hurt.process != nil && hurt.store.Damage() == nil && hurt.replica.Report().Proven {
		h.hurt = 0
	}
	switch roll := h.rand.IntN(100); {
	case n.process == nil:
		h.start(id)
	case n.cut && roll < 25:
		n.cut = false
		h.publish()
	case roll < 30:
		wr := h.write(id, h.anyNode())
		h.at(h.now.Add(10*h.delay()), func() { wr.send(h.anyNode()) })
	case roll < 60:
		h.startRead(id, func(Verdict) {})
	case roll < 85:
		h.control(id)
	case roll < 88:
		h.run(time.Second)
	case roll < 90:
		n.cut = true
	case roll < 93:
		h.crash(id)
	case roll < 95 && h.hurt == 0:
		h.backups[id] = backup{n.disk.Clone(), n.replica.Shard()}
	case h.many && roll == 99:
		h.restart(id, vfs.NewMem())
	case h.many:
		for _, path := range n.disk.Paths() {
			if strings.HasSuffix(path, ".seg") && h.rand.IntN(2) == 0 {
				n.disk.FlipBit(path, h.rand.Uint64())
			}
		}
		_ = n.store.Scrub() // what it finds is reported to the replica
	case h.hurt == 0 || h.hurt == id:
		h.hurtDisk(id)
	}
}

func (h *history) hurtDisk(id shardmap.NodeID) {
	n := h.nodes[id]
	again := h.hurt == id
	h.hurt = id
	h.t.Log("hurting the disk of node", id)
	switch old, ok := h.backups[id]; {
	case ok && h.rand.IntN(2) == 0:
		n.disk = old.disk.Clone()
		h.startWith(id, old.shard)
	case again || h.rand.IntN(2) == 0: // a scrub stops at the first flipped bit
		h.restart(id, vfs.NewMem())
	default:
		h.crash(id)
		if paths := n.disk.Paths(); len(paths) > 0 {
			n.disk.FlipBit(paths[h.rand.IntN(len(paths))], h.rand.Uint64N(1<<14))
		}
		h.start(id)
	}
}

// control tries a transition, with no policy at all.
func (h *history) control(id shardmap.NodeID) {
	s, reports := h.shard, h.reports()
	switch h.rand.IntN(8) {
	case 0:
		h.try(s.Shrink(id, reports))
	case 1:
		h.try(s.Restore())
	case 2:
		h.try(s.Learn(id))
	default:
		_ = h.try(s.Commit(reports)) || h.try(s.Add(reports))
	}
}

func (h *history) heal() {
	for id := a; id <= d; id++ {
		if h.nodes[id].cut = false; h.nodes[id].process == nil {
			h.start(id)
		}
	}
	h.publish()
	if !h.shard.Settled() {
		h.change(shardmap.Shard.Commit)
	}
	if len(h.shard.Members) < shardmap.Copies {
		for id := a; h.shard.Learner == 0; id++ {
			h.try(h.shard.Learn(id))
		}
		h.change(shardmap.Shard.Add)
	}
	h.awaitHealthy()
	h.run(2 * maxRequestTimeout)
	for _, id := range h.shard.Members {
		for _, batch := range h.saved {
			if !h.nodes[id].holds(batch) {
				h.t.Fatalf("node %d never got batch %d", id, batch.MinTime)
			}
		}
		h.expectRead(id, 0)
	}
}
