package archive

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/storage/objstore/objtest"
)

// noise returns text that takes over 100 KB in a segment.
func noise() string {
	var text strings.Builder
	for i := range 3500 {
		fmt.Fprintf(&text, "%x ", sha256.Sum256(fmt.Append(nil, i)))
	}
	return text.String()
}

func (w *world) expectErased(text string) {
	w.t.Helper()
	w.deleteEverywhere(text)
	for range 20 {
		if pass(15 * time.Second); w.segmentsWith(text) == 0 && len(w.replicas[0].current().Erased) == len(w.deleted) {
			return
		}
	}
	w.t.Fatalf("%d segments have the text, and a replica says %+v", w.segmentsWith(text), w.replicas[0].current())
}

func TestAFullStoreErasesADelete(t *testing.T) {
	inWorld(t, func(w *world) {
		for i := range mergedAtOnce + 1 {
			w.archiveEach(fmt.Sprint("hunter2 88-412", i))
		}
		pass(5 * time.Minute)
		w.objects.LeaveRoom(0)
		w.expectErased("hunter2")
	})
}

func TestWaitingLinesDoNotKeepTheRoomOfAnErasure(t *testing.T) {
	inWorld(t, func(w *world) {
		w.archiveEach("hunter2")
		w.archiveEach("swordfish")
		w.objects.LeaveRoom(0)
		w.expectErased("hunter2")
		w.save(w.newBatch("later", 0), w.replicas...)
		if w.replicas[0].flushAll() == nil {
			w.t.Error("new lines have taken the room")
		}
		w.expectErased("swordfish")
		w.objects.LeaveRoom(2 << 20)
		pass(time.Minute)
		w.must(w.replicas[0].flushAll())
	})
}

func TestUploadsThatKeepFailingDelayNoErasure(t *testing.T) {
	inWorld(t, func(w *world) {
		w.archiveEach("hunter2")
		w.objects.LeaveRoom(0)
		w.expectErased("hunter2")
		w.objects.LeaveRoom(4 << 10)
		w.save(w.newBatch(noise()[:20_000], 0), w.replicas...)
		if w.replicas[0].flushAll() == nil {
			w.t.Fatal("the store is not full")
		}
		w.expectErased("swordfish")
	})
}

func TestFailedCommitsDoNotKeepTheRoomOfAnErasure(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save(w.newBatch(noise(), 0), w.replicas...)
		w.archiveEach("hunter2")
		pass(time.Minute)
		w.objects.LeaveRoom(0)
		until := time.Now().Add(time.Minute)
		w.troubleAll(func(verb, name string) objtest.Outcome {
			if verb == "create" && strings.Contains(name, "/commits/") && time.Now().Before(until) {
				return objtest.Fails
			}
			return objtest.Works
		})
		w.expectErased("hunter2")
	})
}

func TestAFullStoreIsSentLittle(t *testing.T) {
	inWorld(t, func(w *world) {
		w.archiveEach("first")
		w.objects.LeaveRoom(4 << 10)
		var uploads atomic.Int32
		w.troubleAll(func(verb, name string) objtest.Outcome {
			if verb == "create" && strings.Contains(name, "/segments/") {
				uploads.Add(1)
			}
			return objtest.Works
		})
		w.save(w.newBatch(noise()[:20_000], 0), w.replicas...)
		pass(uploadAfter + 10*time.Minute)
		if status := w.replicas[0].current(); uploads.Load() > 40 || status.Err == nil {
			w.t.Errorf("%d uploads in 10 minutes, and the error is %v", uploads.Load(), status.Err)
		}
		w.objects.LeaveRoom(2 << 20)
		pass(3 * time.Minute)
		if status := w.replicas[0].current(); status.Lines != 4 || status.Err != nil {
			w.t.Errorf("with room, a replica says %+v", status)
		}
	})
}

func TestAFlushEndsTheWaitAfterFailedUploads(t *testing.T) {
	inWorld(t, func(w *world) {
		w.archiveEach("first")
		w.objects.LeaveRoom(4 << 10)
		w.save(w.newBatch(noise()[:20_000], 0), w.replicas...)
		pass(uploadAfter + 5*time.Minute + time.Second)
		w.objects.LeaveRoom(2 << 20)
		w.must(w.replicas[0].flushAll())
	})
}
