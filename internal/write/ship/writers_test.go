package ship

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// writer is a program that logs in one of the ways that do not simply append.
type writer struct {
	*history
	kind   string
	header []string // starts every generation
	text   string   // of this generation
	place  int64    // where the text starts in the file
	link   bool     // the log's name is a link to a dated file
	day    int
}

func (w *writer) real() string {
	if w.link {
		return fmt.Sprintf("day-2027-01-%02d.txt", w.day)
	}
	return w.name
}

func (w *writer) add(message string) {
	messages := []string{message}
	if w.text == "" {
		messages = append(slices.Clone(w.header), message)
	}
	at := int64(len(w.text))
	for _, message := range messages {
		w.text += tied(message)
	}
	w.written = append(w.written, messages...)
	if w.kind == "rsync" {
		temporary := filepath.Join(w.t.TempDir(), "part")
		w.must(os.WriteFile(temporary, []byte(w.text), 0o600))
		w.must(os.Rename(temporary, w.path(w.real())))
		return
	}
	f, err := os.OpenFile(w.path(w.real()), os.O_WRONLY|os.O_CREATE, 0o600)
	w.must(err)
	defer f.Close()
	if w.kind == "preallocates" && at == 0 {
		w.must(f.Truncate([]int64{8 << 10, 300 << 10}[w.random.IntN(2)]))
		w.look()
	}
	_, err = f.WriteAt([]byte(w.text[at:]), w.place+at)
	w.must(err)
}

func (w *writer) renew() {
	if w.kind == "keeps its place" && w.copyTruncate {
		w.place += int64(len(w.text))
	}
	w.text = ""
}

// moveLink starts the next day's file, and perhaps compresses the last.
func (w *writer) moveLink() {
	old := w.real()
	w.day++
	w.note("begin day %d", w.day)
	w.appendText(w.real(), "")
	w.look()
	temporary := filepath.Join(w.t.TempDir(), "link")
	w.must(os.Symlink(w.real(), temporary))
	w.must(os.Rename(temporary, w.path(w.name)))
	w.renew()
	w.look()
	if w.day > 1 {
		w.rotated = append(w.rotated, old)
		w.compressNewest()
	}
}

// losePower takes from the log a last line that was sent, and had not reached the disk.
func (w *writer) losePower() {
	w.note("lose power")
	for range 4 {
		w.add(fmt.Sprint(len(w.written), " before the loss", strings.Repeat(" filler", 30)))
	}
	kept := len(w.text)
	w.add(fmt.Sprint(len(w.written), " unsynced"))
	w.kill()
	w.p.poll()
	w.text = w.text[:kept]
	w.must(os.Truncate(w.path(w.real()), w.place+int64(kept)))
	w.kill()
	w.add(fmt.Sprint(len(w.written), " after the loss"))
	w.p.poll()
}

// As TestRandomHistories, but the seed also picks the log's name, how it is
// written, whether its generations share a header, and whether descriptors run out.
func TestRandomHistoriesOfAnyLog(t *testing.T) {
	t.Parallel()
	for _, seed := range slices.AppendSeq([]uint64{9001165, 11000502, 11001583, 26000223}, seeds(2*histories())) { // the first few once failed
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 4))
			either := func() bool { return random.IntN(2) == 0 }
			pick := func(from ...string) string { return from[random.IntN(len(from))] }
			name := pick("app.log", "app-2027-01-05.log", "worker-1", "job-12345678.log", "10.0.0.1", "app.log.20270105", "old.bak.log")
			pattern := pick(name, name+"*", "*")
			h := &history{
				rig: newRig(t, pattern), random: random, name: name, shifts: either(),
				copyTruncate: random.IntN(3) == 0, delay: either(), keepsTimes: either(), suffix: pick("", ".gz"),
			}
			w := &writer{history: h, kind: pick("appends", "rsync", "preallocates", "keeps its place"), link: random.IntN(4) == 0}
			h.add, h.renew = w.add, w.renew
			h.nameOf = func(n int) string {
				if h.shifts {
					return fmt.Sprint(name, ".", n)
				}
				return fmt.Sprint(name, "-", 20270200+n)
			}
			if either() {
				w.header = []string{"header" + strings.Repeat(" column", 90), "settings"}
			}
			scarce := random.IntN(4) == 0
			h.prepare = func(t *tracker) {
				if scarce {
					t.descriptors.free = 1
				}
			}
			// What rsync brings was rotated at its source.
			h.copyTruncate = h.copyTruncate && w.kind != "rsync" && !w.link
			quickTick := h.clock()
			h.p = h.start()
			if w.link {
				w.moveLink()
			}
			w.add("first")
			h.kill()
			h.p.poll()
			tick()
			for range 6 {
				quickTick()
				h.write()
				if w.kind == "appends" && random.IntN(4) == 0 {
					w.losePower()
				}
				if quickTick(); w.link {
					w.moveLink()
				} else {
					h.rotate()
				}
				if random.IntN(6) == 0 {
					h.expire()
				}
			}
			h.expire()
			h.sendOutbox()
			h.ship()
			if got, want := slices.Sorted(slices.Values(h.store.Messages())), slices.Sorted(slices.Values(h.written)); !slices.Equal(got, want) {
				t.Fatalf("%s as %s, writer %s, link %t, scarce %t, keeping times %t\n%s\nstored %.8q\n  want %.8q\nnotices: %q",
					name, pattern, w.kind, w.link, scarce, h.keepsTimes, strings.Join(h.steps, "; "), got, want, h.notices)
			}
		})
	}
}
