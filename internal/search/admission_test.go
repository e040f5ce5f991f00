package search

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/fanout"
	"github.com/shardlight/shardlight/internal/scatter"
)

func patient() scatter.Budget { return scatter.Budget{Arrival: fanout.Now(), Timeout: time.Hour} }

func TestFreeSeatGoesToTheCallerWithFewest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(1 << 20)
		var running []*ticket
		for range firstSeats {
			held, _ := a.enter(t.Context(), origin{caller: "script"}, 1, false, patient())
			running = append(running, held)
		}
		admitted := make(chan string, 3)
		for _, caller := range []string{"script", "engineer", "script"} {
			go func() {
				if _, err := a.enter(t.Context(), origin{caller: caller}, 1, false, patient()); err == nil {
					admitted <- caller
				}
			}()
			synctest.Wait()
		}
		running[0].leave()
		if synctest.Wait(); len(admitted) != 1 || <-admitted != "engineer" {
			t.Error("the one free seat did not go to the engineer")
		}
	})
}

func TestSearchAndItsCountAreAdmittedTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(1 << 20)
		var running []*ticket
		for range firstSeats {
			held, _ := a.enter(t.Context(), origin{}, 1, false, patient())
			running = append(running, held)
		}
		admitted := make(chan string, 8)
		ask := func(query, endpoint string) {
			go func() {
				if _, err := a.enter(t.Context(), origin{"", query, endpoint}, 1, false, patient()); err == nil {
					admitted <- query
				}
			}()
			synctest.Wait()
		}
		expect := func(query string, n int) {
			t.Helper()
			if synctest.Wait(); len(admitted) != n {
				t.Fatalf("%d were admitted, and not %d of %q", len(admitted), n, query)
			}
			for range n {
				if got := <-admitted; got != query {
					t.Fatalf("%q was admitted, and not %q", got, query)
				}
			}
		}
		ask("a", "search")
		ask("b", "search")
		ask("a", "count")
		running[0].leave()
		expect("a", 2)
		running[1].leave()
		expect("", 0) // the partner's seat was borrowed
		running[2].leave()
		expect("b", 1)
		ask("b", "count")
		ask("b", "count")
		expect("b", 1)
	})
}

func TestSearchThatOnlyWaitsHoldsJustWhatItUses(t *testing.T) {
	a := newAdmission(DefaultMemoryBytes)
	waiting, _ := a.enter(t.Context(), origin{}, 4<<20, false, patient())
	waiting.Force(1 << 20)
	if waiting.stand(); a.used.Load() != 1<<20 {
		t.Errorf("%d bytes are charged", a.used.Load())
	}
	if waiting.leave(); a.used.Load() != 0 {
		t.Errorf("%d bytes are left over", a.used.Load())
	}
}

func TestBroadSearchesLeaveRoomForNarrowOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(1000)
		enter := func(caller string, least int, broad bool) (*ticket, error) {
			return a.enter(t.Context(), origin{caller: caller}, least, broad, patient())
		}
		flood, _ := enter("a", 400, true)
		if !flood.Take(600) || flood.Take(1) {
			t.Error("a broad search should get three fifths of the pool, and no more")
		}
		if _, err := enter("a", 100, true); !errors.Is(err, ErrBusy) {
			t.Error("one caller took the last of the broad room")
		}
		other, otherErr := enter("b", 100, true)
		narrow, narrowErr := enter("a", 300, false)
		if otherErr != nil || narrowErr != nil {
			t.Fatal(otherErr, narrowErr)
		}
		flood.leave()
		other.leave()
		if narrow.leave(); a.used.Load() != 0 || a.broadUsed.Load() != 0 || a.seated != 0 || len(a.callers.byName) != 0 {
			t.Errorf("left over: %+v", a)
		}
	})
}

// A reader who takes nothing holds bounded memory and no seat. Others are
// refused only for want of memory, and the deadline frees it.
func TestSlowReaderIsBoundedAndCutOff(t *testing.T) {
	r := newRig(t, rigConfig{shards: 2, config: Config{MemoryBytes: 3 << 20}})
	r.fill(4000, strings.Repeat("a long line ", 500))
	a := r.service.admission
	stuck := r.open("search", "timeout", "6s")
	defer stuck.Body.Close()

	if lines, s := r.search("newest", 5); len(lines) != 5 || s.Status != api.Complete {
		t.Errorf("beside a slow reader: %+v", s)
	}
	response := r.open("search", "timeout", "200ms")
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	if lines, s := r.parse(body); response.StatusCode != http.StatusTooManyRequests || response.Header.Get("Retry-After") == "" || s.Status != api.Busy || len(lines) > 0 {
		t.Errorf("a second flood: %s %+v", response.Status, s)
	}
	eventually(t, "the slow reader's memory was freed", func() bool {
		if a.used.Load() > a.total {
			t.Fatalf("%d bytes are in use", a.used.Load())
		}
		return a.used.Load() == 0
	})
	if _, err := io.Copy(io.Discard, stuck.Body); err == nil {
		t.Error("a stream with no summary ended cleanly")
	}
}
