package ship

import (
	"fmt"
	"os"
	"testing"
)

func TestALogMayBeRotatedJustBeforeItsDirectoryIsRenamed(t *testing.T) {
	t.Parallel()
	r := newRig(t, "logs/app.log")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	r.log("logs/app.log", "read")
	p := r.resting()
	r.log("logs/app.log", "unread")
	r.copy("logs/app.log", "logs/app.log.1")
	r.truncate("logs/app.log")
	r.log("logs/app.log", "next")
	r.rename("logs", "old")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	r.log("logs/app.log", "new")
	p.storesEachLineOnce()
}

// Two rotations go unseen. The directory's successor is empty or a copy, and the program goes on in both.
func TestARenamedDirectorysUnseenGenerationsAreSentOnce(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"logs/app.log", "logs/*"} {
		for n := range 32 {
			truncates, compresses, isCopied, restarts := n&1 != 0, n&2 != 0, n&4 != 0, n&8 != 0
			t.Run(fmt.Sprintf("%s %05b", pattern[len("logs/"):], n), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, pattern)
				r.must(os.Mkdir(r.path("logs"), 0o700))
				r.logNow("logs/app.log", "read")
				p := r.resting()
				names := []string{"logs/app.log-20270101", "logs/app.log-20270102"}
				if n&16 != 0 {
					names = []string{"logs/app.2.log", "logs/app.1.log"}
				}
				for _, to := range names {
					r.logNow("logs/app.log", "last in "+to)
					tick()
					if truncates {
						r.copy("logs/app.log", to)
						r.truncate("logs/app.log")
					} else {
						r.rename("logs/app.log", to)
					}
					if compresses {
						r.gzip(to)
					}
					tick()
					r.logNow("logs/app.log", "after "+to)
				}
				if tick(); isCopied {
					r.copyLogs("next", false)
				} else {
					r.must(os.Mkdir(r.path("next"), 0o700))
				}
				tick()
				r.rename("logs", "old")
				r.rename("next", "logs")
				for round := range 3 {
					if restarts {
						p.s.tracker.close()
						p = r.start()
					}
					r.logNow("old/app.log", fmt.Sprint("old ", round))
					r.logNow("logs/app.log", fmt.Sprint("new ", round))
					p.rest()
				}
				p.storesEachLineOnce()
			})
		}
	}
}

func TestARenamedDirectoryMayBeCompressed(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"logs/app.log", "logs/*"} {
		for n := range 4 {
			isCopied, isTarred := n&1 != 0, n&2 != 0
			t.Run(fmt.Sprintf("%s %02b", pattern[len("logs/"):], n), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, pattern)
				r.must(os.Mkdir(r.path("logs"), 0o700))
				r.logNow("logs/app.log", "read")
				r.resting().s.tracker.close()
				r.rename("logs/app.log", "logs/app.log.1")
				tick()
				r.logNow("logs/app.log", "unseen")
				if tick(); isCopied {
					r.copyLogs("next", true)
					r.keepTime("logs/app.log.1", "next/app.log.1")
				} else {
					r.must(os.Mkdir(r.path("next"), 0o700))
				}
				r.rename("logs", "old")
				r.rename("next", "logs")
				tick()
				r.logNow("logs/app.log", "new")
				if isTarred {
					r.appendText("old/app.log.tar.gz", string(gzipped(r.tar("old", "app.log", "app.log.1"))))
				} else {
					r.gzip("old/app.log")
					r.gzip("old/app.log.1")
				}
				r.start().storesEachLineOnce()
			})
		}
	}
}

func TestARenamedDirectoryGivesOnlyWhatWasAskedFor(t *testing.T) {
	t.Parallel()
	r := newRig(t, "logs/*.log")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	r.appendText("logs/app.log.1", tied("rotated before it was asked for"))
	tick()
	r.logNow("logs/app.log", "read")
	p := r.resting()
	r.copy("logs/app.log", "logs/app.log.bak")
	r.appendText("logs/notes.txt", tied("no log"))
	r.logNow("logs/other.log", "a new log")
	r.rename("logs", "old")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	p.rest()
	r.appendText("old/late.log", tied("never had a name that was asked for"))
	p.s.tracker.close()
	r.resting().storesEachLineOnce()
}

func TestAGlobMayNameTheRenamedDirectoryToo(t *testing.T) {
	t.Parallel()
	r := newRig(t, "*/app.log")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	r.logNow("logs/app.log", "read")
	p := r.resting()
	r.rename("logs/app.log", "logs/app.log.1")
	r.logNow("logs/app.log", "next")
	tick()
	r.copy("logs/app.log", "logs/app.log.bak")
	r.rename("logs", "old")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	r.logNow("logs/app.log", "new")
	p.storesEachLineOnce()
}

// The orphan log and its rotated copy must not each leave their common line to the other.
func TestARenamedDirectorysCopyMayBeRotatedToANameThatIsNotKnownYet(t *testing.T) {
	t.Parallel()
	r := newRig(t, "logs/app.log")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	r.logNow("logs/app.log", "read")
	p := r.resting()
	r.copy("logs/app.log", "logs/app.1.log")
	r.remove("logs/app.log")
	tick()
	r.logNow("logs/app.log", "in both")
	tick()
	r.copyLogs("next", false)
	r.rename("logs", "old")
	r.rename("next", "logs")
	tick()
	r.logNow("logs/app.log", "only in the copy")
	r.remove("logs/app.1.log")
	r.rename("logs/app.log", "logs/app.1.log")
	r.appendText("logs/app.log", "")
	p.storesEachLineOnce()
}

// A copy of the directory leaves the same files, so the line is sent with a notice.
func TestAnUnseenLogMaySayTheSameAsItsSuccessorInANewDirectory(t *testing.T) {
	t.Parallel()
	r := newRig(t, "logs/app.log")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	r.logUntimed("logs/app.log", "healthy")
	p := r.resting()
	r.rename("logs/app.log", "logs/app.log.1")
	r.logUntimed("logs/app.log", "crash")
	r.rename("logs", "old")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	r.logUntimed("logs/app.log", "crash")
	p.storesEachLineOnce()
	if !r.noticed("nothing shows that they are the same lines") {
		t.Errorf("notices: %q", r.notices)
	}
}

func TestARenamedDirectorysGenerationMaySayTheSameAsTheNewLog(t *testing.T) {
	t.Parallel()
	r := newRig(t, "logs/app.log")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	r.logUntimed("logs/app.log", "healthy")
	p := r.resting()
	r.rename("logs/app.log", "logs/app.log.2")
	r.logUntimed("logs/app.log.1", "crash")
	r.rename("logs", "old")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	r.logUntimed("logs/app.log", "crash")
	p.storesEachLineOnce()
}

// Another program's directory beside the log's leaves the same files.
func TestADirectoryThatMayHaveComeAndGoneUnseenIsReported(t *testing.T) {
	t.Parallel()
	r := newRig(t, "logs/app.log")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	r.log("logs/app.log", "read")
	p := r.resting()
	for _, to := range []string{"a", "b"} {
		r.rename("logs", to)
		r.must(os.Mkdir(r.path("logs"), 0o700))
		r.log("logs/app.log", "after "+to)
	}
	r.written = []string{"read", "after b"}
	p.storesEachLineOnce()
	if !r.noticed("logs has been replaced") {
		t.Errorf("notices: %q", r.notices)
	}
}

// The job's second run is new, although its lines are in the old directory. A copy of that directory leaves the same files.
func TestAJobMayRepeatItselfInANewDirectoryThatIsRotatedUnseen(t *testing.T) {
	t.Parallel()
	r := newRig(t, "logs/app.log")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	r.logUntimed("logs/app.log", "same")
	p := r.resting()
	r.rename("logs", "old")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	r.logUntimed("logs/app.log", "same")
	r.logUntimed("logs/app.log", "more")
	r.rename("logs/app.log", "logs/app.log.1")
	r.appendText("logs/app.log", "")
	p.storesEachLineOnce()
}
