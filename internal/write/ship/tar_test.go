package ship

import (
	"archive/tar"
	"bytes"
	"fmt"
	"os"
	"testing"
	"time"
)

// tar returns an archive of some of a directory's files.
func (r *rig) tar(dir string, names ...string) []byte {
	var packed bytes.Buffer
	w := tar.NewWriter(&packed)
	for _, name := range names {
		info, err := os.Stat(r.path(dir + "/" + name))
		r.must(err)
		r.must(w.WriteHeader(&tar.Header{Name: name, Size: info.Size(), ModTime: info.ModTime().Truncate(time.Second)}))
		_, err = w.Write(r.read(dir + "/" + name))
		r.must(err)
	}
	r.must(w.Close())
	return packed.Bytes()
}

// sweep packs some logs into one archive, and empties them.
func (r *rig) sweep(archive string, names ...string) {
	tick()
	r.appendText(archive, string(gzipped(r.tar(".", names...))))
	for _, name := range names {
		r.truncate(name)
	}
}

// leavesUnread runs once. The run must fail, and name an archive.
func (r *rig) leavesUnread(archive string) {
	r.t.Helper()
	r.notices = nil
	if _, err := Run(r.t.Context(), r.config); err == nil || !r.noticed(archive+" unread") {
		r.t.Fatalf("%v, with notices %q", err, r.notices)
	}
	r.checkInAnyOrder()
}

func TestALogThatIsRotatedIntoATarArchiveWaitsToBeUnpacked(t *testing.T) {
	t.Parallel()
	for _, c := range [][2]string{{"a.log", "logs.tgz"}, {"a.log", "a.log.1.gz"}, {"a.log*", "a.log.1.tar.gz"}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			r, archive := newRig(t, c[0]), c[1]
			r.logNow("a.log", "read")
			r.ship()
			r.logNow("a.log", "unread")
			text := r.read("a.log")
			r.appendText("payments.log", "card\n")
			r.sweep(archive, "a.log", "payments.log")
			r.logNow("a.log", "new")
			r.written = []string{"read", "new"}
			r.leavesUnread(archive)
			r.leavesUnread(archive)

			r.appendText("a.log.2", string(text))
			r.remove(archive)
			r.written = append(r.written, "unread")
			r.ship()
			r.checkInAnyOrder()
		})
	}
}

func TestAFollowedLogsTarArchivesAreLeftUnread(t *testing.T) {
	t.Parallel()
	r := newRig(t, "a.log", "old/*")
	r.must(os.Mkdir(r.path("old"), 0o700))
	p := r.resting()
	for night := range 3 {
		archive := fmt.Sprintf("old/%d.tgz", night)
		r.logNow("a.log", archive)
		r.appendText(archive, "") // tar has only just begun
		p.rest()
		r.appendText("payments.log", "card\n")
		r.sweep(archive, "a.log", "payments.log")
		p.storesEachLineOnce()
		if !r.noticed(archive+" unread") || !p.s.report.lost {
			t.Errorf("notices: %q", r.notices)
		}
	}
}

func TestANamedTarArchiveOfALogThatStaysRepeatsNoLine(t *testing.T) {
	t.Parallel()
	for _, read := range []int{0, 20} {
		t.Run(fmt.Sprint(read), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "a.log*")
			if r.logMany("a.log", read); read > 0 {
				r.ship()
			}
			r.logMany("a.log", 1500)
			r.appendText("b.log", "only in the archive\n")
			r.appendText("a.log.1.tgz", string(gzipped(r.tar(".", "a.log", "b.log"))))
			r.logMany("a.log", 1500)
			r.leavesUnread("a.log.1.tgz")
			r.leavesUnread("a.log.1.tgz")
		})
	}
}

func TestABackupThatNobodyNamedFailsNoRun(t *testing.T) {
	t.Parallel()
	r := newRig(t, "a.log")
	r.logNow("a.log", "read")
	r.ship()
	r.appendText("notes.txt", "not asked for\n")
	r.appendText("backup.tar", string(r.tar(".", "a.log", "notes.txt")))
	r.appendText("notes.tar", string(r.tar(".", "notes.txt")))
	r.ship()
	r.rename("a.log", "a.log.1")
	r.logNow("a.log", "new")
	r.ship()
	r.check()
}

func TestAnUnseenGenerationInATarArchiveIsReported(t *testing.T) {
	t.Parallel()
	r := newRig(t, "a.log")
	r.appendText("a.log", "")
	r.ship()
	tick()
	r.appendText("a.log", tied("unseen"))
	r.sweep("logs.tgz", "a.log")
	r.leavesUnread("logs.tgz")
}

func TestAnyOtherNamedTarArchiveIsSentWhole(t *testing.T) {
	t.Parallel()
	r := newRig(t, "a.log*")
	r.logNow("a.log", "read")
	r.ship()
	r.logNow("a.log", "unread")
	r.logNow("b.log", "first")
	r.sweep("a.log.tgz", "b.log", "a.log")
	r.written = append(r.written, "read")
	r.ship() // The log's lines are in the archive, so none is lost.
	r.ship()
	r.checkInAnyOrder()
	if !r.noticed("lines may repeat") || r.noticed("no copy was found") {
		t.Errorf("notices: %q", r.notices)
	}
}

func TestAnArchiveThatIsMadeAgainLosesNoLine(t *testing.T) {
	t.Parallel()
	r := newRig(t, "logs.tgz")
	for round := range 2 {
		for n := range 2 * manyLines {
			r.logNow("a.log", fmt.Sprint("a", round, n))
			r.logNow("b.log", fmt.Sprint("b", round, n))
		}
		r.must(os.WriteFile(r.path("logs.tgz"), gzipped(r.tar(".", "a.log", "b.log")), 0o600))
		r.ship()
	}
	for n := range 2 * manyLines { // A checksum covers only what comes before the first change.
		r.written = append(r.written, fmt.Sprint("b", 0, n))
	}
	r.checkInAnyOrder()
	if !r.noticed("repeats any lines") {
		t.Errorf("notices: %q", r.notices)
	}
}

// Releases up to 0.3.3 read such archives, and may have stopped inside one.
func TestAnEarlierReleasesPlaceInATarArchiveIsKept(t *testing.T) {
	t.Parallel()
	first, sent := tied("first"), tied("sent from b.log")
	for name, mark := range map[string]func(*cursor){
		"skips": func(c *cursor) { c.Skips = [][2]int64{{int64(len(first)), int64(len(first + sent))}} },
		"members": func(c *cursor) {
			c.Members = []sentMember{{int64(len(first)), int64(len(sent)), checkpoint{}.after([]byte(sent)).sum}, {0, 5, 12345}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "logs.tgz")
			r.appendText("a.log", first)
			r.appendText("b.log", sent+tied("last"))
			r.sweep("logs.tgz", "a.log", "b.log")
			p := r.start()
			p.scan()
			mark(p.s.tracker.files[0].cursor)
			r.must(p.s.batch.commit())
			r.written = []string{"first", "last"}
			r.ship()
			r.check()
		})
	}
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

func TestARenamedDirectorysUnseenLinesAreReportedIfOnlyATarArchiveHasThem(t *testing.T) {
	t.Parallel()
	for archive, names := range map[string][]string{
		"app.log.tar.gz": {"app.log"},
		"all.tgz":        {"notes.txt", "app.log.1", "app.log"},
		"all.tar.gz":     {"app.log", "notes.txt", "app.log.1"},
	} {
		for _, stopped := range []bool{false, true} {
			t.Run(fmt.Sprint(archive, " ", stopped), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, "logs/app.log")
				r.must(os.Mkdir(r.path("logs"), 0o700))
				r.appendText("logs/notes.txt", "not asked for\n")
				r.logNow("logs/app.log", "read")
				p := r.resting()
				r.logNow("logs/app.log", "unread")
				r.rename("logs/app.log", "logs/app.log.1")
				tick()
				r.logNow("logs/app.log", "unseen")
				tick()
				r.rename("logs", "old")
				r.must(os.Mkdir(r.path("logs"), 0o700))
				tick()
				r.logNow("logs/app.log", "new")
				r.appendText("old/"+archive, string(gzipped(r.tar("old", names...))))
				for _, name := range names {
					r.reserveInode("old/" + name)
					r.remove("old/" + name)
				}
				if stopped {
					p = p.restart()
					p.scan()
					r.must(p.s.batch.commit())
					p = p.restart()
				}
				r.written = []string{"read", "unread", "new"} // A running shipper holds the first generation open.
				if stopped && len(names) > 1 {
					r.written = []string{"read", "new"}
				}
				p.storesEachLineOnce()
				p.restart().storesEachLineOnce()
				if !r.noticed(archive + " unread") {
					t.Errorf("notices: %q", r.notices)
				}
			})
		}
	}
}
