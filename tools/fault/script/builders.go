package script

import (
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/tools/fault/rig"
)

// archivingSteps are those at which a trap can be set.
func archivingSteps() []string {
	var steps []string
	// Deletes come first, while they have few segments to write again.
	for _, kind := range []string{"rewrite", "erased", "upload", "vote", "cold", "reservation", "merge"} {
		steps = append(steps, "before committing "+kind, "after committing "+kind)
	}
	return append(steps, "while storing segments", "after storing segments", "while storing indexes", "while storing commits")
}

// builderScenes each stop a node at every step of archiving in turn, which takes several minutes.
func builderScenes() (scenes []Scene) {
	for _, what := range []harm{kill, pause} {
		scenes = append(scenes, Scene{Name: what.name + "-builders", weight: 1, isolated: true, play: func(d *Director) {
			d.beginArchiving()
			for _, step := range archivingSteps() {
				d.stopBuilder(what, step)
			}
			d.loseArchivedShard() // So the archive alone must have that shard's lines.
		}})
	}
	return scenes
}

// stopBuilder harms the first node to reach a step, until the others have taken over its uploads.
func (d *Director) stopBuilder(what harm, step string) {
	d.note("  a trap %s", step)
	d.check(d.SetTrap(step))
	if strings.HasSuffix(step, "rewrite") || strings.HasSuffix(step, "erased") {
		d.deleteSome(d.someLines())
	}
	var victim *rig.Member
	d.await(func() bool {
		victim = d.Trapped()
		return victim != nil
	})
	if victim != nil {
		d.inflict(what, members{victim}, d.r, func() { d.insist("flush", api.AdminRequest{}) })
		d.awaitErased()
	}
}
