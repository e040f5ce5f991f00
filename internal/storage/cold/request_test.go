package cold

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/storage/objstore"
)

const reads, roundTrip = 3000, 30 * time.Millisecond

// readAll makes many requests. store gives each try's time and outcome, from a number below 20 that the request and the try decide.
func readAll(t *testing.T, store func(luck uint64) (time.Duration, error)) (failed, tries int64, took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		c, began := NewCache("", 0, nil), time.Now()
		var failures atomic.Int64
		var running sync.WaitGroup
		for i := range uint64(reads) {
			running.Go(func() {
				var try atomic.Uint64
				got, err := request(t.Context(), c, blockBytes, func(ctx context.Context) (uint64, error) {
					delay, err := store(rand.New(rand.NewPCG(i, try.Add(1))).Uint64N(20))
					select {
					case <-time.After(delay):
						return i, err
					case <-ctx.Done():
						return 0, ctx.Err()
					}
				})
				if err != nil || got != i {
					failures.Add(1)
				}
			})
		}
		running.Wait()
		failed, tries, took = failures.Load(), c.Requests.Load(), time.Since(began)
	})
	return failed, tries, took
}

var errStore = errors.New("the store failed")

func TestReadsOutlastAStoreThatSpoilsOneInTen(t *testing.T) {
	failed, tries, took := readAll(t, func(luck uint64) (time.Duration, error) {
		switch luck {
		case 0:
			return roundTrip, errStore
		case 1:
			return 20 * time.Second, errStore
		}
		return roundTrip, nil
	})
	if failed > 0 || took > 5*time.Second {
		t.Errorf("%d reads failed, after %d tries in %v", failed, tries, took)
	}
}

func TestAStoreThatIsDownOrSlowGetsFewSpareTries(t *testing.T) {
	if failed, tries, _ := readAll(t, func(uint64) (time.Duration, error) { return roundTrip, errStore }); failed != reads || tries > freeTries*reads+maxSmallReads {
		t.Errorf("down: %d reads failed, after %d tries", failed, tries)
	}
	if failed, tries, _ := readAll(t, func(uint64) (time.Duration, error) { return 4 * time.Second, nil }); failed > 0 || tries > reads+maxSmallReads {
		t.Errorf("slow: %d reads failed, after %d tries", failed, tries)
	}
}

func TestASlowDownloadIsNeitherRacedNorCalledSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewCache("", 0, nil)
		s := c.NewShard(t.Context(), nil, nil)
		silent, err := request(t.Context(), c, blockBytes, func(ctx context.Context) (silent bool, err error) {
			for i := 0; i < 50 && err == nil; i++ {
				_, err = io.ReadAll(objstore.Watched(ctx, strings.NewReader("some bytes")))
				time.Sleep(100 * time.Millisecond)
				silent = silent || s.SilentSince(time.Now().Add(-200*time.Millisecond))
			}
			return silent, err
		})
		time.Sleep(time.Minute)
		if silent || err != nil || c.Requests.Load() != 1 {
			t.Errorf("silent: %t, after %d tries: %v", silent, c.Requests.Load(), err)
		}
	})
}

func TestAStoreIsSilentOnlyWhileItOwesAReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := NewCache("", 0, nil), time.Now()
		s := c.NewShard(t.Context(), nil, nil)
		idle := s.SilentSince(began)
		go func() {
			_, _ = request(t.Context(), c, blockBytes, func(ctx context.Context) (int, error) { <-ctx.Done(); return 0, ctx.Err() })
		}()
		synctest.Wait()
		owing := s.SilentSince(began)
		_, err := request(t.Context(), c, blockBytes, func(context.Context) (int, error) { return 0, nil })
		if answering := s.SilentSince(began); idle || !owing || answering || err != nil {
			t.Errorf("silent while idle %t, owing %t, answering %t: %v", idle, owing, answering, err)
		}
	})
}
