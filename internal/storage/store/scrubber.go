package store

import (
	"errors"
	"math/rand/v2"
	"time"
)

// The scrub reads every file, rests for half to all of scrubRest, and starts
// again. At scrubBytesPerSecond, three replicas of 80 GB take 8 hours.
const (
	scrubRest           = 24 * time.Hour
	firstScrubAfter     = 20 * time.Minute
	scrubBytesPerSecond = 8 << 20
	// A store whose shard has lacked a copy for degradedFor is read out of turn. A restart takes less.
	degradedFor = time.Minute
)

var errWholeAgain = errors.New("the shard has all of its copies again")

// degradation is a spell in which a store's shard has lacked a copy.
type degradation struct {
	since    time.Time
	scrubbed bool // only the scrubber uses it
}

// SetDegraded says whether the shard lacks a copy. The scrub then reads this
// store first, so that any damage is mended while another copy is left.
func (s *Store) SetDegraded(degraded bool) {
	if degraded {
		s.degraded.CompareAndSwap(nil, &degradation{since: time.Now()})
	} else {
		s.degraded.Store(nil)
	}
}

// scrubber reads a process's stores, one at a time.
type scrubber struct {
	*Shared
	owed time.Duration // the sleep that the bytes read so far call for
	// lookAt is when it next looks for degraded stores.
	lookAt time.Time
}

func (h *Shared) scrubForever() {
	c := &scrubber{Shared: h}
	earlier := map[*Store][]string{} // quarantined files, as of the scrub before
	for rest := firstScrubAfter; c.rest(rest/2+rand.N(rest/2)) == nil; rest = scrubRest {
		found := map[*Store][]string{}
		for _, s := range h.openStores() {
			s.removeNeedless(earlier[s])
			found[s] = s.quarantined()
			c.scrub(s, func(bytes int) error {
				c.scrubDegraded()
				return c.pace(bytes)
			})
		}
		earlier = found
	}
}

func (c *scrubber) rest(d time.Duration) error {
	for end := time.Now().Add(d); time.Now().Before(end); c.scrubDegraded() {
		if err := c.sleep(min(time.Until(end), degradedFor)); err != nil {
			return err
		}
	}
	return nil
}

func (c *scrubber) pace(bytes int) error {
	const shortestSleep = 50 * time.Millisecond
	c.owed += time.Duration(bytes) * time.Second / scrubBytesPerSecond
	if c.owed < shortestSleep {
		return nil
	}
	defer func() { c.owed = 0 }()
	return c.sleep(c.owed)
}

// scrubDegraded reads each store that is due, once in a spell, and for as long as that lasts.
func (c *scrubber) scrubDegraded() {
	if time.Now().Before(c.lookAt) {
		return
	}
	c.lookAt = time.Now().Add(degradedFor)
	for _, s := range c.openStores() {
		spell := s.degraded.Load()
		if spell == nil || spell.scrubbed || time.Since(spell.since) < degradedFor {
			continue
		}
		spell.scrubbed = c.scrub(s, func(bytes int) error {
			if s.degraded.Load() != spell {
				return errWholeAgain
			}
			return c.pace(bytes)
		})
	}
}

// scrub reports false if it stopped at damage, beyond which there may be more.
func (c *scrubber) scrub(s *Store, pace func(bytes int) error) (done bool) {
	err := s.scrub(pace)
	if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrClosed) && !errors.Is(err, errWholeAgain) {
		s.log.Warn("the scrub did not finish", "error", err)
	}
	return !errors.Is(err, ErrDamaged)
}
