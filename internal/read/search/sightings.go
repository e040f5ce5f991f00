package search

import (
	"strings"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/base/bounded"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
)

const (
	// rememberFor is how long a probe's result stands in for more probes.
	rememberFor = time.Minute
	// maxSightings bounds the memory. At that many, all are forgotten.
	maxSightings = 1024
)

// sightings is what a gateway's probes have lately found. What is out of date can
// withhold a hint, but never gives a false one.
type sightings struct {
	mu      sync.Mutex
	entries map[subject]sighting
	names   []string
	listed  scatter.Time // when the names were last asked for
}

// maxSightedLists bounds the lists of datasets that have sightings. At that many, all are forgotten.
const maxSightedLists = 32

// sightingsByList keeps apart what was found in different datasets, since a hint may quote it.
type sightingsByList struct {
	lists bounded.Map[line.DatasetList, *sightings]
}

func (s *sightingsByList) of(datasets line.DatasetList) *sightings {
	return s.lists.Update(datasets, maxSightedLists, func(known *sightings) *sightings {
		if known == nil {
			return new(sightings)
		}
		return known
	})
}

// subject is something to know about a field.
type subject struct {
	field string
	// kind is that of the values sought, or Untyped for any value.
	kind  query.Kind
	seeks sought
}

// sought says which of a field's values a subject is about.
type sought uint8

const (
	valuesOfKind     sought = iota
	unreadableValues        // those that have digits, and are not of the kind
	unusualValues           // those of the kind that are spelled like 007 or 7.0
)

// sighting covers the timestamps from first to last, both included.
type sighting struct {
	first, last int64
	// example is an unreadable or unusual value, of a line whose timestamp is first and last.
	example string
	noted   scatter.Time
}

// recall returns what is known about a subject, if that touches from <= time < to.
func (s *sightings) recall(about subject, from, to int64) (sighting, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	known, ok := s.entries[about]
	return known, ok && fanout.Now()-known.noted < rememberFor && known.first < to && known.last >= from
}

// note adds a sighting. Those without an example merge, so that ranges between
// two that were probed need no probe of their own.
func (s *sightings) note(about subject, seen sighting) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.entries == nil || len(s.entries) >= maxSightings {
		s.entries = map[subject]sighting{}
	}
	seen.noted = fanout.Now()
	known, ok := s.entries[about]
	if ok && seen.noted-known.noted < rememberFor && known.example == "" && seen.example == "" {
		seen.first, seen.last = min(seen.first, known.first), max(seen.last, known.last)
	}
	about.field = strings.Clone(about.field) // a part of a query, which may be long
	s.entries[about] = seen
}

// recallNames returns the latest names. If they are out of date, one caller is told to renew them.
func (s *sightings) recallNames() (names []string, renew bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := fanout.Now()
	renew = s.listed == 0 || now-s.listed >= rememberFor
	if renew {
		s.listed = now
	}
	return s.names, renew
}

func (s *sightings) noteNames(names []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.names, s.listed = names, fanout.Now()
}
