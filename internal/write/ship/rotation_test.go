package ship

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
)

// In each story, poll is one look by the shipper. Every story is told with a
// shipper that stays running, and with one that is stopped between looks.
var stories = map[string]func(r *rig, poll func()){
	"renamed, and written to afterwards": func(r *rig, poll func()) {
		r.rename("app.log", "app.log.1")
		r.log("app.log.1", "late")
		poll()
		r.log("app.log.1", "later")
		r.log("app.log", "new")
	},
	"renamed to anything": func(r *rig, _ func()) {
		r.log("app.log", "unread")
		r.rename("app.log", "archive")
		r.log("app.log", "new")
	},
	"rotated three times between looks": func(r *rig, _ func()) {
		for n := 3; n > 0; n-- {
			tick()
			r.log("app.log", fmt.Sprint("generation ", n))
			r.rename("app.log", fmt.Sprint("app.log.", n))
		}
		r.gzip("app.log.3")
		r.gzip("app.log.2")
		r.log("app.log", "new")
	},
	"copied and truncated": func(r *rig, _ func()) {
		r.log("app.log", "unread")
		r.copy("app.log", "app.log.1")
		r.truncate("app.log")
		r.log("app.log", "new", "and longer", "than the", "old content")
	},
	"seen between the copy and the truncation": func(r *rig, poll func()) {
		r.appendText("app.log.1", string(r.read("app.log")[:10]))
		poll()
		r.copy("app.log", "app.log.1")
		r.log("app.log", "only in the original")
		poll()
		r.truncate("app.log")
		r.log("app.log", "new")
	},
	"seen while it is being compressed": func(r *rig, poll func()) {
		r.log("app.log", "unread")
		r.rename("app.log", "app.log.1")
		r.log("app.log", "new")
		packed := gzipped(r.read("app.log.1"))
		for _, n := range []int{0, 1, 12, len(packed) - 9, len(packed)} {
			r.must(os.WriteFile(r.path("app.log.1.gz"), packed[:n], 0o600))
			poll()
		}
		r.remove("app.log.1")
	},
	"truncated, and the same lines logged again": func(r *rig, poll func()) {
		r.truncate("app.log")
		poll()
		r.log("app.log", "first", "second", "third")
	},
	"deleted, perhaps with its inode used again": func(r *rig, _ func()) {
		r.remove("app.log")
		r.log("app.log", "other", "content", "altogether")
	},
	"truncated under a writer that keeps its place": func(r *rig, _ func()) {
		size := len(r.read("app.log"))
		r.truncate("app.log")
		r.appendText("app.log", strings.Repeat("\x00", size))
		r.log("app.log", "new")
	},
}

func TestRotation(t *testing.T) {
	t.Parallel()
	for name, story := range stories {
		for _, pattern := range []string{"app.log", "app.log*"} {
			for _, stopped := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%s/stopped=%t", name, pattern, stopped), func(t *testing.T) {
					t.Parallel()
					r := newRig(t, pattern)
					r.log("app.log", "first", "second")
					p := r.start()
					poll := func() {
						if stopped {
							p.s.tracker.close()
							p = r.start()
						}
						p.poll()
					}
					poll()
					story(r, poll)
					poll()
					poll()
					r.sendOutbox()
					r.check()
					r.ship()
					r.check()
				})
			}
		}
	}
}

func TestAFileThatOnlyStartsTheSameIsNew(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	banner := strings.Repeat("banner ", 300)
	r.log("app.log", banner, "old")
	r.ship()
	r.remove("app.log")
	r.log("app.log", banner, "new", "more")
	r.failsOnce(true)
	r.check()
	if !r.noticed("can no longer be read") {
		t.Errorf("notices: %q", r.notices)
	}
}

func TestEqualFilesAreNotCopies(t *testing.T) {
	t.Parallel()
	r := newRig(t, "*")
	for _, name := range []string{"app-20270105.log", "app-20270106.log", "a.log", "b.log"} {
		r.log(name, "same", "same")
	}
	r.ship()
	r.check()
}

func TestOlderRotationsAreNotAskedFor(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.appendText("app.log.1", tied("history"))
	tick()
	r.appendText("app-2.log", tied("another program's"))
	r.log("app.log", "now")
	r.ship()
	r.rename("app.log.1", "app.log.2")
	r.gzip("app.log.2")
	r.ship()
	r.check()
}

func TestRotationBehindASymbolicLink(t *testing.T) {
	t.Parallel()
	r := newRig(t, "current")
	r.must(os.Mkdir(r.path("pod"), 0o700))
	r.must(os.Symlink(r.path("pod/0.log"), r.path("current")))
	r.log("pod/0.log", "first")
	r.ship()
	r.log("pod/0.log", "unread")
	r.rename("pod/0.log", "pod/0.log.20270105-100000")
	r.gzip("pod/0.log.20270105-100000")
	r.log("pod/0.log", "new")
	r.ship()
	r.check()
}

// A seed picks how a log is written, rotated and compressed, one system call at
// a time, and where the shipper looks and crashes.
func TestRandomRotationsAndCrashes(t *testing.T) {
	t.Parallel()
	for seed := range seeds(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			r := newRig(t, []string{"app.log", "app.log*"}[seed%2])
			r.log("app.log", "first")
			p := r.start()
			p.poll()
			tick()
			look := func() {
				switch random.IntN(8) {
				case 0:
					p.scan()
				case 1:
					p.readAll()
				case 2:
					p.poll()
				case 3:
					p.s.tracker.close()
					p = r.start()
				}
			}
			for generation := range 12 {
				for range random.IntN(4) {
					r.log("app.log", fmt.Sprint(len(r.written), strings.Repeat(" filler", random.IntN(100))))
					look()
				}
				rotated := fmt.Sprint("app.log-", 20270101+generation)
				if random.IntN(2) == 0 {
					r.rename("app.log", rotated)
					look()
					r.appendText("app.log", "")
				} else {
					whole := r.read("app.log")
					r.appendText(rotated, string(whole[:len(whole)/2]))
					look()
					r.appendText(rotated, string(whole[len(whole)/2:]))
					look()
					r.truncate("app.log")
				}
				if look(); random.IntN(2) == 0 {
					packed := gzipped(r.read(rotated))
					cut := random.IntN(len(packed))
					r.appendText(rotated+".gz", string(packed[:cut]))
					look()
					r.appendText(rotated+".gz", string(packed[cut:]))
					look()
					r.remove(rotated)
					look()
				}
			}
			p.poll()
			p.poll()
			if r.sendOutbox(); len(r.store.Messages()) < len(r.written) {
				t.Errorf("the running shipper sent %d lines of %d", len(r.store.Messages()), len(r.written))
			}
			r.ship()
			r.check()
		})
	}
}

func TestFamilies(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"app.log", "app.log.1", "app.log.12.gz", "app.log.gz", "app.log-20270105", "app.log.2027-01-05_10", "app.log.old", "app-2027-01-05T10-00-00.000.log.gz"} {
		if got := familyOf("/v1.2/" + name); got != "/v1.2/app.log" {
			t.Errorf("%s: %s", name, got)
		}
	}
	for _, name := range []string{"worker-1.log", "app2.log", ".1", "0.log"} {
		if got := familyOf("/" + name); string(got) != "/"+name {
			t.Errorf("%s: %s", name, got)
		}
	}
}
