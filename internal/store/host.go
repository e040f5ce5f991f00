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

	"github.com/shardlight/shardlight/internal/segment"
	"github.com/shardlight/shardlight/internal/vfs"
)

// DefaultCacheBytes is the block cache's size unless HostConfig sets another.
const DefaultCacheBytes = 512 << 20

// The scrub reads every file, rests for half to all of scrubRest, and starts
// again. At scrubBytesPerSecond, three replicas of 80 GB take 8 hours.
const (
	scrubRest           = 24 * time.Hour
	firstScrubAfter     = 20 * time.Minute
	scrubBytesPerSecond = 8 << 20
)

// HostConfig describes what all the stores of one process share.
type HostConfig struct {
	FS         vfs.FS // default vfs.OS
	Log        *slog.Logger
	Metrics    prometheus.Registerer
	CacheBytes int64 // the block cache; 0 means DefaultCacheBytes
	// Manual starts no goroutines and no timers: background work happens only in Store.Step.
	Manual bool
	// SealLines seals a memory table at this many lines, for tests; 0 leaves it to the table.
	SealLines int64
}

// Host is what the stores of one process share: a disk, a cache, limits on
// background work, the scrub, and metrics.
type Host struct {
	fs         vfs.FS
	log        *slog.Logger
	cache      *segment.Cache
	cacheBytes int64
	metrics    metrics
	manual     bool
	sealLines  int64

	sealSlots, mergeSlots chan struct{}
	done                  chan struct{}
	scrubber              sync.WaitGroup
	searched, behind      event
	sealed                atomic.Pointer[time.Time] // the last moment of work on a table

	mu     sync.Mutex
	stores map[*Store]struct{}
	disk   diskReading
}

// NewHost starts a host. Close it after its stores.
func NewHost(c HostConfig) *Host {
	cores := runtime.GOMAXPROCS(0)
	c.CacheBytes = cmp.Or(c.CacheBytes, DefaultCacheBytes)
	h := &Host{
		fs: cmp.Or(c.FS, vfs.OS), log: cmp.Or(c.Log, slog.New(slog.DiscardHandler)),
		cache: segment.NewCache(c.CacheBytes), cacheBytes: c.CacheBytes,
		manual: c.Manual, sealLines: c.SealLines,
		sealSlots:  make(chan struct{}, max(1, cores/2)),
		mergeSlots: make(chan struct{}, max(1, cores/4)),
		done:       make(chan struct{}),
		stores:     map[*Store]struct{}{},
		metrics:    newMetrics(),
	}
	if c.Metrics != nil {
		h.registerMetrics(c.Metrics)
	}
	if !c.Manual {
		h.scrubber.Go(h.scrubForever)
	}
	return h
}

// Close stops the scrub.
func (h *Host) Close() {
	close(h.done)
	h.scrubber.Wait()
}

func (h *Host) remember(s *Store) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stores[s] = struct{}{}
}

func (h *Host) forget(s *Store) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.stores, s)
}

func (h *Host) openStores() []*Store {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Collect(maps.Keys(h.stores))
}

func (h *Host) sleep(d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-h.done:
		return ErrClosed
	}
}

// newPause returns what long work calls to let searches go first. It sleeps, as
// Go looks at the sockets only every 10 ms while every processor has work. It
// does not while nobody is searching, or while tables queue to be sealed: then
// senders are about to be held back, and searches slowed by the tables.
func (h *Host) newPause(urgent bool) func() {
	const workFor = time.Millisecond
	rested := time.Now()
	return func() {
		if urgent || h.manual || time.Since(rested) < workFor {
			return
		}
		if h.searched.recent() && !h.behind.recent() {
			time.Sleep(time.Microsecond)
		}
		rested = time.Now()
	}
}

// newSealPause is newPause for work on a table.
func (h *Host) newSealPause(urgent bool) func() {
	pause := h.newPause(urgent)
	return func() {
		h.sealed.Store(new(time.Now()))
		pause()
	}
}

// Sealing reports whether tables are being worked on, and not just waiting for the disk.
func (h *Host) Sealing() bool {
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

func (h *Host) scrubForever() {
	var owed time.Duration
	pace := func(bytes int) error {
		const shortestSleep = 50 * time.Millisecond
		if owed += time.Duration(bytes) * time.Second / scrubBytesPerSecond; owed < shortestSleep {
			return nil
		}
		defer func() { owed = 0 }()
		return h.sleep(owed)
	}
	setAside := map[*Store][]string{} // quarantined files, as of the scrub before
	for rest := firstScrubAfter; h.sleep(rest/2+rand.N(rest/2)) == nil; rest = scrubRest {
		found := map[*Store][]string{}
		for _, s := range h.openStores() {
			s.remove(setAside[s]...)
			found[s] = s.quarantined()
			if err := s.scrub(pace); err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrClosed) {
				s.log.Warn("the scrub did not finish", "error", err)
			}
		}
		setAside = found
	}
}
