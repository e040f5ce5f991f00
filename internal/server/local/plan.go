package local

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/base/machine"
)

// MaxNodes is the most that one machine is asked to run.
const MaxNodes = 1000

const (
	controlCount    = 3
	portsPerControl = 3
	portsPerNode    = 2
	// senderPorts are the first gateway's: OTLP over gRPC, syslog and RELP.
	senderPorts = 3
	maxGateways = 64
)

// Ports returns how many ports a cluster takes, from its base port up:
//
//	| gateways | OTLP, syslog, RELP | control members | nodes |
func Ports(nodes, gateways int) int {
	return gateways + senderPorts + controlCount*portsPerControl + nodes*portsPerNode
}

func (c *Config) address(offset int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(c.BasePort+offset))
}

func (c *Config) controlAddress(i int) string {
	return c.address(c.Gateways + senderPorts + i*portsPerControl)
}

func (c *Config) nodeAddress(i int) string { return c.address(Ports(i, c.Gateways)) }

func nodeName(i int) string { return "n" + strconv.Itoa(i) }

// checkPorts fails before anything starts if a port is taken.
func (c *Config) checkPorts() error {
	for offset := range Ports(c.Nodes, c.Gateways) {
		listener, err := net.Listen("tcp", c.address(offset))
		if err != nil {
			return fmt.Errorf("this cluster needs ports %d to %d; choose others with --base-port (%w)", c.BasePort, c.BasePort+Ports(c.Nodes, c.Gateways)-1, err)
		}
		listener.Close()
	}
	return nil
}

// plan lists the members and their command lines.
func (c *Config) plan(program string) *Manifest {
	var controls []string
	for i := range controlCount {
		controls = append(controls, c.controlAddress(i))
	}
	member := func(role, name, listen string, control []string, args ...string) *Member {
		dir := filepath.Join(c.Dir, name)
		return &Member{Name: name, Dir: dir, Log: filepath.Join(c.Dir, "logs", name+".log"), Argv: slices.Concat([]string{
			program, role, "--name", name, "--dir", dir, "--listen", listen, "--control", strings.Join(control, ","),
		}, args)}
	}
	// Three nodes stand in for control, should a member come back empty while it is down.
	withNodes := func(first int) []string {
		return append(slices.Clone(controls), c.nodeAddress(first%c.Nodes), c.nodeAddress((first+1)%c.Nodes), c.nodeAddress((first+2)%c.Nodes))
	}

	m := new(Manifest)
	cores := runtime.GOMAXPROCS(0)
	for i, addr := range controls {
		control := member("control", "c"+strconv.Itoa(i), addr, controls,
			"--nodes", strconv.Itoa(c.Nodes), "--shards", strconv.Itoa(c.Shards), "--one-machine")
		control.Env = []string{fmt.Sprintf("GOMAXPROCS=%d", min(cores, 4))}
		control.timerSlack = usualSlack
		m.Controls = append(m.Controls, control)
	}
	for i := range c.Gateways {
		gateway := member("gateway", "g"+strconv.Itoa(i), c.address(i), withNodes(i))
		gateway.URL = "http://" + c.address(i)
		if c.RemotesDir != "" {
			gateway.Argv = append(gateway.Argv, "--remotes-dir", c.RemotesDir)
		}
		gateway.timerSlack = usualSlack
		m.Gateways = append(m.Gateways, gateway)
	}
	first := m.Gateways[0]
	first.OTLPGRPC, first.Syslog, first.RELP = c.address(c.Gateways), c.address(c.Gateways+1), c.address(c.Gateways+2)
	first.Argv = append(first.Argv, "--otlp-grpc-listen", first.OTLPGRPC, "--syslog-listen", first.Syslog, "--relp-listen", first.RELP)

	threads, memoryMiB := nodeShare(c.Nodes, cores, int(machine.MemoryBytes()>>20))
	for i := range c.Nodes {
		// Each node poses as a machine, or no shard could have three replicas.
		node := member("node", nodeName(i), c.nodeAddress(i), withNodes(i+1),
			"--machine", nodeName(i), "--zone", "z"+strconv.Itoa(i%c.Zones))
		if c.Stall != "" {
			node.Argv = append(node.Argv, "--stall", c.Stall)
		}
		node.Env = []string{fmt.Sprintf("GOMAXPROCS=%d", threads), fmt.Sprintf("GOMEMLIMIT=%dMiB", memoryMiB)}
		if oversubscribed(c.Nodes, cores) {
			node.timerSlack = oversubscribedSlack
		}
		m.Nodes = append(m.Nodes, node)
	}
	return m
}

// nodeShare sizes one of so many nodes. Together they get twice the cores, since
// they are seldom all busy, and 60% of the memory. Go's idle threads spin before
// they sleep, so hundreds of processes that each assume every core thrash.
func nodeShare(nodes, cores, machineMiB int) (threads, memoryMiB int) {
	threads = min(cores, max(2, 2*cores/nodes))
	if oversubscribed(nodes, cores) {
		threads = 1
	}
	memoryMiB = max(96, machineMiB*6/10/nodes)
	return threads, memoryMiB
}

// inheritedEnv is this process's environment, less the settings that would take
// a member off loopback, or give every member the same port.
func inheritedEnv() []string {
	return slices.DeleteFunc(os.Environ(), func(entry string) bool {
		name, _, _ := strings.Cut(entry, "=")
		setting, ours := strings.CutPrefix(name, "SHARDLIGHT_")
		return ours && (setting == "CREDENTIALS" || setting == "ADVERTISE" || strings.HasSuffix(setting, "LISTEN"))
	})
}
