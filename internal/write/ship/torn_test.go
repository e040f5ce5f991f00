package ship

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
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

// The program stamps its lines, and a filter behind it has a buffer too. So the next line is older than the copy, although text was lost.
func TestTheEndOfACopyIsNotJoinedThoughTheNextLineIsOlder(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	write := r.writer("app.log", os.O_APPEND)
	write(stamped("first") + "order 1 paid by ")
	p := r.resting()
	next := stamped("next")
	r.copy("app.log", "app.log.1")
	write("ann\norder 2 paid by ")
	r.truncate("app.log")
	write("bob\n" + next)
	r.written = []string{"first", "order 1 paid by ", "bob", "next"}
	p.storesEachLineOnce()
}

// Every run of the program flushes at the same offsets, so the zeros match although they are the second run's.
func TestTheEndOfACopyIsNotJoinedThoughZerosAreAsLongAsIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.writer("app.log", 0)(tied("first") + "order 1 paid by ")
	p := r.resting()
	tick()
	r.copy("app.log", "app.log.1")
	r.truncate("app.log")
	write := r.writer("app.log", os.O_TRUNC)
	write(tied("again") + "order 2 paid by ")
	r.truncate("app.log")
	write("bob\n" + tied("next"))
	r.written = []string{"first", "order 1 paid by ", "bob", "next"}
	p.rest()
	r.sendOutbox()
	if lost, extra := r.lostAndExtra(); len(lost)+len(extra) > 0 {
		t.Errorf("lost %q, and stored %q", lost, extra)
	}
}

func TestTheEndOfABackupIsNotJoinedToTheStartOfItsTwin(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	write := r.writer("app.log", os.O_APPEND)
	write(stamped("first") + "order 1 paid by ")
	r.resting().s.tracker.close()
	rotate := func(to string) { tick(); r.copy("app.log", to); r.truncate("app.log"); tick() }
	rotate("app.log.2")
	write("ann\n" + stamped("second") + "order 2 paid by ")
	r.copy("app.log", "app.log.bak")
	rotate("app.log.1")
	write("bob\n" + stamped("last"))
	p := r.start()
	r.eventually("the last line is stored", func() bool {
		p.rest()
		r.sendOutbox()
		return slices.Contains(r.store.Messages(), "last")
	})
	if got := r.store.Messages(); slices.Contains(got, "order 2 paid by ann") {
		t.Errorf("stored %q", got)
	}
}

func TestTheEndOfACopyIsNotJoinedToAnotherLine(t *testing.T) {
	t.Parallel()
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

// Later rotations would delete a copy whose end waited for the silent writer.
func TestTheEndOfACopyIsSentThoughItsLogHasAWriter(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.writer("app.log", os.O_APPEND)("first\nlast words")
	r.resting().s.tracker.close()
	tick()
	r.copy("app.log", "app.log.1")
	r.truncate("app.log")
	r.ship()
	r.written = []string{"first", "last words"}
	r.check()
	if !r.noticed("ends inside a line") {
		t.Errorf("notices: %q", r.notices)
	}
}

// cri returns a container's records, such as "stdout F text".
func cri(records ...string) string {
	const at = "2027-01-05T10:00:00Z "
	return at + strings.Join(records, "\n"+at) + "\n"
}

func TestAnUnfinishedLineDoesNotHoldBackTheOtherStream(t *testing.T) {
	t.Parallel()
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

func TestAPipesUnfinishedLineHoldsBackOnlyAThousandOthers(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	_, writer := r.pipeToStdin()
	var running sync.WaitGroup
	defer running.Wait()
	defer writer.Close()
	running.Go(func() {
		if _, err := Run(t.Context(), r.config); err != nil {
			t.Error(err)
		}
	})
	records := []string{"stdout P loading"}
	for n := range 1100 {
		records = append(records, fmt.Sprint("stderr F error ", n))
	}
	_, err := writer.WriteString(cri(records...))
	r.must(err)
	r.eventually("the errors are stored", func() bool { return len(r.store.Messages()) >= len(records) })
}

func TestACutLineGoesOnThoughItsDirectoryWasReplacedByACopy(t *testing.T) {
	t.Parallel()
	r := newRig(t, "logs/app.log")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	r.appendText("logs/app.log", cri("stdout F first"))
	r.resting().s.tracker.close()
	r.appendText("logs/app.log", cri("stdout P paid by "))
	r.rename("logs/app.log", "logs/app.log.1")
	tick()
	r.appendText("logs/app.log", cri("stderr F error"))
	tick()
	r.copyLogs("next", true)
	r.keepTime("logs/app.log.1", "next/app.log.1")
	r.rename("logs", "old")
	r.rename("next", "logs")
	tick()
	r.appendText("logs/app.log", cri("stdout F bob"))
	r.written = []string{"first", "error", "paid by bob"}
	r.start().storesEachLineOnce()
}

func TestACutLineGoesOnInTheNextGenerationThoughItsOwnWasCompressedLater(t *testing.T) {
	t.Parallel()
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
