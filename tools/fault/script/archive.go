package script

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/tools/fault/history"
)

// archiveScenes give the cluster an archive, and a hot period of seconds. Both stay, so later scenes meet cold lines too.
// Their names have no slash, which keeps them out of "*/*".
func archiveScenes() []Scene {
	scene := func(name string, weight int, play func(*Director)) Scene {
		return Scene{Name: "archive-" + name, weight: weight, isolated: true, play: func(d *Director) {
			d.beginArchiving()
			play(d)
		}}
	}
	return []Scene{
		scene("node", 6, (*Director).hurtOneNode),
		scene("storm", 6, (*Director).stormAnywhere),
		scene("lagging-survivor", 3, func(d *Director) {
			d.loseOneCopy(func(*rand.Rand) time.Duration { return coldWithin }, emptyDisk, oldDisk)
		}),
		scene("empty-disk", 1, func(d *Director) {
			d.inflict(emptyDisk, oneNode.pick(d), d.r, func() {})
			d.sleep(coldWithin) // Until it drops lines itself, it has only its peers' word for the cold ones.
		}),
		scene("delete", 3, func(d *Director) { d.deleteBeside(d.hurtOneNode) }),
		scene("away", 3, (*Director).hideArchive),
		scene("lost-shard", 3, (*Director).loseArchivedShard),
	}
}

// coldWithin is about how long a line takes to leave the nodes.
const coldWithin = 25 * time.Second

func (d *Director) archiveDir() string { return filepath.Join(d.Dir, "disks", "archive") }

func (d *Director) beginArchiving() {
	if d.status.Archive != nil {
		return
	}
	text := fmt.Sprintf("archive: {url: %q, durable: true}\ndatasets: {default: {retention: off, hot: 12s}}", "file://"+d.archiveDir())
	d.insist("apply", api.AdminRequest{Settings: text, Confirm: true})
	d.await(func() bool { return d.readStatus() && d.status.Archive != nil && d.status.Archive.Cold })
	d.note("  some lines are cold")
}

// hideArchive takes the store away. Answers may then be partial, and must not be wrong.
func (d *Director) hideArchive() {
	d.allowOutage()
	defer d.fault("the archive is away")()
	dir, away := d.archiveDir(), d.archiveDir()+".away"
	// The two are swapped in one step, or a node could make the directory anew.
	swap := func() { d.check(unix.Renameat2(unix.AT_FDCWD, dir, unix.AT_FDCWD, away, unix.RENAME_EXCHANGE)) }
	d.check(os.WriteFile(away, nil, 0o600))
	swap()
	defer swap()
	d.inflict(kill, oneNode.pick(d), d.r, func() {})
	d.sleep(3*time.Second + hold(d.r))
}

// loseArchivedShard empties every disk of a shard. Only the lines that were saved after a flush began may be lost.
func (d *Director) loseArchivedShard() {
	lost := history.Period{From: d.t.Now()}
	d.insist("flush", api.AdminRequest{})
	d.allowOutage()
	d.inflict(emptyDisk, d.replicas(), d.r, func() { lost.To = d.t.Now() })
	d.acceptLosses(d.whole)
	d.acknowledge(&lost)
}
