package ship

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/known"
)

// stamped returns a record that is made now, between two ticks of the files' clock.
func stamped(message string) string {
	tick()
	defer tick()
	defer tick() // The first may end within the same millisecond.
	return fmt.Sprintf(`{"time":%q,"message":%q}`+"\n", time.Now().UTC().Format(time.RFC3339Nano), message)
}

// writer opens a log as a program does, and returns what writes to it.
func (r *rig) writer(name string, flag int) (write func(string)) {
	f, err := os.OpenFile(r.path(name), os.O_WRONLY|os.O_CREATE|flag, 0o600)
	r.must(err)
	r.t.Cleanup(func() { f.Close() })
	return func(text string) {
		_, err := f.WriteString(text)
		r.must(err)
	}
}

// restart replaces a shipper with the next run.
func (p *stepper) restart() *stepper {
	p.s.tracker.close()
	return p.start()
}

func TestALineThatTruncationTearsIsStoredWhole(t *testing.T) {
	for _, pattern := range []string{"app.log", "app.log*"} {
		for i := range 16 {
			appends, packed, pauses, restarts := i&1 > 0, i&2 > 0, i&4 > 0, i&8 > 0
			t.Run(fmt.Sprintf("%s/appends=%t,packed=%t,pauses=%t,restarts=%t", pattern, appends, packed, pauses, restarts), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, pattern)
				write := r.writer("app.log", map[bool]int{true: os.O_APPEND}[appends])
				write(stamped("first"))
				p := r.resting()
				torn, buffered := stamped("torn"), stamped("buffered")
				write(torn[:45])
				r.copy("app.log", "app.log.1")
				r.truncate("app.log")
				if tick(); packed {
					r.gzip("app.log.1")
				}
				if pauses {
					p.rest()
				}
				if restarts {
					p = p.restart()
				}
				write(torn[45:] + buffered)
				r.written = []string{"first", "torn", "buffered"}
				p.storesEachLineOnce()
			})
		}
	}
}

// Logrotate gives an archive the time of the log's last write, which is before that of any buffered line.
func TestAnArchivesHeaderShowsWhenTheCopyWasMade(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	write := r.writer("app.log", os.O_APPEND)
	p := r.resting()
	torn := stamped("torn")
	write(stamped("first") + torn[:45])
	flushed := time.Now()
	buffered := stamped("buffered")
	var archive bytes.Buffer
	w := gzip.NewWriter(&archive)
	w.ModTime = time.Now().Add(2 * time.Second)
	_, _ = w.Write(r.read("app.log"))
	w.Close()
	r.truncate("app.log")
	r.appendText("app.log.1.gz", archive.String())
	r.must(os.Chtimes(r.path("app.log.1.gz"), flushed, flushed))
	write(torn[45:] + buffered)
	r.written = []string{"first", "torn", "buffered"}
	p.storesEachLineOnce()
}

func TestTheEndOfACopyIsNotJoinedToAnotherLine(t *testing.T) {
	// Each story starts once the log has been copied, and returns the first line of the emptied log.
	for name, story := range map[string]func(truncate func(), write func(string)) string{
		"the writer died": func(truncate func(), write func(string)) string {
			truncate()
			write("starting\n")
			return "starting"
		},
		"a buffer was lost": func(truncate func(), write func(string)) string {
			write("ann\norder 2 paid by ")
			truncate()
			write("bob\n")
			return "bob"
		},
	} {
		for _, flag := range []int{0, os.O_APPEND} {
			if flag == 0 && name == "the writer died" { // The next writer would not have its place.
				continue
			}
			t.Run(fmt.Sprint(name, flag), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, "app.log")
				write := r.writer("app.log", flag)
				write(stamped("first") + "order 1 paid by ")
				p := r.resting()
				r.copy("app.log", "app.log.1")
				rest := story(func() { r.truncate("app.log") }, write)
				write(stamped("next"))
				r.written = []string{"first", "order 1 paid by ", rest, "next"}
				p.storesEachLineOnce()
				if !r.noticed("ends inside a line") {
					t.Errorf("notices: %q", r.notices)
				}
			})
		}
	}
}

func TestTheEndOfACopyIsSentOnceItsLogHasNoWriter(t *testing.T) {
	r := newRig(t, "app.log")
	r.appendText("app.log", "first\nlast words")
	p := r.resting()
	r.copy("app.log", "app.log.1")
	r.truncate("app.log")
	r.age("app.log", 2*writerPatience)
	r.age("app.log.1", 0)
	r.written = []string{"first", "last words"}
	r.eventually("the last words are stored", func() bool {
		p.rest()
		r.sendOutbox()
		return len(r.store.Messages()) >= len(r.written)
	})
	r.checkInAnyOrder()
}

// A buffer that was lost between the copy and the truncation leaves the same files.
func TestATornLineIsStoredWholeThoughNoLineHasATime(t *testing.T) {
	known.Bug(t, "bug-ship-cannot-tell-some-torn-lines.md", func(t *testing.T) {
		r := newRig(t, "app.log")
		write := r.writer("app.log", os.O_APPEND)
		write("first\norder 1 paid by ")
		p := r.resting()
		r.copy("app.log", "app.log.1")
		r.truncate("app.log")
		write("ann\nnext\n")
		r.written = []string{"first", "order 1 paid by ann", "next"}
		p.storesEachLineOnce()
	})
}

// cri returns a container's records, such as "stdout F text".
func cri(records ...string) string {
	const at = "2027-01-05T10:00:00Z "
	return at + strings.Join(records, "\n"+at) + "\n"
}

func TestAnUnfinishedLineDoesNotHoldBackTheOtherStream(t *testing.T) {
	for _, errors := range []int{2, 3000, 40000} {
		t.Run(fmt.Sprint(errors), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "0.log")
			write := r.writer("0.log", os.O_APPEND)
			p := r.resting()
			for _, cut := range []string{"a", "b"} {
				records := []string{"stdout P " + cut}
				for n := range errors {
					r.written = append(r.written, fmt.Sprint("error ", cut, n))
					records = append(records, "stderr F "+r.written[len(r.written)-1])
				}
				write(cri(records...))
				p.storesEachLineOnce()
				p = p.restart()
			}
			write(cri("stderr P x", "stdout F c"))
			r.written = append(r.written, "abc")
			p.storesEachLineOnce()
			r.rename("0.log", "0.log.20270105-100000")
			write = r.writer("0.log", os.O_APPEND)
			p.storesEachLineOnce()
			write(cri("stdout F d", "stderr F y"))
			r.written = append(r.written, "d", "xy")
			p.storesEachLineOnce()
		})
	}
}

func TestACutLineGoesOnInTheNextGenerationThoughItsOwnWasCompressedLater(t *testing.T) {
	for _, c := range []struct {
		older, newer string
		want         []string
	}{
		{"0.log.20270105-100000", "0.log.20270105-110000", []string{"paid by bob"}},
		{"0.log-20261231", "0.log-20270101", []string{"paid by bob"}},
		{"0.log.2", "0.log.1", []string{"paid by ", "bob"}}, // Numbers may rise or fall with age.
	} {
		t.Run(c.older, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "0.log")
			r.appendText("0.log", cri("stdout F first"))
			p := r.resting()
			p.s.tracker.close()
			r.appendText("0.log", cri("stdout P paid by "))
			r.rename("0.log", c.older)
			r.appendText(c.newer, cri("stdout F bob"))
			tick()
			r.appendText(c.older+".gz", string(gzipped(r.read(c.older))))
			r.reserveInode(c.older)
			r.remove(c.older)
			r.appendText("0.log", cri("stdout F declined"))
			r.written = append(c.want, "first", "declined")
			r.start().storesEachLineOnce()
		})
	}
}
