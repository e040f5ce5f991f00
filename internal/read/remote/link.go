package remote

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/model/settings"
)

const (
	timesKept, roundTripsKept = 64, 8
	// A gateway that has failed, or lost to a hedge, is tried last for so long.
	avoidFor = 5 * time.Second
	// leastLateness is how long past a round trip a reply may take, before it is hedged.
	leastLateness = 50 * time.Millisecond
)

var errNotProbed = errors.New("it has not answered yet")

// link is what all calls share of one remote.
type link struct {
	set      *Set
	name     string
	files    files
	gateways []*gateway
	// openRequests and readingBytes, of unfinished replies, are bounded, so that no remote can bury this gateway.
	openRequests, readingBytes atomic.Int64

	mu     sync.Mutex // also guards the gateways
	turn   int
	shards int
	// times are those of the latest rounds, and roundTrips those of the latest probes.
	times, roundTrips []time.Duration
}

// gateway is one of a remote's URLs.
type gateway struct {
	url string
	// trouble is nil if the gateway has answered the last probe, or a round since. clusterID is then what it said.
	trouble   error
	clusterID string
	// judged is when the request began on which those two rest.
	judged       time.Time
	avoidedUntil time.Time
}

func newLink(s *Set, name string, r settings.Remote) *link {
	l := &link{set: s, name: name, files: files{dir: s.config.Dir, remote: r}}
	for _, url := range r.URLs {
		l.gateways = append(l.gateways, &gateway{url: strings.TrimRight(url, "/"), trouble: errNotProbed})
	}
	l.files.read()
	s.metrics.start(name)
	return l
}

// order returns the gateways as a round should try them. Those that are well take turns to be first.
func (l *link) order() []*gateway {
	l.mu.Lock()
	defer l.mu.Unlock()
	var well, avoided, failing []*gateway
	for _, g := range l.gateways {
		switch {
		case g.trouble != nil:
			failing = append(failing, g)
		case time.Now().Before(g.avoidedUntil):
			avoided = append(avoided, g)
		default:
			well = append(well, g)
		}
	}
	slices.SortFunc(avoided, func(a, b *gateway) int { return a.avoidedUntil.Compare(b.avoidedUntil) })
	l.turn++
	first := l.turn % max(1, len(well))
	return slices.Concat(well[first:], well[:first], avoided, failing)
}

func (l *link) avoid(g *gateway) {
	l.mu.Lock()
	defer l.mu.Unlock()
	g.avoidedUntil = time.Now().Add(avoidFor)
}

// judge records the outcome of a request that began at some time, unless that of a later one is known.
func (l *link) judge(g *gateway, began time.Time, clusterID string, shards int, trouble error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if began.Before(g.judged) {
		return
	}
	log := l.set.config.Log
	switch {
	case trouble != nil && (g.trouble == nil || errors.Is(g.trouble, errNotProbed)):
		log.Warn("a remote's gateway cannot be searched", "cluster", l.name, "url", g.url, "err", trouble)
	case trouble == nil && g.trouble != nil:
		log.Info("a remote's gateway answers", "cluster", l.name, "url", g.url)
	}
	g.judged, g.clusterID, g.trouble = began, clusterID, trouble
	l.shards = cmp.Or(shards, l.shards)
}

// note adds a time to the latest few of a list.
func (l *link) note(list *[]time.Duration, kept int, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	*list = append((*list)[max(0, len(*list)+1-kept):], took)
}

func (l *link) shardCount() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.shards
}

func (l *link) clusterIDs() (ids []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, g := range l.gateways {
		if g.clusterID != "" {
			ids = append(ids, g.clusterID)
		}
	}
	return ids
}

// roundTrip is the least of the latest, since a probe may also have had to connect.
func (l *link) roundTrip() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.roundTrips) == 0 {
		return 0
	}
	return slices.Min(l.roundTrips)
}

// lateAfter returns the time within which 95% of rounds have lately been answered.
func (l *link) lateAfter() time.Duration {
	late := l.roundTrip() + leastLateness
	l.mu.Lock()
	times := slices.Clone(l.times)
	l.mu.Unlock()
	if len(times) == 0 {
		return 2 * late
	}
	slices.Sort(times)
	return max(late, times[len(times)*95/100])
}

// unreachable returns nil unless the probes of every gateway have failed.
func (l *link) unreachable() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if slices.ContainsFunc(l.gateways, func(g *gateway) bool { return g.trouble == nil || errors.Is(g.trouble, errNotProbed) }) {
		return nil
	}
	return l.gateways[0].trouble
}
