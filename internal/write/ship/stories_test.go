package ship

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// resting starts a shipper that joins no lines, and lets it see the files as they are.
func (r *rig) resting() *stepper {
	r.config.Join = false
	p := r.start()
	p.rest()
	tick()
	return p
}

// storesEachLineOnce lets a shipper finish, and checks what it has sent.
func (p *stepper) storesEachLineOnce() {
	p.t.Helper()
	p.rest()
	p.sendOutbox()
	p.checkInAnyOrder()
}

// logUntimed is log for lines that carry no time.
func (r *rig) logUntimed(name, message string) {
	r.appendText(name, message+"\n")
	r.written = append(r.written, message)
}

func TestANewNumberedLogThatRepeatsItsNeighbourIsSent(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]string{"worker-1": "worker", "worker_2.log": "worker.log"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "worker*")
			r.log(first, "same")
			p := r.resting()
			r.log(name, "same")
			p.storesEachLineOnce()
		})
	}
}

func TestALogWithAGenerationsNameIsSentOnceItGrowsAsNoCopyDoes(t *testing.T) {
	t.Parallel()
	r := newRig(t, "worker*")
	r.logUntimed("worker.log", "started")
	r.logUntimed("worker.log", "alive")
	p := r.resting()
	r.logUntimed("worker.log.1", "started")
	p.rest()
	r.logUntimed("worker.log.1", "alive")
	r.must(os.Chtimes(r.path("worker.log.1"), time.Time{}, time.Now().Add(time.Minute)))
	p.storesEachLineOnce()
}

// Logrotate's "copy" leaves the same files.
func TestALogThatIsWrittenAtOnceUnderAGenerationsNameIsSent(t *testing.T) {
	t.Parallel()
	r := newRig(t, "worker*")
	r.logUntimed("worker.log", "same")
	p := r.resting()
	r.logUntimed("worker.log.1", "same")
	p.storesEachLineOnce()
}

func TestADirectorysCopyMayShareLittleWithIt(t *testing.T) {
	t.Parallel()
	for name, shared := range map[string][]string{
		"few lines": slices.Repeat([]string{strings.Repeat("filler ", 20)}, manyLines-1),
		"few bytes": numbers(manyLines + 1),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "logs/app.log")
			r.must(os.Mkdir(r.path("logs"), 0o700))
			r.logNow("logs/app.log", shared...)
			p := r.resting()
			r.must(os.CopyFS(r.path("copy"), os.DirFS(r.path("logs"))))
			r.log("logs/app.log", "only in the old")
			p.poll()
			tick()
			r.rename("logs", "logs.old")
			r.rename("copy", "logs")
			r.log("logs/app.log", "only in the new")
			p.storesEachLineOnce()
		})
	}
}

// The bug shows only if the file system's clock stands still between the copy and the renaming, so there are several tries.
func TestADirectoryMayBeCopiedAndReplacedInOneInstant(t *testing.T) {
	t.Parallel()
	for range 20 {
		r := newRig(t, "logs/app.log")
		r.must(os.Mkdir(r.path("logs"), 0o700))
		r.logNow("logs/app.log", "first")
		p := r.resting()
		r.must(os.CopyFS(r.path("copy"), os.DirFS(r.path("logs"))))
		r.rename("logs", "logs.old")
		r.rename("copy", "logs")
		r.log("logs/app.log", "new")
		p.storesEachLineOnce()
	}
}

func TestASmallArchiveMayBeHalfWrittenWhenShipStarts(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	p := r.resting()
	for n, message := range numbers(3) {
		r.log("app.log", message)
		if tick(); n < 2 {
			p.rest()
		}
		packed := string(gzipped(r.read("app.log")))
		r.appendText("app.log.old.gz", packed[:len(packed)/2])
		if tick(); n == 2 {
			p.s.tracker.close()
			p = r.start()
			p.poll()
			tick()
		}
		r.appendText("app.log.old.gz", packed[len(packed)/2:])
		r.truncate("app.log")
		tick()
	}
	p.storesEachLineOnce()
}

func TestAGenerationMayBeUnpackedAndRenamedUnseen(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.logNow("app.log", "first")
	p := r.resting()
	r.logNow("app.log", "second")
	text := r.read("app.log")
	r.rename("app.log", "app.log.1")
	r.gzip("app.log.1")
	r.logNow("app.log", "new")
	tick()
	info, err := os.Stat(r.path("app.log.1.gz"))
	r.must(err)
	r.appendText("app.log.old", string(text))
	r.must(os.Chtimes(r.path("app.log.old"), time.Time{}, info.ModTime()))
	p.storesEachLineOnce()
}

func TestGenerationsOfOneInstantKeepTheirOrder(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.appendText("app.log", "")
	p := r.resting()
	r.log("app.log", "older")
	r.copy("app.log", "app.log-20270101")
	r.truncate("app.log")
	r.log("app.log", "newer")
	r.rename("app.log", "app.log-20270102")
	info, err := os.Stat(r.path("app.log-20270102"))
	r.must(err)
	r.must(os.Chtimes(r.path("app.log-20270101"), time.Time{}, info.ModTime()))
	r.gzip("app.log-20270102")
	r.appendText("app.log", "")
	p.rest()
	r.sendOutbox()
	r.check()
}

// refill copies and truncates a log, and writes its lines and one more before ship looks.
func (p *stepper) refill(to string, lines int) {
	p.copy("app.log", to)
	p.truncate("app.log")
	tick()
	for _, message := range numbers(lines + 1) {
		p.logUntimed("app.log", message)
	}
	p.rest()
	tick()
}

func TestALogThatIsKnownToBeTruncatedMayBeRefilledWithMore(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.logUntimed("app.log", "healthy")
	p := r.resting()
	p.refill("app.log-20270101", 0)
	p.s.tracker.close()
	p = r.resting()
	p.refill("app.log-20270102", 1)
	p.refill("app.log-20270103", 2)
	p.storesEachLineOnce()
}

// Logrotate's "copy", and one more line, leave the same files.
func TestALogMayBeRefilledWithMoreAtItsFirstTruncation(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.logUntimed("app.log", numbers(1)[0])
	p := r.resting()
	p.refill("app.log.1", 1)
	p.storesEachLineOnce()
}

// The second generation's cursor is given up before the archive is whole, and the archive has grown again by then.
func TestASmallArchiveMayBeHalfWrittenAtEveryLook(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.appendText("app.log", "")
	p := r.resting()
	for _, message := range numbers(3) {
		r.log("app.log", message)
		packed := string(gzipped(r.read("app.log")))
		r.appendText("app.log.old.gz", packed[:len(packed)/2])
		tick()
		p.poll()
		tick()
		r.appendText("app.log.old.gz", packed[len(packed)/2:])
		r.truncate("app.log")
	}
	p.storesEachLineOnce()
}
