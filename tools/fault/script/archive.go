package script

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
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
		scene("folded-delete", 2, (*Director).foldBeside),
		scene("away", 3, (*Director).hideArchive),
		scene("unmounted", 2, (*Director).unmountArchive),
		scene("old-copy", 2, (*Director).rewindArchive),
		scene("moved", 2, (*Director).moveArchive),
		scene("lost-shard", 3, (*Director).loseArchivedShard),
	}
}

// coldWithin is about how long a line takes to leave the nodes.
const coldWithin = 25 * time.Second

func (d *Director) archiveDir() string {
	if d.status.Archive == nil {
		return filepath.Join(d.Dir, "disks", "archive")
	}
	return strings.TrimPrefix(d.status.Archive.URL, "file://")
}

const withHot = "{retention: off, hot: 12s}"

func (d *Director) applyArchive(dir, dataset string) {
	d.await(d.readStatus)
	text := fmt.Sprintf("archive: {url: %q, durable: true}\n%s", "file://"+dir, datasetsSection(d.otherDatasets(), "default: "+dataset))
	d.insist("apply", api.AdminRequest{Settings: text, Confirm: true})
}

func (d *Director) beginArchiving() {
	if d.status.Archive != nil {
		return
	}
	d.applyArchive(d.archiveDir(), withHot)
	d.await(func() bool { return d.readStatus() && d.status.Archive != nil && d.status.Archive.Cold })
	d.note("  some lines are cold")
}

// swapArchive puts something else in the store's place for a while. Answers may then be partial, and must not be wrong.
func (d *Director) swapArchive(what, other string, meanwhile func()) {
	d.allowOutage()
	defer d.fault("the archive is %s", what)()
	dir := d.archiveDir()
	// The two are swapped in one step, or a node could make the directory anew.
	swap := func() { d.check(unix.Renameat2(unix.AT_FDCWD, dir, unix.AT_FDCWD, other, unix.RENAME_EXCHANGE)) }
	swap()
	meanwhile()
	d.inflict(kill, oneNode.pick(d), d.r, func() {})
	d.sleep(3*time.Second + hold(d.r))
	swap()
	d.await(func() bool { return os.RemoveAll(other) == nil })
}

func (d *Director) hideArchive() {
	file := d.archiveDir() + ".away"
	d.check(os.WriteFile(file, nil, 0o600))
	d.swapArchive("away", file, func() {})
}

func (d *Director) unmountArchive() {
	empty := d.archiveDir() + ".empty"
	d.check(os.Mkdir(empty, 0o700))
	d.swapArchive("unmounted", empty, func() { d.applyArchive(d.archiveDir(), withHot) })
}

func (d *Director) rewindArchive() {
	old := d.copyArchive(".old")
	d.sleep(coldWithin) // So the copy lacks cold lines, and the nodes must leave it alone.
	d.swapArchive("an old copy", old, func() {})
}

// moveArchive follows the manual.
func (d *Director) moveArchive() {
	old := d.archiveDir()
	d.applyArchive(old, "{retention: off}")
	next := d.copyArchive("+")
	d.applyArchive(next, withHot)
	d.insist("flush", api.AdminRequest{})
	d.await(func() bool { return d.readStatus() && d.archiveDir() == next && os.RemoveAll(old) == nil })
}

// copyArchive starts over if an object is removed under it.
func (d *Director) copyArchive(suffix string) (dir string) {
	dir = d.archiveDir() + suffix
	d.await(func() bool { return os.RemoveAll(dir) == nil && os.CopyFS(dir, os.DirFS(d.archiveDir())) == nil })
	return dir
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
