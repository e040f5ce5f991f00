package ship

import (
	"fmt"
	"os"
	"testing"
)

func (r *rig) swapLogs(copied string) {
	r.rename("logs", "old")
	r.rename(copied, "logs")
}

func TestALogMayGetAnUnusualNameInACopyOfItsDirectory(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"renamed", "compressed", "truncated", "linked"} {
		t.Run(how, func(t *testing.T) {
			for _, pattern := range []string{"logs/app.log", "logs/*.log"} {
				runningOrStopped(t, pattern, func(r *rig, poll func()) {
					if how == "linked" {
						r.must(os.Mkdir(r.path("first"), 0o700))
						r.link("logs", "first")
					} else {
						r.must(os.Mkdir(r.path("logs"), 0o700))
					}
					r.logNow("logs/app.log", "sent")
					poll()
					r.copyLogs("copy", true)
					if how == "linked" {
						r.link("logs", "copy")
					} else {
						r.swapLogs("copy")
					}
					for _, to := range []string{"logs/app.2.log", "logs/app.1.log"} {
						tick()
						r.logNow("logs/app.log", "in "+to)
						if how == "truncated" {
							r.copy("logs/app.log", to)
							r.truncate("logs/app.log")
						} else {
							r.rename("logs/app.log", to)
						}
						if how == "compressed" {
							r.gzip(to)
						}
					}
					r.logNow("logs/app.log", "new")
				})
			}
		})
	}
}

func TestACopiedDirectorysOtherFileIsNoGeneration(t *testing.T) {
	t.Parallel()
	runningOrStopped(t, "logs/app.log", func(r *rig, poll func()) {
		r.must(os.Mkdir(r.path("logs"), 0o700))
		r.logNow("logs/app.log", "banner")
		r.copy("logs/app.log", "logs/other.log")
		r.appendText("logs/other.log", tied("another program's"))
		poll()
		r.copyLogs("copy", true)
		r.swapLogs("copy")
	})
}

func TestACopiedDirectorysFilesMayBeYoungerThanTheirLines(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(r *rig){
		"compressed": func(r *rig) {
			r.rename("logs/app.log", "logs/app.log.1")
			r.gzip("logs/app.log.1")
		},
		"truncated": func(r *rig) {
			r.copy("logs/app.log", "logs/app.log.1")
			r.truncate("logs/app.log")
		},
		"fetched": func(*rig) {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "logs/app.log")
			r.must(os.Mkdir(r.path("logs"), 0o700))
			r.say("logs/app.log", oldLines(manyLines)...)
			tick()
			story(r)
			r.appendText("logs/app.log", "")
			r.config.Inputs = []string{r.path("logs/app.log*")}
			r.ship()
			tick()
			r.copyLogs("copy", false)
			r.swapLogs("copy")
			r.log("logs/app.log", "new")
			r.ship()
			r.checkInAnyOrder()
		})
	}
}

// A directory that nobody named may be a mount that never answers, and there may be any number of them.
func TestTheSearchForAMovedLogListsOnlyWhatHasLostADirectory(t *testing.T) {
	t.Parallel()
	r := newRig(t, "jobs/*/out.log")
	job := func(n int) string { return fmt.Sprint("jobs/", n) }
	for n := range 4 {
		r.must(os.MkdirAll(r.path(job(n)), 0o700))
		r.log(job(n)+"/out.log", job(n))
	}
	r.ship()
	search := func() (listed subdirectories, dirs []string) {
		p, listed := r.start(), subdirectories{}
		for _, c := range p.s.tracker.idle {
			if len(c.Directories) == 0 {
				t.Fatalf("%s has no record of its directories", c.Path)
			}
			dirs = append(dirs, listed.follow(c))
		}
		return listed, dirs
	}
	for n := range 4 {
		r.remove(job(n) + "/out.log")
	}
	if listed, _ := search(); len(listed) > 0 {
		t.Errorf("deleted logs were sought in %v", listed)
	}
	for n := range 4 {
		r.rename(job(n), job(n)+".old")
		r.must(os.Mkdir(r.path(job(n)), 0o700))
	}
	listed, dirs := search()
	if len(listed) != 1 || len(dirs) != 4 || dirs[3] != r.path(job(3)+".old") {
		t.Errorf("listed %v, and found %q", listed, dirs)
	}
}

func TestACopyWithAShortDateIsNoTwin(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log*")
	r.logNow("app.log", "once")
	p := r.resting()
	r.copy("app.log", "app.log-0107")
	p.rest()
	r.truncate("app.log")
	r.log("app.log", "new")
	p.storesEachLineOnce()
}

func TestANewLogMayBeCopiedBeforeItIsSeen(t *testing.T) {
	t.Parallel()
	r := newRig(t, "*.log")
	p := r.resting()
	for _, to := range []string{"app.log.2", "app.log.1"} {
		r.logNow("app.log", "before "+to)
		tick()
		r.copy("app.log", to)
	}
	r.logNow("app.log", "last")
	p.storesEachLineOnce()
}

func TestATarArchiveMayGrowWithinItsPadding(t *testing.T) {
	t.Parallel()
	runningOrStopped(t, "logs.tar", func(r *rig, poll func()) {
		const end, record = 1024, 10240
		var members []byte
		for _, message := range numbers(3) {
			member := tarred(tied(message))
			members, r.written = append(members, member[:len(member)-end]...), append(r.written, message)
			r.must(os.WriteFile(r.path("logs.tar"), append(members[:len(members):len(members)], make([]byte, record-len(members))...), 0o600))
			poll()
		}
	})
}
