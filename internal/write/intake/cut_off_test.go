package intake_test

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
)

// faultyWriter fails every write for a while.
type faultyWriter struct {
	intake.Writer
	until time.Time
}

func (w *faultyWriter) faulty() bool { return time.Now().Before(w.until) }

func (w *faultyWriter) Write(ctx context.Context, request ingest.Request) error {
	if w.faulty() {
		return ingest.ErrUnavailable
	}
	return w.Writer.Write(ctx, request)
}

// startFaulty starts a gateway whose writes can be made to fail. If it is aware, it then knows that it is cut off.
func (f *fleet) startFaulty(aware bool) (*gateway, *faultyWriter) {
	g, w := f.start(), &faultyWriter{Writer: f.store}
	g.service = intake.New(intake.Config{Writer: w, Peers: peers{f, g}, CutOff: func() bool { return aware && w.faulty() }})
	return g, w
}

func TestAGatewayThatIsCutOffDoesNotStopRetriesAtOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		first, link := f.startFaulty(true)
		link.until = time.Now().Add(time.Hour)
		second := f.start()
		first.post(bulkPath, documents(0, 0, 1))
		second.expect(second.post(bulkPath, documents(0, 1, 2)), http.StatusOK, "", 2)
	})
}

func TestAHolderThatKeepsFailingIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		first, link := f.startFaulty(false)
		second := f.start()
		link.until = time.Now().Add(time.Hour)
		first.post(bulkPath, documents(0, 0, 1))
		for start := time.Now(); second.post(bulkPath, documents(0, 1, 2)).Code != http.StatusOK; time.Sleep(time.Minute) {
			if time.Since(start) > 11*time.Minute {
				t.Fatal("a healthy gateway still refuses")
			}
		}
	})
}

func TestDocumentsAreStoredOnceIfTheNodesReturnToTheirHolderLast(t *testing.T) {
	for away := time.Second; away < 40*time.Second; away += time.Second {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t)
			first, firstLink := f.startFaulty(true)
			second, secondLink := f.startFaulty(true)
			first.refuse(documents(0, 0, 1), true, ingest.ErrBusy)
			secondLink.until, firstLink.until = time.Now().Add(away), time.Now().Add(away+3*time.Second)
			if second.post(bulkPath, documents(0, 1, 2)).Code != http.StatusOK {
				second.post(bulkPath, documents(0, 1, 2))
			}
			if got := slices.Sorted(slices.Values(f.store.Messages())); !slices.Equal(got, []string{"0", "1", "2"}) {
				t.Errorf("after %v away, %v are stored", away, got)
			}
		})
	}
}
