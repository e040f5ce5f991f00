package ship

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/known"
)

// sweep packs some logs into one archive, and empties them.
func (r *rig) sweep(archive string, names ...string) {
	tick()
	r.appendText(archive, string(gzipped(r.tar(".", names...))))
	for _, name := range names {
		r.truncate(name)
	}
}

func TestAMemberIsNotSkippedForItsName(t *testing.T) {
	t.Parallel()
	r := newRig(t, "a.log")
	r.logNow("a.log", "read")
	r.ship()
	for _, day := range []string{"0101", "0102"} {
		r.logNow("a.log", "unread on "+day)
		r.must(os.Mkdir(r.path(day), 0o700))
		r.rename("a.log", day+"/a.log")
	}
	r.sweep("a.log.1.tar.gz", "0101/a.log", "0102/a.log")
	r.must(os.RemoveAll(r.path("0101")))
	r.must(os.RemoveAll(r.path("0102")))
	r.logNow("a.log", "new")
	r.ship()
	r.checkInAnyOrder()
}

func TestAnArchivesOtherFilesAreNotSent(t *testing.T) {
	known.Bug(t, "bug-ship-sends-unnamed-files-from-tar.md", sweepsSendOnlyTheNamedLog)
}

func sweepsSendOnlyTheNamedLog(t *testing.T) {
	for _, stopped := range []bool{false, true} {
		t.Run(fmt.Sprint(stopped), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "access.log")
			r.must(os.Mkdir(r.path("other"), 0o700))
			r.logNow("access.log", "read")
			p := r.resting()
			for night, unread := range [][]string{{"unread"}, {"unseen"}, nil} {
				r.logNow("access.log", unread...)
				r.appendText("payments.log", "card\n")
				r.appendText("other/access.log", "elsewhere\n")
				r.sweep(fmt.Sprintf("logs-2027010%d.tar.gz", night+1), "access.log", "payments.log", "other/access.log")
				if stopped {
					p = p.restart()
					p.scan()
					r.must(p.s.batch.commit())
					p = p.restart()
				}
				p.storesEachLineOnce()
			}
		})
	}
}

func TestEachLogInAnArchiveGoesOnFromItsOwnCursor(t *testing.T) {
	t.Parallel()
	r := newRig(t, "*.log")
	r.config.Join = false
	for _, message := range []string{"read", "unread"} {
		r.logNow("a.log", "a "+message)
		r.logNow("b.log", "b "+message)
		r.logUntimed("c.log", "c "+message)
		if message == "unread" {
			r.sweep("logs.tgz", "a.log", "b.log", "c.log")
		}
		r.ship()
	}
	r.ship()
	r.checkInAnyOrder()
}

func TestAnArchiveThatIsMadeAgainSendsOnlyWhatIsNew(t *testing.T) {
	t.Parallel()
	r := newRig(t, "logs.tgz")
	r.config.Join = false
	for round := range 3 {
		for n := range 2 * manyLines {
			r.logNow("a.log", fmt.Sprint("a", round, n))
			r.logNow("b.log", fmt.Sprint("b", round, n))
		}
		r.logUntimed("job.log", "done") // Each run of the job says the same.
		r.must(os.WriteFile(r.path("logs.tgz"), gzipped(r.tar(".", "a.log", "b.log", "job.log")), 0o600))
		r.truncate("job.log")
		r.ship()
	}
	r.checkInAnyOrder()
}

func TestAGenerationThatCannotBeUnpackedIsReported(t *testing.T) {
	t.Parallel()
	r := newRig(t, "a.log")
	r.log("a.log", "read")
	r.ship()
	tick()
	r.appendText("a.log.1.zip", "PK\x03\x04 and so on")
	r.appendText("b.log.1.zip", "PK\x03\x04 and so on")
	r.ship()
	if !r.noticed("a.log.1.zip") || r.noticed("b.log.1.zip") {
		t.Errorf("notices: %q", r.notices)
	}
}

// The generations stay, and the archive beside them has lines that have yet to be read from them.
func TestAnArchiveOfUnreadGenerationsRepeatsNoLine(t *testing.T) {
	for _, count := range []int{1, 2 * manyLines} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "*.log", "old/*")
			r.must(os.Mkdir(r.path("old"), 0o700))
			logBoth := func(what string) {
				for n := range count {
					r.logNow("a.log", fmt.Sprint("a ", what, n))
					r.logNow("b.log", fmt.Sprint("b ", what, n))
				}
			}
			logBoth("read")
			p := r.resting()
			var names []string
			for night := range 3 {
				logBoth(fmt.Sprint("unread in night ", night))
				for _, log := range []string{"b.log", "a.log"} {
					names = slices.Insert(names, 0, fmt.Sprint("old/", log, "-2027010", night+1))
					r.rename(log, names[0])
				}
				tick()
				r.appendText(fmt.Sprintf("old/all-%d.tgz", night), string(gzipped(r.tar(".", names...))))
				logBoth(fmt.Sprint("new in night ", night))
				p = p.restart()
				p.storesEachLineOnce()
			}
		})
	}
}

// Neither has been read, so neither may leave the text to the other.
func TestALogAndAnArchiveThatStartsWithItAreSentOnce(t *testing.T) {
	for _, archive := range []string{"a.log.1.gz", "a.log.1.tar.gz"} {
		t.Run(archive, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "a.log*")
			r.logMany("a.log", 2*manyLines)
			r.logNow("b.log", "only in the archive")
			r.appendText(archive, string(gzipped(r.tar(".", "a.log", "b.log"))))
			r.start().storesEachLineOnce()
		})
	}
}

func TestARenamedDirectorysUnseenLogAndItsArchiveAreSentOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, "logs/a.log*")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	r.logNow("logs/a.log", "read")
	r.ship()
	r.rename("logs/a.log", "logs/a.log.1")
	tick()
	r.logMany("logs/a.log", 2*manyLines)
	tick()
	r.rename("logs", "before")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	r.appendText("logs/a.log.1.gz", string(gzipped(r.tar("before", "a.log"))))
	r.logNow("logs/a.log", "new")
	r.start().storesEachLineOnce()
}

func TestATarOfALogWithUnreadLinesRepeatsNone(t *testing.T) {
	known.Bug(t, "bug-ship-repeats-from-tar-of-unread-log.md", func(t *testing.T) {
		for name, then := range map[string]func(r *rig){
			"the log grows": func(r *rig) { r.logMany("a.log", 1500) },
			"a second tar follows": func(r *rig) {
				r.logNow("a.log", "one more")
				r.sweep("old/2.tgz", "a.log")
			},
		} {
			t.Run(name, func(t *testing.T) {
				r := newRig(t, "a.log")
				r.must(os.Mkdir(r.path("old"), 0o700))
				r.logMany("a.log", 20)
				r.ship()
				r.config.Inputs = append(r.config.Inputs, r.path("old/*"))
				r.logMany("a.log", 1500)
				r.appendText("old/1.tgz", string(gzipped(r.tar(".", "a.log"))))
				then(r)
				r.ship()
				r.checkInAnyOrder()
			})
		}
	})
}

func TestLogsThatAreRenamedIntoOneTarAreNotReportedAsLost(t *testing.T) {
	known.Bug(t, "bug-ship-reports-loss-of-log-in-shared-tar.md", func(t *testing.T) {
		r := newRig(t, "*.log", "old/*")
		r.must(os.Mkdir(r.path("old"), 0o700))
		r.appendText("old/empty", "")
		names := []string{"b.log", "a.log"}
		for _, name := range names {
			r.logNow(name, "read from "+name)
		}
		r.ship()
		for _, name := range names {
			r.logNow(name, "unread in "+name)
			r.reserveInode(name)
			r.rename(name, "old/"+name+"-20270101")
			r.appendText(name, "")
		}
		r.appendText("old/all.tar", string(r.tar("old", "b.log-20270101", "a.log-20270101")))
		for _, name := range names {
			r.remove("old/" + name + "-20270101")
		}
		r.ship()
		r.checkInAnyOrder()
	})
}
