// Package agent is control's presence in each node and gateway.
package agent

import (
	"context"
	"errors"
	"log/slog"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardlight/shardlight/internal/shardmap"
)

// Config describes the member that an agent speaks for.
type Config struct {
	Name    string
	Dir     string   // holds the saved map
	Address string   // nodes: the advertised wire address; gateways: their URL
	Control []string // control members' addresses
	Log     *slog.Logger
	Metrics prometheus.Registerer

	// The rest is for nodes. A member with no Reports is a gateway.
	Zone    string
	Machine string // default: the system's machine ID
	// Reports returns one report for each replica that the node holds. It is
	// called for every heartbeat, and must not wait for a disk.
	Reports func() []shardmap.Report
}

// Agent registers a member, sends its heartbeats and keeps its copy of the
// map. It is a shardmap.Source.
type Agent struct{}

// Start returns at once, with the saved map if there is one. The agent runs
// until ctx ends.
func Start(ctx context.Context, config Config) (*Agent, error) {
	return nil, errors.ErrUnsupported
}

// Current returns the newest known map, or nil. On a node, every map that it
// returns contains the node: use Map.NodeNamed(Config.Name) for the node's ID.
func (a *Agent) Current() *shardmap.Map { return nil }

// Subscribe implements shardmap.Source.
func (a *Agent) Subscribe(f func(*shardmap.Map)) {}

// ReportNow sends the next heartbeat early. Call it when a report has changed.
func (a *Agent) ReportNow() {}

// Wait blocks until the agent has stopped. It returns nil if ctx ended, or why
// the member must exit, such as a directory that belongs to another cluster.
func (a *Agent) Wait() error { return nil }

// Routes adds /api/v1/cluster and /api/v1/admin/... to a gateway.
func (a *Agent) Routes(mux *http.ServeMux) {}
