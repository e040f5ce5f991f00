package ship

import (
	"os"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestARenamedDirectorysUnseenLinesMayBeLeftOnlyInATarArchive(t *testing.T) {
	known.Bug(t, "bug-ship-skips-tar-in-renamed-directory.md", func(t *testing.T) {
		r := newRig(t, "logs/app.log")
		r.must(os.Mkdir(r.path("logs"), 0o700))
		r.logNow("logs/app.log", "read")
		r.resting().s.tracker.close()
		r.rename("logs/app.log", "logs/app.log.1")
		tick()
		r.logNow("logs/app.log", "unseen")
		tick()
		r.rename("logs", "old")
		r.must(os.Mkdir(r.path("logs"), 0o700))
		tick()
		r.logNow("logs/app.log", "new")
		r.appendText("old/app.log.tar.gz", string(gzipped(tarred(string(r.read("old/app.log"))))))
		r.reserveInode("old/app.log")
		r.remove("old/app.log")
		r.start().storesEachLineOnce()
	})
}

func TestAContainersCutLineWaitsForAGenerationThatIsStillEmpty(t *testing.T) {
	r := newRig(t, "0.log")
	r.appendText("0.log", cri("stdout F first", "stdout P paid by "))
	p := r.resting()
	r.rename("0.log", "0.log.20270105-100000")
	write := r.writer("0.log", os.O_APPEND)
	p.rest()
	write(cri("stdout F bob"))
	r.written = []string{"first", "paid by bob"}
	p.storesEachLineOnce()
}

func TestACrashLoopsDirectoryMayBeCopiedTwice(t *testing.T) {
	r := newRig(t, "logs/app.log")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	job := func() {
		r.logUntimed("logs/app.log", "2026-12-01 10:00:00 build 1.2")
		r.logUntimed("logs/app.log", "fatal: no config")
		tick()
	}
	rotate := func() {
		r.rename("logs/app.log", "logs/app.log.1")
		r.appendText("logs/app.log", "")
		r.gzip("logs/app.log.1")
		tick()
	}
	swap := func(old string, archives ...string) {
		r.copyLogs("next", true)
		for _, name := range archives {
			r.keepTime("logs/"+name, "next/"+name)
		}
		r.rename("logs", old)
		r.rename("next", "logs")
		tick()
	}
	job()
	job()
	p := r.resting()
	rotate()
	p.rest()
	swap("old", "app.log.1.gz")
	p.rest()
	job()
	r.rename("logs/app.log.1.gz", "logs/app.log.2.gz")
	rotate()
	swap("older", "app.log.1.gz", "app.log.2.gz")
	job()
	job()
	p.storesEachLineOnce()
}
