package ship

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/testing/short"
)

// shippedByVersion1 writes the state that release 0.1.0 left after sending a
// file. It kept no checkpoints, and no watch for a log whose name looked rotated.
func (r *rig) shippedByVersion1(name, family string) {
	info, err := os.Stat(r.path(name))
	r.must(err)
	id, text := identityOf(info), r.read(name)
	cursor := map[string]any{
		"path": filename(r.path(name)), "family": filename(r.path(family)), "device": fmt.Sprint(id.Device), "inode": fmt.Sprint(id.Inode),
		"offset": len(text), "head": text[:min(len(text), headBytes)], "tail": fmt.Sprint(xxh3.Hash(tail(text, tailBytes))),
	}
	watches := []any{}
	if name == family {
		watches = append(watches, map[string]any{"path": cursor["path"], "family": cursor["family"], "since": info.ModTime()})
	}
	r.must(saveSealed(filepath.Join(r.config.StateDir, stateFile), "state 1", map[string]any{"stream": "s", "next": 1, "cursors": []any{cursor}, "watches": watches}))
	tick()
}

func TestVersion1StateSendsNothingTwice(t *testing.T) {
	t.Parallel()
	for name, family := range map[string]string{"app.log": "app.log", "worker-1": "worker", "app-2027-01-05.log": "app.log"} {
		for how, rotate := range map[string]func(r *rig){
			"not rotated": func(*rig) {},
			"copied":      func(r *rig) { r.copy(name, name+".1"); r.truncate(name) },
			"compressed":  func(r *rig) { r.rename(name, name+".2"); r.gzip(name + ".2"); tick(); r.log(name+".1", "unseen") },
		} {
			t.Run(name+"/"+how, func(t *testing.T) {
				t.Parallel()
				r := newRig(t, name)
				r.appendText(name+".9", tied("not asked for"))
				tick()
				r.log(name, numbers(100)...)
				r.shippedByVersion1(name, family)
				r.written = nil
				r.log(name, "unread")
				rotate(r)
				r.log(name, "new")
				r.ship()
				r.log(name, "newer")
				r.ship()
				r.check()
			})
		}
	}
}

func TestVersion1StateOfALinkFindsTheDaysSince(t *testing.T) {
	t.Parallel()
	r := newRig(t, "current")
	r.appendText("day-2027-01-04.log", tied("not asked for"))
	tick()
	r.appendText("day-2027-01-05.log", tied("sent"))
	r.link("current", "day-2027-01-05.log")
	r.shippedByVersion1("current", "day.log")
	for _, name := range []string{"day-2027-01-05.log", "day-2027-01-06.log", "day-2027-01-07.log"} {
		r.log(name, name)
		r.link("current", name)
	}
	r.gzip("day-2027-01-05.log")
	r.ship()
	r.check()
}

func TestVersion1StateUnderAGlobFindsCompressedGenerations(t *testing.T) {
	t.Parallel()
	r := newRig(t, "*.log")
	r.appendText("app.log", tied("sent"))
	r.shippedByVersion1("app.log", "app.log")
	for _, name := range []string{"app-2027-01-07-1.log", "other.log"} {
		r.log(name, name)
		r.gzip(name)
	}
	r.ship()
	r.checkInAnyOrder()
}

func TestAWiderGlobKeepsALogsGenerations(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.log("app.log", "first")
	r.ship()
	tick()
	r.log("app-2027-01-07-1.log", "rotated")
	r.gzip("app-2027-01-07-1.log")
	r.config.Inputs = []string{r.path("*.log")}
	r.ship()
	r.check()
}

func TestVersion1RequestThatNoGatewayTakesIsMended(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t)
	hole := strings.Repeat(`\u0000`, 6<<20)
	text := tied("before") + `{"time":1799143200,"level":"info","event":"pay` + hole + `","message":"level=info event=pay` + hole + `"}` + "\n" + tied("after")
	o := &outbox{dir: r.config.StateDir}
	_, err := o.write(0, 3, s2.EncodeSnappy(nil, []byte(text)))
	r.must(err)
	r.must(saveSealed(filepath.Join(o.dir, stateFile), "state 1", map[string]any{"stream": "s", "next": 1}))
	r.sendOutbox()
	if got := r.store.Messages(); !slices.Contains(got, "before") || !slices.Contains(got, "after") || !strings.Contains(strings.Join(got, ""), "level=info event=pay") {
		t.Errorf("stored %.30q", got)
	}
}

func TestVersion1StateThatPassedZerosGoesBackToTheText(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.appendText("app.log", tied("sent"))
	r.must(os.Truncate(r.path("app.log"), 4096))
	r.shippedByVersion1("app.log", "app.log")
	r.ship()
	r.must(os.Truncate(r.path("app.log"), int64(len(tied("sent")))))
	r.log("app.log", "new")
	r.ship()
	r.check()
}
