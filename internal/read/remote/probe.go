package remote

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Probes overlap, so that one which began during a cut does not hide its end.
const probeEvery, probeTimeout = time.Second, 3 * time.Second

// ServeProbe answers another cluster's probe.
func ServeProbe(current func() *shardmap.Map) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		var reply any = api.Error{Error: "the gateway is waiting for the shard map"}
		if m := current(); m != nil && len(m.Shards) > 0 {
			reply = api.Source{Version: msg.SourceVersion, ID: m.Cluster, Shards: len(m.Shards)}
		} else {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_ = json.NewEncoder(w).Encode(reply) // The prober has gone.
	})
}

func (l *link) probe(ctx context.Context, g *gateway) {
	began := time.Now()
	source, err := l.describe(ctx, g)
	if ctx.Err() != nil {
		return
	}
	if err == nil {
		l.note(&l.roundTrips, roundTripsKept, time.Since(began))
	}
	l.judge(g, began, source.ID, source.Shards, err)
}

func (l *link) describe(ctx context.Context, g *gateway) (api.Source, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	data, err := l.exchange(ctx, g, nil, false)
	if err != nil {
		return api.Source{}, err
	}
	return decodeSource(data)
}

func decodeSource(data []byte) (source api.Source, _ error) {
	if json.Unmarshal(data, &source) != nil || checkIdentity(source.ID, source.Shards) != nil {
		return api.Source{}, errStranger
	}
	if source.Version != msg.SourceVersion {
		return api.Source{}, fmt.Errorf("the cluster speaks version %d to other clusters, and this one %d: upgrade the older", source.Version, msg.SourceVersion)
	}
	return source, nil
}

// Status says what can be reached, in order of name.
func (s *Set) Status() (all []api.RemoteStatus) {
	_, known := s.config.Current()
	heard := s.newIdentities()
	for _, l := range s.linksOf(known.Clusters()) {
		status := l.status()
		if err := heard.addLink(l); err != nil {
			status.Reachable, status.Error = false, err.Error()
		}
		all = append(all, status)
	}
	return all
}

func (l *link) status() api.RemoteStatus {
	status := api.RemoteStatus{Name: l.name, RoundTripMS: float64(l.roundTrip().Microseconds()) / 1000}
	l.mu.Lock()
	defer l.mu.Unlock()
	status.Shards = l.shards
	for _, g := range l.gateways {
		one := api.RemoteGateway{URL: g.url}
		if g.trouble != nil {
			one.Error = g.trouble.Error()
		}
		status.Reachable = status.Reachable || g.trouble == nil
		status.Gateways, status.Error = append(status.Gateways, one), cmp.Or(status.Error, one.Error)
	}
	if status.Reachable {
		status.Error = ""
	}
	return status
}
