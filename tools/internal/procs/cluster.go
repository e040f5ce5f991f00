// Package procs measures, pauses and kills the members of a cluster that runs
// on this machine. It needs Linux.
package procs

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/testing/process"
)

// Member is one process, as cluster.json describes it.
type Member struct {
	Name string   `json:"name"`
	URL  string   `json:"url"`
	PID  int      `json:"pid"`
	Dir  string   `json:"dir"`
	Argv []string `json:"argv"`
	Env  []string `json:"env"`
	// The addresses of the other protocols, if it serves them.
	OTLPGRPC string `json:"otlp_grpc"`
	Syslog   string `json:"syslog"`
	RELP     string `json:"relp"`
}

// Cluster is the content of the cluster.json that "shardlight up" writes.
type Cluster struct {
	Gateways []Member `json:"gateways"`
	Nodes    []Member `json:"nodes"`
	Controls []Member `json:"controls"`
	path     string
}

// ReadCluster reads a cluster.json.
func ReadCluster(path string) (*Cluster, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	c := &Cluster{path: path}
	if err := json.Unmarshal(text, c); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// OfProcesses describes the members with these process IDs, given in the order of Roles.
func OfProcesses(pids [len(Roles)][]int) (*Cluster, error) {
	c := new(Cluster)
	for role, members := range []*[]Member{&c.Gateways, &c.Nodes, &c.Controls} {
		for _, pid := range pids[role] {
			argv, err := commandOf(pid)
			if err != nil {
				return nil, err
			}
			*members = append(*members, Member{Name: fmt.Sprint(Roles[role], pid), PID: pid, Argv: argv})
		}
	}
	return c, nil
}

func commandOf(pid int) ([]string, error) {
	command, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return strings.Split(strings.TrimSuffix(string(command), "\x00"), "\x00"), err
}

// current follows members that were restarted.
func (c *Cluster) current() *Cluster {
	if fresh, err := ReadCluster(c.path); err == nil {
		return fresh
	}
	return c
}

// URLs lists the gateways' addresses.
func (c *Cluster) URLs() (urls []string) {
	for _, g := range c.Gateways {
		urls = append(urls, g.URL)
	}
	return urls
}

// Roles names the kinds of member.
var Roles = [...]string{"gateway", "node", "control"}

func (c *Cluster) byRole() [len(Roles)][]Member {
	return [...][]Member{c.Gateways, c.Nodes, c.Controls}
}

func (c *Cluster) member(name string) (Member, bool) {
	for _, members := range c.byRole() {
		for _, m := range members {
			if m.Name == name {
				return m, true
			}
		}
	}
	return Member{}, false
}

// Stop asks the member to end, and waits until it has.
func (m Member) Stop(ctx context.Context) error {
	if !m.running() {
		return nil
	}
	p := process.Find(m.PID)
	if err := p.Terminate(); err != nil {
		return err
	}
	return p.AwaitExit(ctx)
}

// running guards against a stale file whose process ID now belongs to another program.
func (m Member) running() bool {
	argv, err := commandOf(m.PID)
	return err == nil && len(m.Argv) > 1 && slices.Equal(argv[1:], m.Argv[1:])
}
