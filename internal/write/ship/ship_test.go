package ship

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/testing/short"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

func numbers(n int) (messages []string) {
	for i := range n {
		messages = append(messages, fmt.Sprint(i))
	}
	return messages
}

func TestOrderHoldsAcrossRequestsWhoseRepliesAreLost(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t, "app.log")
	writes := 0
	r.store.SetFault(func() (bool, error) {
		if writes++; writes <= 2 {
			return true, ingest.ErrUnavailable
		}
		return true, nil
	})
	r.log("app.log", numbers(100_000)...)
	r.ship()
	r.ship()
	r.check()
}

func TestAnOutageIsWaitedOutInABoundedOutbox(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t, "app.log")
	r.config.OutboxBytes = 1
	r.store.SetFault(func() (bool, error) { return false, ingest.ErrUnavailable })
	r.log("app.log", numbers(100_000)...)
	stop := r.follow()
	r.eventually("a notice", func() bool { return r.noticed("waiting for the cluster") })
	if requests, _ := filepath.Glob(filepath.Join(r.config.StateDir, "*.request")); len(requests) > 2 {
		t.Errorf("%d requests wait in a full outbox", len(requests))
	}
	r.remove("app.log") // it is still open
	r.log("app.log", "new")
	r.store.SetFault(nil)
	r.await()
	stop()
	r.check()
}

func TestFollowWaitsForFilesAndForWholeLines(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t, "*.log")
	stop := r.follow()
	r.eventually("a notice", func() bool { return r.noticed("to appear") })
	trace := "2027-01-05T10:00:00Z failed\n\tat Main.run(Main.java:1)"
	r.appendText("new.log", trace+"\n2027-01-05T10:00:00Z half")
	r.written = []string{trace}
	r.await()
	stop()
	r.appendText("new.log", " and half\n")
	r.written = append(r.written, "2027-01-05T10:00:00Z half and half")
	r.follow()
	r.await()
	r.check()
}

func TestPackedFiles(t *testing.T) {
	t.Parallel()
	r := newRig(t, "a.gz", "utf16")
	r.log("a", numbers(30_000)...)
	r.gzip("a")
	r.appendText("utf16", "\xff\xfe\xe9\x00\r\x00\n\x00")
	r.ship()
	r.appendText("utf16", "2\x00\n\x00")
	r.ship()
	r.written = append(r.written, "é", "2")
	r.check()
}

func TestUnreadableInputFailsAfterTheRestIsSent(t *testing.T) {
	t.Parallel()
	r := newRig(t, "cut.gz", "other.zip", "good")
	packed := gzipped([]byte(strings.Repeat(tied("recovered"), 100)))
	r.appendText("cut.gz", string(packed[:len(packed)-4]))
	r.written = slices.Repeat([]string{"recovered"}, 100)
	r.appendText("other.zip", "PK\x03\x04 and so on")
	r.log("good", "good")
	for range 2 {
		if _, err := Run(t.Context(), r.config); err == nil || !r.noticed("cut.gz: unexpected EOF") || !r.noticed("other.zip: it is compressed") {
			t.Fatalf("%v, with notices %q", err, r.notices)
		}
		r.check()
	}
}

func TestMistakesAreCaughtFirst(t *testing.T) {
	t.Parallel()
	for input, want := range map[string]string{"absent": "no such file", ".": "is a directory"} {
		if _, err := Run(t.Context(), newRig(t, input).config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", input, err)
		}
	}
}

func TestPipesRunSideBySideAndSendTheirLastWords(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t)
	r.config.Inputs, r.config.Shared = []string{"-"}, true
	slow := r.config
	reader, writer, err := os.Pipe()
	r.must(err)
	// A starved machine may need longer than the real grace, which is checked apart.
	slow.Stdin, slow.grace = reader, stopGrace*1000
	if stopGrace < time.Second {
		t.Errorf("a stopped shipper has only %v to send its last lines", stopGrace)
	}
	defer reader.Close()
	defer writer.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { _, err := Run(ctx, slow); done <- err }()
	_, _ = io.WriteString(writer, "a\nunfinished")
	r.written = []string{"a"}
	r.await()

	r.config.Stdin = strings.NewReader(string(gzipped([]byte("a"))))
	r.ship()
	interrupt()
	if err := <-done; err == nil {
		t.Error("an interrupted run reported success")
	}
	r.written = []string{"a", "a", "unfinished"}
	r.check()
}

func TestLinesNameTheirFile(t *testing.T) {
	t.Parallel()
	r := newRig(t, "odd [1]\xff.log")
	r.log("odd [1]\xff.log", "m")
	r.ship()
	r.log("odd [1]\xff.log", "n")
	r.ship()
	r.check()
	for _, record := range r.store.Records() {
		if want := []line.Field{{Name: FileField, Value: r.config.Inputs[0]}}; !slices.Equal(record.Fields, want) {
			t.Error(record.Fields)
		}
	}
}
