// Package agent is control's presence in each node and gateway. It registers
// the member, sends its heartbeats, and keeps its copy of the shard map.
//
// Nothing waits for control. A member starts from the map that it saved, and
// while it cannot reach the controller it asks nodes for newer ones.
package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/cluster/identity"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// Config describes the member that an agent speaks for.
type Config struct {
	Name    string
	Dir     string // holds the saved map
	Address string // nodes: the advertised wire address; gateways: their URL
	Release string // the program's version
	// Control lists the control members. It may also list nodes, from which a
	// member with an empty directory can get the map while control is down.
	Control  []string
	Security wire.Security
	Log      *slog.Logger
	Metrics  prometheus.Registerer
	// OnSettings, if set, is given the settings of each map, and none while
	// control says that the cluster is yet to be created.
	OnSettings func(settings.Set)
	// Senders, if set, returns that part of msg.Heartbeat.
	Senders func() []string
	// ExpiringTokens, if set, is as in msg.Heartbeat.
	ExpiringTokens func() []msg.ExpiringToken
	// Readers, if set, lists the tokens that have read through this gateway.
	Readers func() []api.Token
	// Remotes, if set, says which other clusters this gateway can search.
	Remotes func() []api.RemoteStatus
	// Intake, which a gateway may set, returns those parts of msg.Heartbeat. OnAllowances is then given the reply's.
	Intake       func() ([]msg.Intake, []msg.Misdirected)
	OnAllowances func([]msg.Allowance)
	// Pace, which a gateway may set, fills in what it finds slow, and its own delay. OnSlow is then given the reply's verdict.
	Pace   func(*msg.Heartbeat)
	OnSlow func(bool)
	// OnNotice, which a gateway may set, is given the notices of other gateways. It must not block, and calls answer once.
	OnNotice func(body []byte, answer func([]byte))
	// NeedsEveryNode keeps a gateway from renewing its standing with only most of the nodes.
	NeedsEveryNode bool

	// The rest is for nodes. A member with no Reports is a gateway.
	Zone    string
	Machine string // default: the system's machine ID
	// Reports returns one report for each replica that the node holds. It is
	// called for every heartbeat, from any goroutine, and must not wait for a disk.
	Reports func() []shardmap.Report
	// Unreachable returns the peers to which the node cannot connect. It is
	// called as Reports is.
	Unreachable func() []shardmap.NodeID
	// Reaches is as in msg.Heartbeat. It is called as Reports is.
	Reaches func() []shardmap.NodeID
	// Vouches is as in msg.Heartbeat. It is called as Reports is.
	Vouches func() []shardmap.Vouch
	// SlowDisk reports whether the node's fsyncs are slow. It is called as Reports is.
	SlowDisk func() bool
	// Busy is as in msg.Heartbeat.
	Busy func() bool
	// FailingDisk is as in msg.Heartbeat. It is called as Reports is.
	FailingDisk func() bool
	// Erased is as in msg.Heartbeat. It is called as Reports is.
	Erased func() int
	// Records returns Fetching and Lacking, as in msg.Heartbeat. It is called just after Reports.
	Records func() (fetching bool, lacking []deletion.ID)
	// Followed is as in msg.Heartbeat. It is called just before Reports.
	Followed func() uint64
	// Stored returns the sizes of those replicas, and their lines in an earlier format. It may wait for a disk.
	Stored func() (sizes []msg.ReplicaSize, unconvertedLines uint64)
	// Holdings, which a node may set, is as in msg.Heartbeat. It is called as Stored is.
	Holdings func() []msg.Holding
	// ScrubbedAt, which a node may set, is as in api.NodeStatus.
	ScrubbedAt func() time.Time
	// Archiving, which a node may set, is for its heartbeats.
	Archiving func() msg.Archiving
	// Marks, which a node may set, is as in msg.Heartbeat. It is called as Reports is.
	Marks func() []msg.ShowMarks
}

// Agent speaks for one member. It is a shardmap.Source.
type Agent struct {
	config Config
	ctx    context.Context
	fail   context.CancelCauseFunc
	wg     sync.WaitGroup

	current    atomic.Pointer[shardmap.Map]
	identity   atomic.Pointer[identity.Identity]
	controller atomic.Pointer[wire.Link] // nil while it cannot be reached
	accepted   atomic.Bool               // as in msg.Heartbeat
	disk       atomic.Pointer[diskSpace]
	stopwatch  stopwatch
	reportNow  chan struct{}
	// located is set once this run has met one of its own control members. It is locate's.
	located bool
	// controls are the addresses that locate asks.
	controls []string

	// caughtUp ends at the controller's first reply, or after noticePatience.
	caughtUp context.Context
	catchUp  context.CancelFunc

	// received is the newest map, which becomes current once it is saved.
	receiving sync.Mutex
	received  atomic.Pointer[shardmap.Map]
	arrived   chan struct{}
	savedSum  atomic.Uint64 // as in msg.Heartbeat

	// A gateway holds the leases, and a node gives them. otherLease is from the nodes, or from a controller that is unsure.
	controlLease, otherLease lease
	leaseWanted              chan struct{}
	grants                   grants

	// These are a gateway's. firm is when its standing was last renewed by more than a minority, and awake when it last ran with no long break since.
	standing, firm, awake lease
	gatewayID             uint64
	// lastMarks is set once it has stopped serving.
	lastMarks atomic.Pointer[[]msg.ShowMarks]

	// surveys joins requests that would each connect to every node.
	surveys singleflight.Group

	publishing  sync.Mutex
	subscribers []func(*shardmap.Map)
	published   atomic.Pointer[shardmap.Map] // the last that every subscriber has taken
}

// exitError is a reason for which the member must stop.
type exitError struct{ error }

// Start returns at once, with the saved map if there is one. The agent runs
// until ctx ends.
func Start(ctx context.Context, config Config) (*Agent, error) {
	a := &Agent{config: config, reportNow: make(chan struct{}, 1), arrived: make(chan struct{}, 1), leaseWanted: make(chan struct{}, 1)}
	a.config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	if err := a.checkConfig(); err != nil {
		return nil, err
	}
	if err := a.load(); err != nil {
		return nil, err
	}
	if config.OnSettings != nil {
		a.Subscribe(func(m *shardmap.Map) { config.OnSettings(m.Settings) })
	}
	a.controls = identity.ControlAddresses(config.Dir, config.Control)
	a.registerMetrics()
	a.ctx, a.fail = context.WithCancelCause(ctx)
	a.caughtUp, a.catchUp = context.WithTimeout(a.ctx, noticePatience)
	a.wg.Go(a.keep)
	a.wg.Go(a.followController)
	a.wg.Go(a.askNodesWhileCutOff)
	return a, nil
}

func (a *Agent) checkConfig() error {
	c := &a.config
	if len(c.Control) == 0 {
		return errors.New("no control addresses")
	}
	if err := identity.CheckName("--name", c.Name); err != nil || a.isGateway() {
		return err
	}
	c.Zone, c.Machine = cmp.Or(c.Zone, "default"), cmp.Or(c.Machine, machineID())
	return errors.Join(identity.CheckName("--zone", c.Zone), identity.CheckName("--machine", c.Machine))
}

func machineID() string {
	data, _ := os.ReadFile("/etc/machine-id") // containers often have none
	hostname, _ := os.Hostname()
	return cmp.Or(strings.TrimSpace(string(data)), hostname)
}

func (a *Agent) registerMetrics() {
	with := promauto.With(a.config.Metrics)
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardlight_map_version", Help: "The version of this member's shard map, or 0.",
	}, func() float64 { return float64(versionOf(a.Current())) })
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardlight_controller_reachable", Help: "1 while the controller answers this member's heartbeats.",
	}, func() float64 {
		if a.controller.Load() == nil {
			return 0
		}
		return 1
	})
}

func versionOf(m *shardmap.Map) uint64 {
	if m == nil {
		return 0
	}
	return m.Version
}

func (a *Agent) isGateway() bool { return a.config.Reports == nil }

func (a *Agent) role() string {
	if a.isGateway() {
		return "gateway"
	}
	return "node"
}

// Current returns the newest known map, or nil. On a node, every map that it
// returns contains the node: use Map.NodeNamed(Config.Name) for the node's ID.
func (a *Agent) Current() *shardmap.Map { return a.current.Load() }

// Identity says who the member is, as far as it knows yet.
func (a *Agent) Identity() wire.Identity {
	id := a.identity.Load()
	return wire.Identity{Cluster: id.Cluster, Node: id.Node}
}

// Machine returns the name of the machine that a node runs on.
func (a *Agent) Machine() string { return a.config.Machine }

// Subscribe implements shardmap.Source.
func (a *Agent) Subscribe(f func(*shardmap.Map)) {
	a.publishing.Lock()
	defer a.publishing.Unlock()
	a.subscribers = append(a.subscribers, f)
	if m := a.Current(); m != nil {
		f(m)
	}
}

func (a *Agent) publish(m *shardmap.Map) {
	a.publishing.Lock()
	defer a.publishing.Unlock()
	old := a.current.Swap(m)
	for _, f := range a.subscribers {
		f(m)
	}
	a.published.Store(m)
	if old != nil && old.CommonSum() != m.CommonSum() {
		a.ReportNow() // An operator is waiting for the change to be confirmed.
	}
	if slices.ContainsFunc(m.Gateways, func(g shardmap.Gateway) bool { return g.ID == a.gatewayID && g.Behind != 0 }) {
		a.ReportNow()
	}
}

// noteUncreated lets an administrator's token through to create the cluster.
func (a *Agent) noteUncreated() {
	a.publishing.Lock()
	defer a.publishing.Unlock()
	if a.config.OnSettings != nil && a.Current() == nil {
		a.config.OnSettings(settings.Set{})
	}
}

// ReportNow sends the next heartbeat early. Call it when a report has changed.
func (a *Agent) ReportNow() { signal(a.reportNow) }

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Wait blocks until the agent has stopped. It returns nil if ctx ended, or why
// the member must exit, such as a directory that belongs to another cluster.
func (a *Agent) Wait() error {
	a.wg.Wait()
	if exit, ok := errors.AsType[exitError](context.Cause(a.ctx)); ok {
		return exit.error
	}
	return nil
}

func (a *Agent) exitf(format string, args ...any) { a.fail(exitError{fmt.Errorf(format, args...)}) }
