package ship

import (
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
)

// fillDisk makes every save of a directory's state fail, until a request has been sent.
func (r *rig) fillDisk(dir string) {
	if missing("/dev/full") {
		r.t.Skip("this system has no /dev/full")
	}
	full := filepath.Join(dir, stateFile+".new")
	r.must(os.MkdirAll(dir, 0o700))
	r.must(os.Symlink("/dev/full", full))
	makeRoom := sync.OnceValue(func() error { return os.Remove(full) })
	r.proxy.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
		return request.Method == http.MethodPost && makeRoom() != nil
	}))
}

func TestARunThatCannotSaveItsStateSendsTheOutboxFirst(t *testing.T) {
	t.Parallel()
	for name, dirs := range map[string]struct{ outbox, full string }{
		"its own":          {},
		"another's":        {"cluster-c/pipe-2", "cluster-c/pipe-0"},
		"that of the logs": {"cluster-c", "cluster-c/pipe-0"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "app.log")
			root := r.config.StateDir
			r.config.StateDir = filepath.Join(root, dirs.outbox)
			r.must(os.MkdirAll(r.config.StateDir, 0o700))
			r.log("app.log", "in the outbox")
			r.start().poll()
			r.config.StateDir, r.config.Shared = root, dirs.outbox != ""
			r.fillDisk(filepath.Join(root, dirs.full))
			r.pipeIn("in the pipe\n")
			r.written = append(r.written, "in the pipe")
			r.ship()
			r.checkInAnyOrder()
		})
	}
}

func TestAFullDiskThatSendingDoesNotClearFailsTheRun(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.log("app.log", "in the outbox")
	r.start().poll()
	r.fillDisk(r.config.StateDir)
	r.proxy.Store(nil)
	if progress, err := Run(t.Context(), r.config); !isDiskFull(err) || progress.Saved != 1 {
		t.Errorf("%+v, %v", progress, err)
	}
	r.check()
}
