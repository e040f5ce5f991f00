// Package remote is a gateway's links to other clusters. A call chooses its clusters from the Set, and asks each Remote
// in rounds, as it asks a shard. A round is one request to any of the remote's gateways, so it is hedged by sending it to another.
//
// The Set probes every gateway each second. That keeps a connection open, and tells `shardlight status` what can be reached.
package remote

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardlight/shardlight/internal/model/settings"
)

// Config describes a Set.
type Config struct {
	// Dir has the files that the settings name. It may be empty.
	Dir string
	// Current returns this cluster's ID, and its latest settings.
	Current func() (id string, known settings.Set)
	Metrics prometheus.Registerer
	Log     *slog.Logger
}

// Set is one gateway's links. A nil Set reaches no other cluster.
type Set struct {
	config  Config
	metrics *metrics

	mu sync.Mutex
	// links are by linkKey, so that a call which goes by older settings leaves the newer link alone.
	links map[string]*link
}

// New returns a set that probes nothing until Run.
func New(config Config) *Set {
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	s := &Set{config: config, links: map[string]*link{}}
	s.metrics = newMetrics(config.Metrics, s)
	return s
}

func linkKey(name string, r settings.Remote) string { return fmt.Sprintf("%q %q", name, r) }

func (s *Set) link(name string, r settings.Remote) *link {
	key := linkKey(name, r)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.links[key] == nil {
		s.links[key] = newLink(s, name, r)
	}
	return s.links[key]
}

// linksOf are in order of name.
func (s *Set) linksOf(clusters settings.Clusters) (links []*link) {
	for _, name := range clusters.RemoteNames() {
		links = append(links, s.link(name, clusters.Remotes[name]))
	}
	return links
}

// keepOnly drops the other links. A call that has one can go on using it.
func (s *Set) keepOnly(clusters settings.Clusters) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, l := range s.links {
		if key != linkKey(l.name, clusters.Remotes[l.name]) {
			l.files.close()
			delete(s.links, key)
		}
	}
}

// Run follows the settings and the files, and probes the remotes, until ctx ends.
func (s *Set) Run(ctx context.Context) {
	var probing sync.WaitGroup
	defer s.keepOnly(settings.Clusters{})
	defer probing.Wait()
	ticks := time.Tick(probeEvery)
	for {
		s.startProbes(ctx, &probing)
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

func (s *Set) startProbes(ctx context.Context, probing *sync.WaitGroup) {
	_, known := s.config.Current()
	s.keepOnly(known.Clusters())
	for _, l := range s.linksOf(known.Clusters()) {
		l.files.read()
		for _, g := range l.gateways {
			probing.Go(func() { l.probe(ctx, g) })
		}
	}
}
