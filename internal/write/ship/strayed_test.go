package ship

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestALogsDirectoryIsFoundUnderAnotherParent(t *testing.T) {
	t.Parallel()
	for moved, old := range map[string]string{"app": "attic/2027/old/logs/app.log", "app/logs": "attic/2027/old/app.log"} {
		runningOrStopped(t, "app/logs/app.log", func(r *rig, poll func()) {
			r.must(os.MkdirAll(r.path("app/logs"), 0o700))
			r.must(os.MkdirAll(r.path("attic/2027"), 0o700))
			r.log("app/logs/app.log", "first")
			poll()
			r.rename(moved, "attic/2027/old")
			r.must(os.MkdirAll(r.path("app/logs"), 0o700))
			r.log(old, "late")
			r.log("app/logs/app.log", "new")
			poll()
			r.log(old, "last words")
			poll()
		})
	}
}

func TestTheDirectoryOfAFileThatIsBeingWrittenIsInUse(t *testing.T) {
	t.Parallel()
	if bootID() == "" {
		t.Skip("this system does not show open files")
	}
	r := newRig(t)
	r.writer("app.log", os.O_APPEND)("first\n")
	dir, err := filepath.EvalSymlinks(r.dir)
	if err != nil || !slices.Contains(directoriesInUse(), dir) {
		t.Errorf("%s is not listed: %v", dir, err)
	}
}

func TestAStrayedDirectoryIsFoundOnceAnotherTakesItsPlace(t *testing.T) {
	t.Parallel()
	r := newRig(t, "logs/app.log")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	r.must(os.Mkdir(r.path("attic"), 0o700))
	r.log("logs/app.log", "first")
	r.ship()
	r.log("logs/app.log", "unread")
	r.rename("logs", "attic/old")
	p := r.resting()
	r.must(os.Mkdir(r.path("logs"), 0o700))
	r.log("logs/app.log", "new")
	p.storesEachLineOnce()
}
