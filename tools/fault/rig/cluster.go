// Package rig runs a cluster of real processes, and has the means to hurt it.
//
// It starts members as an operator would, with TLS, and not through
// "shardlight up", because an isolated cluster gives each member a network
// namespace and a file system of its own.
package rig

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/shardlight/shardlight/client"
)

// Role is a kind of member, and the command that runs it.
type Role string

// The roles.
const (
	Control Role = "control"
	Gateway Role = "gateway"
	Node    Role = "node"
)

const (
	controls, gateways = 3, 2
	// MaxNodes is how many nodes an isolated cluster has addresses for.
	MaxNodes       = 240
	portsPerMember = 3
	// Ports is how many a cluster takes, if it is on loopback.
	Ports = 40 * portsPerMember
)

// Config describes a cluster.
type Config struct {
	Program, Dir string
	// Earlier, unless empty, is the program of an earlier release, which each member runs until its Upgrade.
	Earlier              string
	Nodes, Shards, Zones int
	// Machines is how many machine labels the nodes share, a multiple of Zones. Zero gives each its own.
	Machines     int
	ReplaceAfter time.Duration
	// OutageReplaceAfter, unless 0, replaces control's wait before it rebuilds a zone.
	OutageReplaceAfter time.Duration
	// Isolated needs a process that was started with Isolation. Without it the
	// members share loopback, from BasePort up, and the directory's file system.
	Isolated bool
	BasePort int
	// RealDisks gives each isolated member a disk that can lose power. It needs root.
	RealDisks bool
	// OneWay delays every packet of an isolated cluster.
	OneWay time.Duration
	// MTU, unless 0, replaces an isolated cluster's large packets.
	MTU int
	// Congestion, unless empty, names the congestion control in each isolated member's own network namespace.
	Congestion string
	// NodeArgs follow each node's own flags, and override them.
	NodeArgs []string
	// GatewayThreads is a gateway's GOMAXPROCS. Zero means 2, as for the others.
	GatewayThreads int
}

// Cluster is the members. One goroutine at a time may add or remove them.
type Cluster struct {
	Config
	Members []*Member
	// Crashes describes each exit that nobody asked for.
	Crashes chan string

	network *network
	// made counts the members that the cluster has ever had.
	made int
	// owner is the cluster whose network and credentials a neighbour uses. It is nil for any other.
	owner *Cluster
	// neighbour is nil until one has been started.
	neighbour *Cluster
}

// Isolation gives a process the namespaces that an isolated cluster needs.
func Isolation() *syscall.SysProcAttr {
	attr := &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS}
	if os.Geteuid() != 0 {
		attr.Cloneflags |= syscall.CLONE_NEWUSER
		attr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	return attr
}

// Start starts every member. The cluster forms a moment later.
func Start(config Config) (_ *Cluster, err error) {
	c := &Cluster{Config: config, Crashes: make(chan string, 100)}
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	if c.Machines < 0 || c.Machines > c.Nodes || c.Machines%c.Zones != 0 {
		return nil, fmt.Errorf("the machines must be a multiple of the %d zones, and no more than the nodes", c.Zones)
	}
	if c.Isolated {
		c.network, err = newNetwork(c.OneWay, cmp.Or(c.MTU, largeMTU))
		if err != nil {
			return nil, err
		}
	}
	hosts := []string{"127.0.0.1"}
	for i := range c.maxMembers() + neighbourMembers {
		hosts = append(hosts, hostIP(c.hostOf(i)).String())
	}
	if out, err := exec.Command(cmp.Or(c.Earlier, c.Program), "credentials", "create", c.credentials(""), "--hosts", strings.Join(hosts, ",")).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("making credentials: %w\n%s", err, out)
	}
	return c, c.populate()
}

func (c *Cluster) populate() (err error) {
	policy := []string{"--nodes", strconv.Itoa(c.Nodes), "--shards", strconv.Itoa(c.Shards), "--replace-after", c.ReplaceAfter.String()}
	if c.OutageReplaceAfter > 0 {
		policy = append(policy, "--outage-replace-after", c.OutageReplaceAfter.String())
	}
	for i := range controls {
		_, addErr := c.add(Control, "c"+strconv.Itoa(i), policy...)
		err = cmp.Or(err, addErr)
	}
	for i := range gateways {
		_, addErr := c.add(Gateway, "g"+strconv.Itoa(i))
		err = cmp.Or(err, addErr)
	}
	for i := range c.Nodes {
		_, addErr := c.AddNode("z" + strconv.Itoa(i%c.Zones))
		err = cmp.Or(err, addErr)
	}
	return err
}

func (c *Cluster) hostOf(member int) byte {
	if c.owner != nil {
		member += c.owner.maxMembers()
	}
	return byte(ownHost + 1 + member)
}

func (c *Cluster) address(member int) string {
	if c.Isolated {
		return net.JoinHostPort(hostIP(c.hostOf(member)).String(), "7400")
	}
	return "127.0.0.1:" + strconv.Itoa(c.BasePort+member*portsPerMember)
}

func (c *Cluster) credentials(file string) string {
	return filepath.Join(cmp.Or(c.owner, c).Dir, "credentials", file)
}

// HasRoom reports whether a node can be added.
func (c *Cluster) HasRoom() bool { return c.made < c.maxMembers() }

func (c *Cluster) maxMembers() int { return max(Ports/portsPerMember, controls+gateways+c.Nodes) }

// AddNode starts a node with a new name.
func (c *Cluster) AddNode(zone string) (*Member, error) {
	name := "n" + strconv.Itoa(c.made-controls-gateways)
	machine := cmp.Or(c.emptiestMachine(zone), name)
	m, err := c.add(Node, name, append([]string{"--machine", machine, "--zone", zone}, c.NodeArgs...)...)
	if err == nil {
		m.Zone, m.Machine = zone, machine
	}
	return m, err
}

// emptiestMachine returns "" if nodes share none.
func (c *Cluster) emptiestMachine(zone string) (name string) {
	for i := range c.Machines / c.Zones {
		if next := zone + "m" + strconv.Itoa(i); i == 0 || len(c.On(next)) < len(c.On(name)) {
			name = next
		}
	}
	return name
}

// On returns the nodes that have a machine's label.
func (c *Cluster) On(machine string) []*Member {
	return slices.DeleteFunc(slices.Clone(c.Members), func(m *Member) bool { return m.Machine != machine })
}

func (c *Cluster) add(role Role, name string, args ...string) (*Member, error) {
	if !c.HasRoom() {
		return nil, errors.New("too many members")
	}
	var control []string
	for i := range controls {
		control = append(control, c.address(i))
	}
	m := &Member{Name: name, Role: role, Address: c.address(c.made), cluster: c, program: cmp.Or(c.Earlier, c.Program), host: c.hostOf(c.made), dir: filepath.Join(c.Dir, "disks", name)}
	m.args = append([]string{
		string(role), "--name", name, "--dir", m.dir, "--listen", m.Address, "--control", strings.Join(control, ","), "--credentials", c.credentials("member"),
	}, args...)
	if err := m.prepare(); err != nil {
		return nil, err
	}
	c.made++
	c.Members = append(c.Members, m)
	return m, m.Start()
}

// Remove kills a member, if need be, and forgets it.
func (c *Cluster) Remove(m *Member) {
	m.Kill()
	close(m.spawn)
	c.Members = slices.DeleteFunc(slices.Clone(c.Members), func(o *Member) bool { return o == m })
}

// Close kills every member, and a neighbour's.
func (c *Cluster) Close() {
	if c.neighbour != nil {
		c.neighbour.Close()
	}
	for len(c.Members) > 0 {
		c.Remove(c.Members[0])
	}
}

// With returns those of the members that have the role.
func With(role Role, members []*Member) []*Member {
	return slices.DeleteFunc(slices.Clone(members), func(m *Member) bool { return m.Role != role })
}

// AccessFlags are the flags with which the project's tools reach the gateways.
func (c *Cluster) AccessFlags() []string {
	return []string{"--url", strings.Join(c.urls(), ","), "--ca-file", c.credentials("ca.pem"), "--token-file", c.credentials("admin.token")}
}

func (c *Cluster) urls() (urls []string) {
	for _, g := range With(Gateway, c.Members) {
		urls = append(urls, "https://"+g.Address)
	}
	return urls
}

// Access says how to reach the gateways, as the administrator.
func (c *Cluster) Access() (client.Config, error) {
	token, err := os.ReadFile(c.credentials("admin.token"))
	return client.Config{URLs: c.urls(), Token: strings.TrimSpace(string(token)), CAFile: c.credentials("ca.pem")}, err
}

// Token makes a token that has one role.
func (c *Cluster) Token(name, role string) (string, error) {
	token, err := exec.Command(c.Program, "token", "create", c.credentials(""), name, "--role", role).Output()
	return strings.TrimSpace(string(token)), err
}
