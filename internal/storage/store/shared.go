package store

import (
	"cmp"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardlight/shardlight/internal/base/gosched"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// The scrub reads every file, rests for half to all of scrubRest, and starts
// again. At scrubBytesPerSecond, three replicas of 80 GB take 8 hours.
const (
	scrubRest           = 24 * time.Hour
	firstScrubAfter     = 20 * time.Minute
	scrubBytesPerSecond = 8 << 20
)

// maxMerges run at once in a process. One takes up to about 700 MB, so two would take a node past 1 GiB.
const maxMerges = 1

// SharedConfig describes what all the stores of one process share.
type SharedConfig struct {
	FS      vfs.FS // default vfs.OS
	Log     *slog.Logger
	Metrics prometheus.Registerer
	// Manual starts no goroutines and no timers: background work happens only in Store.Step.
	Manual bool
	// SealLines seals a memory table at this many lines, for tests; 0 leaves it to the table.
	SealLines int64
	// FullTables bounds the stores' active tables together, counted in full ones; 0 is no bound.
	FullTables int
	// CacheBytes bounds the cache of the parts of segments that searches come back to. With 0 there is none.
	CacheBytes int
	// WarmBytes bounds how much of the newest segments is read into the page cache as stores are opened. It must be 0 with Manual.
	WarmBytes int64
	// CheckState, if set, is given a store's record, which may be empty, before Open changes any file. Its error fails Open.
	CheckState func(state []byte) error
}

// Shared is what the stores of one process share: a disk, limits on
// background work, the scrub, and metrics.
type Shared struct {
	fs         vfs.FS
	log        *slog.Logger
	metrics    metrics
	manual     bool
	sealLines  int64
	fullTables int
	cache      *segment.Cache // or nil
	checkState func(state []byte) error
	warmer     warmer
	// mergePatience is for all work but seals.
	sealPatience, mergePatience patience

	sealSlots, mergeSlots chan struct{}
	done                  chan struct{}
	unused                chan []*file // for closeUnused
	goroutines            sync.WaitGroup
	searched, behind      event
	searchedOften         event
	rush                  func() time.Duration // as gosched.Rush
	storeCount            atomic.Int32         // len(stores)
	format                atomic.Uint32        // a segment.Format
	shortOfMemory         atomic.Bool
	sealed                atomic.Pointer[time.Time] // the last moment of work on a table
	scrubbed              atomic.Pointer[time.Time] // the start of the last scrub that read every file

	mu     sync.Mutex
	stores map[*Store]struct{}
	disk   diskReading
}

// NewShared starts what stores share. Close it after its stores.
func NewShared(c SharedConfig) *Shared {
	cores := runtime.GOMAXPROCS(0)
	h := &Shared{
		fs: cmp.Or(c.FS, vfs.OS), log: cmp.Or(c.Log, slog.New(slog.DiscardHandler)),
		manual: c.Manual, sealLines: c.SealLines, fullTables: c.FullTables,
		sealSlots:  make(chan struct{}, max(1, cores/2)),
		mergeSlots: make(chan struct{}, maxMerges),
		done:       make(chan struct{}),
		unused:     make(chan []*file),
		stores:     map[*Store]struct{}{},
		metrics:    newMetrics(),
	}
	h.checkState, h.warmer.bytesLeft = c.CheckState, c.WarmBytes
	h.sealPatience.lasts, h.mergePatience.lasts = sealPatience, mergePatience
	h.rush = gosched.Rush
	if c.Manual {
		h.rush = func() time.Duration { return 0 }
	}
	if h.checkState == nil {
		h.checkState = func([]byte) error { return nil }
	}
	if c.CacheBytes > 0 {
		h.cache = segment.NewCache(c.CacheBytes)
	}
	if c.Metrics != nil {
		h.registerMetrics(c.Metrics)
	}
	if !c.Manual {
		h.goroutines.Go(h.scrubForever)
		h.goroutines.Go(h.closeUnused)
	}
	return h
}

// Close stops the scrub.
func (h *Shared) Close() {
	close(h.done)
	h.goroutines.Wait()
	h.warmer.goroutine.Wait()
}

func (h *Shared) remember(s *Store) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stores[s] = struct{}{}
	h.storeCount.Store(int32(len(h.stores)))
}

func (h *Shared) forget(s *Store) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.stores, s)
	h.storeCount.Store(int32(len(h.stores)))
}

func (h *Shared) openStores() []*Store {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Collect(maps.Keys(h.stores))
}

func (h *Shared) sleep(d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-h.done:
		return ErrClosed
	}
}

// workFor is a turn of work that can wait.
const workFor = time.Millisecond

// newPause returns what long work calls to let searches and writes go first. It yields, as Go looks
// at the sockets only every 10 ms while every processor has work. While tables queue to be sealed,
// senders are held back, so it yields only if the node is being searched.
func (h *Shared) newPause() func() { return h.newPauseWith(&h.mergePatience, false) }

func (h *Shared) newPauseWith(p *patience, urgent bool) func() {
	rested := time.Now()
	var share gosched.Share
	return func() {
		if h.manual || time.Since(rested) < workFor {
			return
		}
		wait := p.nextWait(time.Now())
		switch {
		case !urgent && !h.behind.recent():
			share.GiveWay(time.Since(rested), wait)
		case h.searched.recent():
			share.GiveWay(time.Since(rested), 0)
		}
		rested = time.Now()
	}
}

// newSealPause is newPause for work on a table.
func (h *Shared) newSealPause(urgent bool) func() {
	pause := h.newPauseWith(&h.sealPatience, urgent)
	return func() {
		h.sealed.Store(new(time.Now()))
		pause()
	}
}

// Sealing reports whether tables are being worked on, and not just waiting for the disk.
func (h *Shared) Sealing() bool {
	const lately = 500 * time.Millisecond
	at := h.sealed.Load()
	return at != nil && time.Since(*at) < lately
}

// event is the last time that something happened.
type event struct{ at atomic.Pointer[time.Time] }

const recentFor = 5 * time.Second

func (e *event) note() {
	if at := e.at.Load(); at == nil || time.Since(*at) > recentFor/10 {
		e.at.Store(new(time.Now()))
	}
}

func (e *event) recent() bool {
	at := e.at.Load()
	return at != nil && time.Since(*at) < recentFor
}

func (h *Shared) scrubForever() {
	var owed time.Duration
	pace := func(bytes int) error {
		const shortestSleep = 50 * time.Millisecond
		owed += time.Duration(bytes) * time.Second / scrubBytesPerSecond
		if owed < shortestSleep {
			return nil
		}
		defer func() { owed = 0 }()
		return h.sleep(owed)
	}
	earlier := map[*Store][]string{} // quarantined files, as of the scrub before
	for rest := firstScrubAfter; h.sleep(rest/2+rand.N(rest/2)) == nil; rest = scrubRest {
		began, whole := time.Now(), true
		found := map[*Store][]string{}
		for _, s := range h.openStores() {
			s.removeNeedless(earlier[s])
			found[s] = s.quarantined()
			if err := s.scrub(pace); err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrClosed) {
				s.log.Warn("the scrub did not finish", "error", err)
				whole = false
			}
		}
		earlier = found
		if whole {
			h.scrubbed.Store(&began)
		}
	}
}

// ScrubbedAt returns a time since which every file has been written or checked, so that any damage which is not
// known is more recent. It is zero until the first scrub after a start has ended.
func (h *Shared) ScrubbedAt() time.Time {
	if at := h.scrubbed.Load(); at != nil {
		return *at
	}
	return time.Time{}
}
