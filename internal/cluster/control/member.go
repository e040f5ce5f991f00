// Package control is the control member: an embedded etcd that stores the shard
// map, and a controller, which runs on whichever member leads etcd.
//
// Nodes and gateways never talk to etcd. They heartbeat to the controller, which
// plans with package placement, commits each new map, and only then hands it out.
// The commit is a compare-and-swap on the map that the plan was made from, so two
// controllers that overlap can never issue the same epoch twice.
//
// Neither ingest nor search ever waits for this package.
package control

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/internal/cluster/deletes"
	"github.com/shardlight/shardlight/internal/cluster/identity"
	"github.com/shardlight/shardlight/internal/cluster/member"
	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// Limits on a cluster. The whole map is one etcd value, of about 150 bytes for
// each node and shard together.
const (
	MaxNodes  = 4096
	MaxShards = shardmap.MaxShards
)

// etcdPortOffset puts etcd after the member's own port and its metrics port.
const etcdPortOffset = 2

// Config holds a control member's own settings.
type Config struct {
	// Nodes, if not 0, creates the cluster as soon as that many nodes have
	// joined, or nearly so many, with Shards shards, or one for each node.
	Nodes, Shards int
	// OneMachine is recorded in the map at creation.
	OneMachine bool
	Policy     placement.Policy
}

// Member is one control member.
type Member struct {
	env       *member.Env
	config    Config
	metrics   *metrics
	peers     *wire.Pool
	deletions *deletes.Keeper
	// tasks owns the goroutines that answer other members.
	tasks sync.WaitGroup
	ctx   context.Context

	peerURL, listenURL string

	etcd       atomic.Pointer[etcd]       // nil between runs
	controller atomic.Pointer[controller] // nil unless this member leads
	// reconfiguring makes changes to etcd's membership one at a time.
	reconfiguring sync.Mutex
	belonging     sync.Mutex // held while the identity is written

	mu       sync.Mutex
	standing msg.Standing
}

// Run runs a control member until ctx ends.
func Run(ctx context.Context, env *member.Env, config Config) error {
	if err := identity.CheckName("--name", env.Name); err != nil {
		return err
	}
	if config.Nodes != 0 && (config.Nodes < 3 || config.Nodes > MaxNodes) || config.Shards < 0 || config.Shards > MaxShards {
		return fmt.Errorf("a cluster has 3 to %d nodes, and 1 to %d shards", MaxNodes, MaxShards)
	}
	if config.Shards != 0 && config.Nodes == 0 {
		return errors.New("--shards needs --nodes; or leave both out, and run `shardlight admin create --shards N`")
	}
	id, err := identity.Load(env.Dir, string(member.Control))
	if err != nil {
		return err
	}
	m := &Member{env: env, config: config, metrics: newMetrics(env.Metrics)}
	m.listenURL, err = m.etcdURL(env.Listener.Addr().String())
	if err != nil {
		return err
	}
	m.peerURL, err = m.etcdURL(env.Advertise)
	if err != nil {
		return err
	}
	m.standing = msg.Standing{ControlMember: msg.ControlMember{Name: env.Name, Address: env.Advertise, PeerURL: m.peerURL}, Cluster: id.Cluster, Release: member.Version()}
	m.standing.Supports = shardmap.SupportedClusterVersion
	if err := m.learnFromCrashes(); err != nil {
		return err
	}
	m.lookAfresh()
	m.peers = wire.NewPool(wire.PoolConfig{Security: env.Security, Lane: wire.Control})
	defer m.peers.Close()
	env.SetReady(m.ready)

	group, ctx := errgroup.WithContext(ctx)
	m.ctx = ctx
	m.deletions = deletes.NewKeeper(env.Dir, deletes.Sources{Security: env.Security, Control: env.Control, Dir: env.Dir}, env.Credentials, env.Log)
	m.tasks.Go(func() { m.deletions.Run(ctx, func() {}) })
	group.Go(func() error {
		self := func() wire.Identity { return wire.Identity{Cluster: m.cluster()} }
		server := wire.Server{Security: env.Security, Self: self, Log: env.Log, Lanes: map[wire.Lane]wire.Handler{wire.Control: m.deletions.Handler(m)}}
		server.OnEarlierProtocol = m.noteEarlierProtocol
		return server.Serve(ctx, env.Listener)
	})
	group.Go(func() error { return m.takePart(ctx) })
	defer m.tasks.Wait()
	return group.Wait()
}

func (m *Member) etcdURL(addr string) (string, error) {
	addr, err := shiftPort(addr, etcdPortOffset)
	if m.env.Credentials == nil {
		return "http://" + addr, err
	}
	return "https://" + addr, err
}

func shiftPort(addr string, by int) (string, error) {
	host, portText, _ := net.SplitHostPort(addr)
	port, err := strconv.Atoi(portText)
	if err != nil {
		return "", fmt.Errorf("%s has no port number", addr)
	}
	return net.JoinHostPort(host, strconv.Itoa(port+by)), nil
}

func (m *Member) ready() error {
	if e := m.etcd.Load(); e == nil || !e.voting() || e.Server.Leader() == 0 {
		return errors.New("not part of a control quorum")
	}
	return nil
}

// Handle implements wire.Handler.
func (m *Member) Handle(c *wire.Conn, id uint64, request msg.Message) {
	reply := func(reply msg.Message) { _ = c.Send(id, reply) } // the caller asks again
	switch request := request.(type) {
	case *msg.Probe:
		m.tasks.Go(func() { reply(m.checkedStanding()) })
	case *msg.Rejoin:
		m.tasks.Go(func() { reply(m.readmit(request.ControlMember)) })
	default:
		if controller := m.controller.Load(); controller != nil {
			controller.handle(c, id, request)
		} else if id != 0 {
			reply(&msg.Redirect{Controller: m.leaderAddress()})
		}
	}
}

// Closed implements wire.Handler.
func (m *Member) Closed(c *wire.Conn) {
	if controller := m.controller.Load(); controller != nil {
		controller.closed(c)
	}
}

// leaderAddress returns where the controller is, if that is another member.
func (m *Member) leaderAddress() string {
	e := m.etcd.Load()
	if e == nil {
		return ""
	}
	leader := e.Server.Cluster().Member(e.Server.Leader())
	if leader == nil || e.leading() {
		return ""
	}
	return addressOf(leader)
}

func (m *Member) cluster() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.standing.Cluster
}

// belongTo ties the member's directory to a cluster, for good.
func (m *Member) belongTo(cluster string) error {
	m.belonging.Lock()
	defer m.belonging.Unlock()
	own := m.cluster()
	if cluster == own {
		return nil
	}
	if own != "" {
		return errors.New(identity.OtherCluster(own, cluster))
	}
	if err := (identity.Identity{Role: string(member.Control), Cluster: cluster, Name: m.env.Name}).Save(m.env.Dir); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.standing.Cluster = cluster
	return nil
}
