package ship

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/shardlight/shardlight/internal/testing/short"
)

func (r *rig) spare(name string) string {
	r.config.Shared = true
	return filepath.Join(r.config.StateDir, "cluster-c", sparePrefix+name)
}

func wide(text []byte) []byte {
	out, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(text)
	return out
}

// randomLines returns text that hardly compresses, and expects its lines.
func (r *rig) randomLines(size int) (text []byte) {
	for len(text) < size {
		message := randomText(4)
		r.written = append(r.written, message)
		text = append(text, tied(message)...)
	}
	return text
}

func TestAnotherRunLeavesASpoolWhosePipeGoesOn(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	own := r.pipeIn("rt\n")
	r.leaveSpool(r.spare("1"), own, bootID(), "cut sho")
	r.pipeIn("another's\n")
	r.ship()
	r.config.Stdin = own
	r.ship()
	r.written = []string{"another's", "cut short"}
	r.checkInAnyOrder()
}

func TestAnotherRunSendsTheWholeLinesOfASpoolWhosePipeGoesOn(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	for name, pack := range map[string]func([]byte) []byte{"plain": func(text []byte) []byte { return text }, "gzip": gzipped, "UTF-16": wide} {
		for _, shared := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				r := newRig(t)
				data, dir := string(pack(r.randomLines(3<<18))), r.config.StateDir
				if shared {
					dir = r.spare("0")
				}
				cut := len(data) - 3001
				own := r.pipeIn(data[cut:])
				r.leaveSpool(dir, own, bootID(), data[:cut])
				r.pipeIn("")
				r.ship()
				r.ship()
				if got := len(r.store.Messages()); got < len(r.written)*9/10 {
					t.Errorf("the other run sent %d of %d lines", got, len(r.written))
				}
				r.config.Stdin = own
				if name == "plain" {
					r.ship()
					r.check()
				} else if _, err := Run(t.Context(), r.config); err == nil || !r.noticed("cannot be resumed") {
					t.Errorf("%v, with notices %q", err, r.notices)
				}
			})
		}
	}
}

func TestAnotherRunEndsASpoolThatNobodyCanGoOnWith(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	reader, writer, err := os.Pipe()
	r.must(err)
	defer writer.Close()
	left := r.leaveSpool(r.spare("1"), reader, bootID(), "unended")
	r.must(reader.Close())
	r.eventually("no process that is being started has the pipe", func() bool { return !left.mayGoOn() })
	r.pipeIn("")
	r.ship()
	r.written = []string{"unended"}
	r.check()
}

func TestAnotherUsersPipeIsAwaitedForAWhile(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	left := r.leaveSpool(r.config.StateDir, r.pipeIn(""), bootID(), "unended")
	left.origin.Link, left.origin.Foreign = "pipe:[0]", true
	recent := left.mayGoOn()
	r.must(os.Chtimes(left.partPath(0), time.Time{}, time.Now().Add(-foreignPatience)))
	if old := left.mayGoOn(); !recent || old {
		t.Errorf("a recent spool is awaited: %t; an old one: %t", recent, old)
	}
}

func TestARunWaitsForTheDirectoryThatHasItsSpool(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.leaveSpool(r.spare("1"), r.pipeIn("rt\n"), bootID(), "cut sho")
	locked, err := tryLock(r.spare("1"))
	r.must(err)
	defer locked.Close()
	r.follow()
	r.eventually("the run waits, or goes on without it", func() bool { return r.noticed("waiting for another") || len(r.store.Messages()) > 0 })
	r.must(locked.Close())
	r.written = []string{"cut short"}
	r.await()
	r.check()
}

// One killed run had two pipes, and each now has a run of its own.
func TestARunDoesNotWaitForEverForOneThatReadsAnotherPipe(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t)
	other, dir, err := lock(t.Context(), filepath.Dir(r.spare("0")), true, nil, nil)
	r.must(err)
	defer other.Close()
	r.leaveSpool(dir, r.pipeIn("second\n"), bootID(), "first\n")
	r.follow()
	r.eventually("the run reads its pipe", func() bool { return len(r.store.Messages()) > 0 })
}

func TestARunTakesNoDirectoryThatAnotherMayComeBackTo(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.leaveSpool(r.spare("0"), r.pipeIn("rt\n"), bootID(), "cut sho")
	r.pipeIn("")
	if progress, err := Run(t.Context(), r.config); err != nil || progress.StateDir == r.spare("0") {
		t.Errorf("%+v, %v", progress, err)
	}
}

// The supervisor keeps the pipe, and the writer leaves while no ship runs.
func TestAResumedNamedPipeEndsWithItsWriter(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	for rest, want := range map[string]string{"": "cut sho", "rt": "cut short"} {
		r := newRig(t, "fifo")
		r.must(syscall.Mkfifo(r.path("fifo"), 0o600))
		kept, err := openPipe(r.path("fifo"))
		r.must(err)
		defer kept.Close()
		r.leaveSpool(r.config.StateDir, kept, bootID(), "cut sho")
		r.must(os.WriteFile(r.path("fifo"), []byte(rest), 0o600))
		stop := r.follow()
		r.written = []string{want}
		r.await()
		stop()
		r.check()
	}
}

func TestAStreamThatTheDiskCannotKeepIsStillSent(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.config.short = true
	r.pipeIn(string(gzipped(tarred(string(r.randomLines(10 << 10))))))
	r.ship()
	r.check()
	if !r.noticed("no room") || strings.Contains(strings.Join(r.notices, ""), "cannot read") {
		t.Errorf("notices: %q", r.notices)
	}
}
