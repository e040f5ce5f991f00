package script

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/tools/fault/history"
	"github.com/shardlight/shardlight/tools/fault/rig"
)

// lastingScenes have a fault that goes on until the cluster has got around it.
func lastingScenes() []Scene {
	return []Scene{
		{Name: "lasting/slow-disk", weight: 4, isolated: true, play: (*Director).outlastSlowDisk},
		{Name: "lasting/crash-loop", weight: 3, suits: roomy, play: (*Director).outlastCrashLoop},
		{Name: "lasting/two-full-disks", weight: 4, isolated: true, suits: (*Director).HasRoom, play: (*Director).outlastFullDisks},
		{Name: "lasting/one-of-two-full-disks", weight: 4, isolated: true, play: (*Director).freeOneDisk},
	}
}

// within times a wait, which may last as long as any other recovery.
func (d *Director) within(what string, wait func()) {
	defer d.t.Begin(history.Span{Kind: history.Recovery, What: what, Limit: healthyWithin})()
	wait()
}

// outlastSlowDisk slows one disk until its replicas have moved, if there is anywhere to move them.
func (d *Director) outlastSlowDisk() {
	slow, delay := oneNode.pick(d)[0], pick(d.r, 400*time.Millisecond, time.Second)
	defer d.fault("slow the disk of %s by %v", slow, delay)()
	slow.SlowSync(delay)
	defer slow.SlowSync(0)
	if !roomy(d) {
		d.sleep(20 * time.Second)
		return
	}
	d.within("healthy without a slow disk", func() { d.awaitEmpty(slow) })
}

// outlastCrashLoop has a node come back empty for a moment, again and again, until it is replaced.
func (d *Director) outlastCrashLoop() {
	looping := oneNode.pick(d)[0]
	defer d.fault("restart %s empty, again and again", looping)()
	d.within("healthy without a node that keeps crashing", func() {
		d.await(func() bool {
			d.check(looping.Start())
			d.sleep(d.upTo(3 * time.Second))
			looping.Kill()
			d.check(looping.Wipe())
			d.sleep(4*time.Second + d.upTo(3*time.Second))
			return d.healthyWithout(looping)
		})
	})
}

func (d *Director) healthyWithout(m *rig.Member) bool {
	return d.readStatus() && d.status.Healthy &&
		!slices.ContainsFunc(d.status.Shards, func(s api.ShardStatus) bool { return slices.Contains(s.Replicas, m.Name) })
}

// awaitWritable waits until the cluster has seen the full disks, and each shard takes writes all the same.
func (d *Director) awaitWritable(what string) {
	d.within(what, func() {
		d.sleep(3 * time.Second)
		d.await(func() bool {
			return d.readStatus() && !slices.ContainsFunc(d.status.Shards, func(s api.ShardStatus) bool { return !s.Available }) && d.t.Serving()
		})
	})
}

// outlastFullDisks fills two disks of a shard, and adds a node if none has room.
func (d *Director) outlastFullDisks() {
	full := twoNodes.pick(d)
	d.allowOutage()
	defer d.fault("fill the disks of %v", full)()
	defer fullDisk.apply(&harming{Director: d, victims: full})()
	if !roomy(d) {
		d.addNode(full[0].Zone)
	}
	d.awaitWritable("writable beside two full disks")
}

// freeOneDisk fills two disks of a shard, and frees only one.
func (d *Director) freeOneDisk() {
	full := twoNodes.pick(d)
	d.allowOutage()
	d.inflict(fullDisk, full[:1], d.r, func() {
		d.inflict(pick(d.r, fullDisk, fullDiskRestart), full[1:], d.r, func() { d.sleep(hold(d.r)) })
		d.awaitWritable("writable once one of two full disks has room")
	})
}
