package ship

import (
	"crypto/rand"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/short"
)

func (r *rig) spooledBytes() (total int64) {
	paths, _ := filepath.Glob(filepath.Join(r.config.StateDir, spoolPrefix+"*", "0*"))
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			total += info.Size()
		}
	}
	return total
}

func randomText(words int) (text string) {
	for range words {
		text += rand.Text()
	}
	return text
}

func TestASpoolDoesNotGrowWithItsStream(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t)
	var text strings.Builder
	for text.Len() < 6*partBytes {
		message := randomText(40)
		r.written = append(r.written, message)
		text.WriteString(tied(message))
	}
	reader, writer, err := os.Pipe()
	r.must(err)
	defer reader.Close()
	r.config.Inputs, r.config.Stdin, r.config.OutboxBytes = []string{"-"}, reader, partBytes
	var running sync.WaitGroup
	running.Go(func() {
		if _, err := Run(t.Context(), r.config); err != nil {
			t.Error(err)
		}
	})
	_, err = writer.WriteString(text.String())
	r.must(err)
	r.eventually("the spool has shrunk", func() bool { return len(r.store.Messages()) > len(r.written)*9/10 && r.spooledBytes() < 2*partBytes })
	r.must(writer.Close())
	running.Wait()
	r.checkInAnyOrder()
}

func TestANewWriterOfANamedPipeDoesNotFinishTheLastOnesLine(t *testing.T) {
	t.Parallel()
	r := newRig(t, "fifo")
	r.must(syscall.Mkfifo(r.path("fifo"), 0o600))
	id, _ := pipeIdentity(os.Stat(r.path("fifo")))
	left := newSpool(r.config.StateDir, origin{identity: id, Name: "fifo"})
	r.must(left.makeRoom())
	_, err := left.part.WriteString("cut sho")
	r.must(err)
	left.close()
	r.written = []string{"cut sho"}
	stop := r.follow()
	r.await()
	r.must(os.WriteFile(r.path("fifo"), []byte(tied("new")), fs.ModePerm))
	r.written = append(r.written, "new")
	r.await()
	stop()
	r.checkInAnyOrder()
}

// leaveSpool makes what a run leaves that is killed after it has taken some text from a pipe.
func (r *rig) leaveSpool(dir string, pipe *os.File, boot, text string) *spool {
	from, _ := originOf(pipe)
	from.Boot, from.Name = boot, "-"
	r.must(os.MkdirAll(dir, 0o700))
	left := newSpool(dir, from)
	left.resize(pipe)
	r.must(left.makeRoom())
	_, err := left.part.WriteString(text)
	r.must(err)
	left.close()
	return left
}

// pipeIn gives the next run a pipe that holds some text, and has ended.
func (r *rig) pipeIn(text string) *os.File {
	reader, writer, err := os.Pipe()
	r.must(err)
	r.t.Cleanup(func() { reader.Close() })
	_, err = writer.WriteString(text)
	r.must(err)
	r.must(writer.Close())
	r.config.Inputs, r.config.Stdin, r.config.Join = []string{"-"}, reader, false
	return reader
}

// restartOnNamedPipe runs on a named pipe in which text is waiting, after a run that died inside a line.
func (r *rig) restartOnNamedPipe(waiting string, newWriter bool) {
	r.must(syscall.Mkfifo(r.path("fifo"), 0o600))
	writer, err := os.OpenFile(r.path("fifo"), os.O_RDWR, 0)
	r.must(err)
	r.leaveSpool(r.config.StateDir, writer, bootID(), "cut sho")
	if newWriter {
		r.must(writer.Close())
		writer, err = os.OpenFile(r.path("fifo"), os.O_RDWR, 0)
		r.must(err)
	}
	defer writer.Close()
	_, err = writer.WriteString(waiting)
	r.must(err)
	stop := r.follow()
	r.await()
	stop()
}

func TestAWriterThatWaitsAtANamedPipeMayBeNew(t *testing.T) {
	t.Parallel()
	r := newRig(t, "fifo")
	r.written = []string{"cut sho", "new"}
	r.restartOnNamedPipe(tied("new"), true)
	r.checkInAnyOrder()
}

func TestANamedPipesOldWriterFinishesItsLine(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	r := newRig(t, "fifo")
	r.written = []string{"cut short"}
	r.restartOnNamedPipe("rt\n", false)
	r.check()
}

func TestAPipesNumberMeansNothingAfterTheMachineRestarts(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.leaveSpool(r.config.StateDir, r.pipeIn("new\n"), "an earlier boot", "cut sho")
	r.written = []string{"cut sho", "new"}
	r.ship()
	if r.checkInAnyOrder(); !r.noticed("the machine has restarted") {
		t.Errorf("the notices are %q", r.notices)
	}
}

func TestARunFindsItsSpoolAmongTheSharedDirectories(t *testing.T) {
	t.Parallel()
	if bootID() == "" {
		t.Skip("this system's pipes are not resumed")
	}
	r := newRig(t)
	r.config.Shared = true
	r.leaveSpool(filepath.Join(r.config.StateDir, "cluster-c", sparePrefix+"1"), r.pipeIn("rt\n"), bootID(), "cut sho")
	r.written = []string{"cut short"}
	r.ship()
	r.check()
}

func TestALineLongAfterAKilledRunsLastTakesThePresent(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	left := r.leaveSpool(r.config.StateDir, r.pipeIn("panic\n"), bootID(), "2021-01-01T00:00:00Z started\n")
	began := time.Now().Add(-time.Minute)
	r.must(os.Chtimes(left.partPath(0), began, began))
	r.ship()
	if lines := r.store.Records(); len(lines) != 2 || lines[1].Time < began.UnixNano() {
		t.Errorf("stored %v", lines)
	}
}

func TestAFullDiskIsClearedBySendingBeforeASpoolIsRead(t *testing.T) {
	t.Parallel()
	if missing("/dev/full") {
		t.Skip("this system has no /dev/full")
	}
	r := newRig(t, "app.log")
	r.log("app.log", "in the outbox")
	r.start().poll()
	r.leaveSpool(r.config.StateDir, r.pipeIn(""), "", "in the spool\n")
	r.written = append(r.written, "in the spool")
	full := filepath.Join(r.config.StateDir, stateFile+".new")
	r.must(os.Symlink("/dev/full", full))
	makeRoom := sync.OnceValue(func() error { return os.Remove(full) })
	r.proxy.Store(new(func(http.ResponseWriter, *http.Request) bool { return makeRoom() != nil }))
	r.ship()
	r.checkInAnyOrder()
}

func TestASpoolThatCannotBeReadDoesNotHoldUpARun(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	left := r.leaveSpool(r.config.StateDir, r.pipeIn("new\n"), "", "")
	r.must(os.Symlink("nowhere", left.partPath(1)))
	r.written = []string{"new"}
	if _, err := Run(t.Context(), r.config); err == nil || missing(filename(left.dir)) {
		t.Errorf("the spool must be kept, and reported: %v", err)
	}
	r.check()
}

func TestAWholeSpoolLeavesRoomForRequests(t *testing.T) {
	t.Parallel()
	s := spool{dir: t.TempDir()}
	if s.end = freeBytes(s.dir) / 2 * 3; s.end > 0 && !s.isTooLarge() {
		t.Error("a spool that is larger than its disk's free room is kept")
	}
}

func TestRoomThatExt4KeepsForItselfIsNotUsable(t *testing.T) {
	t.Parallel()
	const mib = 1 << 20
	for _, c := range []struct {
		available, free, want int64
		root                  bool
	}{{10 * mib, 26 * mib, 10 * mib, true}, {0, 16 * mib, 0, true}, {0, 516 * mib, 500 * mib, true}, {0, 516 * mib, 0, false}, {3 * mib, 3 * mib, 3 * mib, true}} {
		if got := usableBytes(c.available, c.free, c.root); got != c.want {
			t.Errorf("%+v gives %d", c, got)
		}
	}
}
