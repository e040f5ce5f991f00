package ship

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/short"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

// The pipe outlives each ship, as under a supervisor, and its writer never rests.
func TestAStopLeavesEachLineInThePipeOrTheOutbox(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t)
	_, writer := r.pipeToStdin()
	writing, stopWriting := context.WithCancel(t.Context())
	defer stopWriting()
	var written []string
	var running sync.WaitGroup
	running.Go(func() {
		defer writer.Close()
		for err := error(nil); err == nil && writing.Err() == nil; tick() {
			written = append(written, fmt.Sprint(len(written)))
			_, err = io.WriteString(writer, tied(written[len(written)-1]))
		}
	})
	for range 2 {
		stored := len(r.store.Messages())
		ctx, interrupt := context.WithCancel(t.Context())
		done := make(chan error)
		go func() { _, err := Run(ctx, r.config); done <- err }()
		r.eventually("more lines are stored", func() bool { return len(r.store.Messages()) > stored })
		interrupt()
		if err := <-done; err == nil {
			t.Error("an interrupted run reported success")
		}
	}
	stopWriting()
	r.ship()
	running.Wait()
	r.written = written
	r.check()
}

func TestEveryFreeOutboxIsSentByTheNextRun(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t, "app.log")
	root := r.config.StateDir
	for _, dir := range []string{"", "pipe-0", "pipe-3"} {
		r.config.StateDir = filepath.Join(root, "cluster-c", dir)
		r.must(os.MkdirAll(r.config.StateDir, 0o700))
		r.must(os.WriteFile(r.path("app.log"), nil, 0o600))
		r.log("app.log", "left in "+dir)
		r.start().poll()
	}
	r.config.StateDir, r.config.Shared = root, true
	refusals := 2
	r.store.SetFault(func() (bool, error) {
		if refusals--; refusals >= 0 {
			return false, ingest.ErrUnavailable
		}
		return true, nil
	})
	r.sendOutbox()
	r.checkInAnyOrder()
}

func TestAFollowedNamedPipeOutlivesItsWriters(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	for _, late := range []bool{false, true} {
		t.Run(fmt.Sprint("late=", late), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "fifo", "other.log")
			if !late {
				r.must(syscall.Mkfifo(r.path("fifo"), 0o600))
			}
			r.log("other.log", "in a file")
			stop := r.follow()
			r.await()
			if late {
				r.must(syscall.Mkfifo(r.path("fifo"), 0o600))
			}
			for _, message := range numbers(3) {
				var writer *os.File
				r.eventually("the pipe has a reader", func() bool {
					writer, _ = os.OpenFile(r.path("fifo"), os.O_WRONLY|syscall.O_NONBLOCK, 0)
					return writer != nil
				})
				_, err := writer.WriteString(tied(message))
				r.must(err)
				r.must(writer.Close())
				r.written = append(r.written, message)
				r.await()
			}
			stop()
			r.checkInAnyOrder()
		})
	}
}

func TestAnUnreadablePipeFailsAFollowingRun(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.config.Inputs, r.config.Stdin, r.config.Follow = []string{"-"}, strings.NewReader("PK\x03\x04 and so on"), true
	if _, err := Run(t.Context(), r.config); err == nil || !r.noticed("it is compressed") {
		t.Errorf("%v, with notices %q", err, r.notices)
	}
}
