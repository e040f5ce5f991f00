package intake_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/write/ingest"
)

const bulkPath = "/logs/_bulk"

// documents returns a _bulk body with an item for each ID.
func documents(padding int, ids ...int) string {
	var body strings.Builder
	for _, id := range ids {
		fmt.Fprintf(&body, `{"create":{"_id":"%d"}}`+"\n"+`{"@timestamp":"2027-01-05T10:00:00Z","message":"%[1]d%s"}`+"\n", id, strings.Repeat(" x", padding/2))
	}
	return body.String()
}

func span(from, to int) (ids []int) {
	for id := from; id < to; id++ {
		ids = append(ids, id)
	}
	return ids
}

func (g *gateway) refuse(body string, stored bool, err error) {
	g.t.Helper()
	g.refuseAt(bulkPath, body, stored, err)
}

func (g *gateway) refuseAt(path, body string, stored bool, err error) {
	g.t.Helper()
	g.store.SetFault(func() (bool, error) { return stored, err })
	defer g.store.SetFault(nil)
	if w := g.post(path, body); w.Code != http.StatusServiceUnavailable {
		g.t.Fatalf("got %d %s", w.Code, w.Body)
	}
}

func TestABulkRetryInOtherBatchesIsStoredOnce(t *testing.T) {
	for _, stored := range []bool{true, false} {
		g := newGateway(t)
		g.refuse(documents(0, 1, 2, 3, 3), stored, ingest.ErrBusy)
		g.expect(g.post(bulkPath, documents(0, 1)), http.StatusOK, "", 4)
		g.expect(g.post(bulkPath, documents(0, 3, 4, 2, 3)), http.StatusOK, "", 5)
		g.expect(g.post(bulkPath, documents(0, 3, 4, 2, 3)), http.StatusOK, "", 5)
		g.expect(g.post(bulkPath, documents(0, 1, 2, 3, 3)), http.StatusOK, "", 5)
	}
}

func TestOnlyTheVerySameDocumentIsARetry(t *testing.T) {
	g := newGateway(t)
	first := documents(0, 1)
	g.refuse(first+documents(0, 2), true, ingest.ErrBusy)
	g.expect(g.post("/other/_bulk", first), http.StatusOK, "", 3)
	g.expect(g.post(bulkPath, strings.Replace(first, `"message":"1"`, `"message":"new"`, 1)), http.StatusOK, "", 4)
	g.expect(g.post(bulkPath, strings.Replace(first, `:00Z`, `:01Z`, 1)), http.StatusOK, "", 5)
	g.expect(g.post(bulkPath, first+first), http.StatusOK, "", 6)
}

func TestTheSavedStartOfARefusedBulkIsStoredOnce(t *testing.T) {
	const count, padding = 10_000, 2000 // more than one chunk
	g, writes := newGateway(t), 0
	g.store.SetFault(func() (bool, error) {
		writes++
		if writes == 2 {
			return false, ingest.Unsent{Err: ingest.ErrBusy}
		}
		return true, nil
	})
	if w := g.post(bulkPath, documents(padding, span(0, count)...)); w.Code != http.StatusServiceUnavailable {
		t.Fatalf("got %d after %d writes", w.Code, writes)
	}
	g.post(bulkPath, documents(padding, span(0, count/2)...))
	g.expect(g.post(bulkPath, documents(padding, span(count/2, count)...)), http.StatusOK, "", count)
}

func TestAWriteThatNoNodeGotIsNotFinishedForItsRetry(t *testing.T) {
	g := newGateway(t)
	g.refuse(documents(0, 1, 2), false, ingest.Unsent{Err: ingest.ErrBusy})
	g.expect(g.post(bulkPath, documents(0, 1)), http.StatusOK, "", 1)
}

func TestAForgottenRefusalLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t)
		g.refuse(documents(0, 1, 2), false, ingest.ErrBusy)
		time.Sleep(time.Hour)
		g.expect(g.post(bulkPath, documents(0, 1)), http.StatusOK, "", 1)

		g.refuse(documents(0, 3, 4), false, ingest.ErrBusy)
		for id := 10; id < 10+80; id += 8 {
			g.refuse(documents(900_000, span(id, id+8)...), false, ingest.ErrBusy)
		}
		g.expect(g.post(bulkPath, documents(0, 3)), http.StatusOK, "", 2)
	})
}

// drawFault has each write succeed, or fail in any way. From some try on, all succeed.
func drawFault(r *rapid.T, try int) func() (stored bool, err error) {
	return func() (bool, error) {
		outcome := rapid.IntRange(0, 4).Draw(r, "outcome")
		if outcome > 2 || try > 30 {
			return true, nil
		}
		return outcome == 0, []error{ingest.ErrBusy, ingest.ErrBusy, ingest.Unsent{Err: ingest.ErrBusy}}[outcome]
	}
}

// A sender takes any of its unacknowledged documents for each request, and any write may fail, stored or not.
func TestDocumentsAreStoredOnceHoweverTheyAreRetried(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		const count = 12
		g, waiting := newGateway(t), span(0, count)
		for try := 0; len(waiting) > 0; try++ {
			g.store.SetFault(drawFault(r, try))
			waiting = rapid.Permutation(waiting).Draw(r, "order")
			sent := waiting[:rapid.IntRange(1, len(waiting)).Draw(r, "length")]
			if g.post(bulkPath, documents(0, sent...)).Code != http.StatusOK {
				continue
			}
			for _, id := range sent {
				if !slices.Contains(g.store.Messages(), fmt.Sprint(id)) {
					r.Fatalf("%d is acknowledged, and not stored", id)
				}
			}
			waiting = waiting[len(sent):]
		}
		if got := g.store.Messages(); len(got) != count {
			r.Fatalf("stored: %s", got)
		}
	})
}
