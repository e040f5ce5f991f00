package ship

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

func TestACompressorMayKeepOnlyWholeSeconds(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.log("app.log", "unread")
	written := time.Now().Add(-time.Hour).Truncate(time.Second)
	r.must(os.Chtimes(r.path("app.log"), written, written.Add(time.Second/2)))
	p := r.start()
	p.scan()
	r.must(p.s.batch.commit())
	r.rename("app.log", "app.log.1")
	r.gzip("app.log.1")
	r.must(os.Chtimes(r.path("app.log.1.gz"), written, written))
	r.log("app.log", "new")
	r.ship()
	r.check()
}

func TestRotationThroughATemporaryName(t *testing.T) {
	t.Parallel()
	for name, rotate := range map[string]func(r *rig, poll func()){
		"as the kubelet does": func(r *rig, poll func()) {
			r.rename("0.log", "0.log.20270105-100000")
			packed := gzipped(r.read("0.log.20270105-100000"))
			for _, n := range []int{0, 12, len(packed)} {
				r.must(os.WriteFile(r.path("0.log.20270105-100000.tmp"), packed[:n], 0o600))
				poll()
			}
			r.rename("0.log.20270105-100000.tmp", "0.log.20270105-100000.gz")
			poll()
			r.remove("0.log.20270105-100000")
		},
		"as renamecopy does": func(r *rig, poll func()) {
			r.rename("0.log", "0.log.tmp")
			poll()
			r.copy("0.log.tmp", "0.log.1")
			poll()
			r.remove("0.log.tmp")
		},
		"as Logback does": func(r *rig, poll func()) {
			r.log("0.2027-01-05.0.log123456.tmp", "never seen under the log's name")
			poll()
			r.appendText("0.2027-01-05.0.log.gz", string(gzipped(r.read("0.2027-01-05.0.log123456.tmp"))))
			poll()
			r.remove("0.2027-01-05.0.log123456.tmp")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runningOrStopped(t, "*", func(r *rig, poll func()) {
				r.log("0.log", "first")
				poll()
				rotate(r, poll)
				r.log("0.log", "new")
			})
		})
	}
}

func TestCompressedCopiesOfALiveLogAreNotSent(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"app.log", "app.log*"} {
		runningOrStopped(t, pattern, func(r *rig, poll func()) {
			r.logNow("app.log", "first")
			poll()
			for n, name := range []string{"app.log.2", "app.log.1", "app.log.bak"} {
				r.logNow("app.log", fmt.Sprint(n))
				r.copy("app.log", name)
				r.gzip(name)
				r.logNow("app.log", "after "+name)
				poll()
			}
			r.truncate("app.log")
			r.logNow("app.log", "new")
		})
	}
}

func TestAGenerationThatIsUnpackedBesideItselfIsNotSent(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.logNow("app.log", "first")
	r.ship()
	tick()
	r.logNow("app.log", "second")
	text := r.read("app.log")
	r.rename("app.log", "app.log.1")
	r.gzip("app.log.1")
	r.logNow("app.log", "new")
	r.ship()
	tick()
	r.appendText("app.log.1", string(text))
	r.ship()
	r.check()
}

func TestALogThatHadAnotherNameMayBeCopiedAndTruncated(t *testing.T) {
	t.Parallel()
	for how, move := range map[string]func(r *rig, poll func()) string{
		"put back": func(r *rig, poll func()) string {
			r.rename("a/app.log", "a/app.log.1")
			poll()
			r.rename("a/app.log.1", "a/app.log")
			return "a/app.log"
		},
		"renamed":             func(r *rig, _ func()) string { r.rename("a/app.log", "a/svc.log"); return "a/svc.log" },
		"its directory moved": func(r *rig, _ func()) string { r.rename("a", "b"); return "b/app.log" },
		"through a link": func(r *rig, _ func()) string {
			r.link(".current", "a")
			r.config.Inputs = []string{r.path(".current/app.log")}
			return "a/app.log"
		},
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			runningOrStopped(t, "[ab]/*.log", func(r *rig, poll func()) {
				r.must(os.Mkdir(r.path("a"), 0o700))
				r.log("a/app.log", "first")
				poll()
				name := move(r, poll)
				for n := range 2 {
					poll()
					r.log(name, fmt.Sprint("unread ", n))
					r.copy(name, fmt.Sprint(name, ".", 2-n))
					poll()
					r.truncate(name)
					r.log(name, fmt.Sprint("new ", n))
				}
			})
		})
	}
}

// A name that is too long fails for every user, as a directory that cannot be entered does for most.
func TestAGenerationThatCannotBeReachedEndsTheRun(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	dir := ""
	for len(r.path(dir)) < 3900 {
		dir += "/" + strings.Repeat("d", 50)
	}
	r.must(os.MkdirAll(r.path(dir), 0o700))
	r.config.Inputs = []string{r.path(dir + "/app.log")}
	r.log(dir+"/app.log", "first")
	root, err := os.OpenRoot(r.path(dir))
	r.must(err)
	defer root.Close()
	r.must(root.WriteFile("app.log."+strings.Repeat("1", 240), nil, 0o600))
	if _, err := Run(t.Context(), r.config); err == nil || !r.noticed("too long") {
		t.Errorf("%v, with notices %q", err, r.notices)
	}
	r.check()
}

func TestALiveLogThatIsNotPlainTextMayBeCopiedAndTruncated(t *testing.T) {
	t.Parallel()
	for name, encode := range map[string]func(text string, first bool) string{
		"gzip": func(text string, _ bool) string { return string(gzipped([]byte(text))) },
		"UTF-16": func(text string, first bool) string {
			wide := strings.Join(strings.Split(text, ""), "\x00") + "\x00"
			if first {
				return "\xff\xfe" + wide
			}
			return wide
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runningOrStopped(t, "app.log", func(r *rig, poll func()) {
				log := func(message string, first bool) {
					r.appendText("app.log", encode(tied(message), first))
					r.written = append(r.written, message)
				}
				log("first", true)
				for n := 3; n > 0; n-- {
					poll()
					log(fmt.Sprint("unread ", n), false)
					r.copy("app.log", fmt.Sprint("app.log.", n))
					if n == 2 {
						poll()
					}
					r.truncate("app.log")
					if n == 1 {
						poll()
					}
					log(fmt.Sprint("new ", n), true)
				}
			})
		})
	}
}

func TestAnOlderGenerationWithTheSameHeaderDoesNotBlockRsync(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.appendText("app.log.1", tied(header)+tied("not asked for"))
	tick()
	r.log("app.log", header, "first")
	r.must(os.Chtimes(r.path("app.log"), time.Time{}, time.Now().Add(-2*time.Hour)))
	p := r.start()
	p.poll()
	tick()
	r.gzip("app.log.1")
	r.age("app.log.1.gz", time.Hour)
	r.written = append(r.written, "second")
	r.replace("app.log", append(r.read("app.log"), tied("second")...))
	p.poll()
	r.ship()
	r.check()
}

func TestADamagedCopyOfAnUnfinishedLogIsReported(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.log("app.log", numbers(20_000)...)
	r.ship()
	r.appendText("app.log", tied("unread"))
	packed := gzipped(r.read("app.log"))
	r.appendText("app.log.1.gz", string(packed[:len(packed)/2]))
	r.must(os.Chtimes(r.path("app.log.1.gz"), time.Time{}, time.Now().Add(time.Hour)))
	r.truncate("app.log")
	if _, err := Run(t.Context(), r.config); err == nil || !r.noticed("app.log.1.gz: unexpected EOF") {
		t.Errorf("%v, with notices %q", err, r.notices)
	}
	r.check()
}

func TestADirectoryThatIsReplacedByItsCopyIsNotSentAgain(t *testing.T) {
	t.Parallel()
	names := []string{"app.log.2.gz", "app.log.1", "app.log"}
	for how, replace := range map[string]func(r *rig){
		"cp -r": func(r *rig) {
			r.must(os.CopyFS(r.path("copy"), os.DirFS(r.path("logs"))))
			tick()
			r.must(os.RemoveAll(r.path("logs")))
			r.rename("copy", "logs")
		},
		"tar": func(r *rig) {
			for _, name := range names {
				name = "logs/" + name
				info, err := os.Stat(r.path(name))
				r.must(err)
				text := r.read(name)
				r.remove(name)
				tick()
				r.appendText(name, string(text))
				r.must(os.Chtimes(r.path(name), time.Time{}, info.ModTime().Truncate(time.Second)))
			}
		},
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			runningOrStopped(t, "logs/app.log*", func(r *rig, poll func()) {
				r.must(os.Mkdir(r.path("logs"), 0o700))
				for _, name := range names {
					r.log("logs/"+withoutCompression(name), name)
				}
				r.gzip("logs/app.log.2")
				poll()
				replace(r)
				r.log("logs/app.log", "new")
			})
		})
	}
}

func TestACompressedGenerationMayBeOverwrittenByTheNext(t *testing.T) {
	t.Parallel()
	runningOrStopped(t, "app.log", func(r *rig, poll func()) {
		for _, message := range numbers(4) {
			r.log("app.log", "read "+message)
			poll()
			r.log("app.log", "unread "+message)
			r.must(os.WriteFile(r.path("app.log.1.gz"), gzipped(r.read("app.log")), 0o600))
			r.truncate("app.log")
			poll()
		}
	})
}

func TestALogThatIsAppendedToAnArchiveIsNotSentAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	for _, message := range numbers(2) {
		r.log("app.log", message)
		r.ship()
		tick()
		r.appendText("app.log.old.gz", string(gzipped(r.read("app.log"))))
		r.truncate("app.log")
		r.ship()
	}
	r.check()
}

func TestALogMayBeAppendedToAnArchiveThatIsOlderThanShip(t *testing.T) {
	t.Parallel()
	runningOrStopped(t, "app.log", func(r *rig, poll func()) {
		r.appendText("app.log.old.gz", string(gzipped([]byte(tied("from before")))))
		r.written = append(r.written, "from before") // The archive is sent once it changes.
		tick()
		for _, message := range numbers(2) {
			r.log("app.log", "read "+message)
			poll()
			r.log("app.log", "unread "+message)
			r.appendText("app.log.old.gz", string(gzipped(r.read("app.log"))))
			r.truncate("app.log")
			poll()
			poll()
		}
	})
}

func TestAGenerationThatSaysTwiceWhatTheLastSaidIsNotAnAppendedOne(t *testing.T) {
	t.Parallel()
	runningOrStopped(t, "app.log", func(r *rig, poll func()) {
		r.log("app.log", "crash")
		poll()
		r.rename("app.log", "app.log.old")
		r.log("app.log", "start")
		poll()
		r.log("app.log", "crash")
		r.copy("app.log", "app.log.old")
		r.truncate("app.log")
		poll()
		poll()
	})
}
