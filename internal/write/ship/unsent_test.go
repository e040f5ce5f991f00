package ship

import (
	"archive/tar"
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"
)

func tarred(text string) []byte {
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	_ = w.WriteHeader(&tar.Header{Name: "file", Size: int64(len(text))})
	_, _ = w.Write([]byte(text))
	w.Close()
	return archive.Bytes()
}

func TestWhatFollowsATarArchiveIsSent(t *testing.T) {
	t.Parallel()
	a, b, padding := tarred(tied("a")), tarred(tied("b")), make([]byte, 3000)
	for name, parts := range map[string][][]byte{
		"an archive":             {a, padding, b, padding},
		"a compressed one":       {a, gzipped(b)},
		"both compressed":        {gzipped(a), gzipped(b)},
		"compressed, and padded": {gzipped(a), gzipped(b), padding},
		"text":                   {a, []byte(tied("b"))},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "joined")
			r.appendText("joined", string(slices.Concat(parts...)))
			r.written = []string{"a", "b"}
			r.ship()
			r.ship()
			r.check()
			r.pipeIn(string(slices.Concat(parts...)))
			r.written = append(r.written, "a", "b")
			r.ship()
			r.checkInAnyOrder()
		})
	}
}

func TestWhatCannotBeReadAfterATarArchiveIsReported(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.pipeIn(string(gzipped(tarred(tied("a")))) + tied("b"))
	if _, err := Run(t.Context(), r.config); err == nil {
		t.Error("a run that left text unsent succeeded")
	}
}

func TestVersion1StateFindsTheGenerationsOfACompressedLog(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log.gz")
	r.appendText("app.log.gz", string(gzipped(nil)))
	cursor := map[string]any{"path": filename(r.path("app.log.gz")), "family": filename(r.path("app.log")), "device": "1", "inode": "1"}
	tick()
	r.must(saveSealed(r.config.StateDir+"/"+stateFile, "state 1", map[string]any{"stream": "s", "next": 1, "cursors": []any{cursor}}))
	r.reserveInode("app.log.gz")
	r.remove("app.log.gz")
	for _, name := range []string{"app.log.gz.1", "app.log.gz"} {
		tick()
		r.appendText(name, string(gzipped([]byte(tied(name)))))
		r.written = append(r.written, name)
	}
	r.ship()
	r.checkInAnyOrder()
}

func TestACrashLoopsGenerationIsNoCopyOfAnArchive(t *testing.T) {
	t.Parallel()
	crash := func(r *stepper, name string) {
		text := []byte("fatal\n")
		if isArchive(filename(name)) {
			text = gzipped(text)
		}
		tick()
		r.appendText(name, string(text))
		r.written = append(r.written, "fatal")
		tick()
	}
	for name, story := range map[string]struct {
		log  string
		play func(r *stepper)
	}{
		"written compressed": {"app.log.gz", func(r *stepper) {
			for n := range 3 {
				to := fmt.Sprint("app.log.gz-2027010", n+1)
				r.copy("app.log.gz", to)
				r.truncate("app.log.gz")
				crash(r, "app.log.gz")
				r.s.tracker.close()
				*r = *r.resting()
			}
		}},
		"started again": {"app.log", func(r *stepper) {
			r.gzip("app.log")
			r.rest()
			crash(r, "app.log")
		}},
		"copied beside it": {"app.log", func(r *stepper) {
			r.copy("app.log", "app.log.1")
			r.truncate("app.log")
			r.gzip("app.log.1")
			r.rest()
			crash(r, "app.log")
			r.copy("app.log", "app.log.1")
			r.truncate("app.log")
			r.logUntimed("app.log", "healthy")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, story.log)
			crash(&stepper{rig: r}, story.log)
			p := r.resting()
			story.play(p)
			p.storesEachLineOnce()
		})
	}
}

func TestARenamedDirectorysLogIsFinishedAfterARestart(t *testing.T) {
	t.Parallel()
	r := newRig(t, "logs/app.log")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	r.log("logs/app.log", "first")
	r.ship()
	r.must(os.CopyFS(r.path("copy"), os.DirFS(r.path("logs"))))
	r.rename("logs", "old")
	r.rename("copy", "logs")
	r.log("old/app.log", "last words")
	r.ship()
	if got := r.store.Messages(); !slices.Contains(got, "last words") {
		t.Errorf("stored %q", got)
	}
}

// This is logrotate's renamecopy. The bits of polls say after which steps ship looks.
func TestGenerationsThatAreRenamedAndCopiedMayStartAlike(t *testing.T) {
	t.Parallel()
	for polls := range 64 {
		t.Run(fmt.Sprintf("%06b", polls), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "app.log")
			tick := r.clock()
			write := func(steps int) {
				for n := range steps {
					r.logUntimed("app.log", fmt.Sprint("step ", n))
				}
			}
			write(1)
			p := r.resting()
			step := func() {
				tick()
				if polls&1 == 1 {
					p.poll()
				}
				polls >>= 1
			}
			for n, steps := range []int{6, 2, 3, 0} {
				for i := n; i > 0; i-- {
					r.rename(fmt.Sprint("app.log.", i), fmt.Sprint("app.log.", i+1))
				}
				r.reserveInode("app.log")
				r.rename("app.log", "app.log.tmp")
				r.appendText("app.log", "")
				r.copy("app.log.tmp", "app.log.1")
				r.remove("app.log.tmp")
				step()
				write(steps)
				step()
			}
			p.storesEachLineOnce()
		})
	}
}
