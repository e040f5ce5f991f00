// Package member is what the control, node and gateway processes share: flags,
// a locked directory, credentials, logs, metrics and health checks.
package member

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"

	"github.com/spf13/pflag"

	"github.com/shardlight/shardlight/internal/auth/guard"
)

// Role is a kind of member.
type Role string

// The roles.
const (
	Gateway Role = "gateway"
	Node    Role = "node"
	Control Role = "control"
)

// DefaultPort returns the port that the role listens on. A node or a control
// member serves metrics on the port after it.
func (r Role) DefaultPort() int {
	return map[Role]int{Gateway: 7480, Node: 7481, Control: 7483}[r]
}

// Flags is a member's common settings.
type Flags struct {
	Role          Role
	Dir           string
	Name          string
	Listen        string
	Advertise     string
	MetricsListen string
	Control       []string
	Credentials   string
	LogLevel      string
}

// Register adds the flags of role to set.
func (f *Flags) Register(set *pflag.FlagSet, role Role) {
	f.Role = role
	set.StringVar(&f.Dir, "dir", "", "directory for all of this member's state (required)")
	set.StringVar(&f.Name, "name", "", "this member's name (default: the host name)")
	set.StringVar(&f.Listen, "listen", "", fmt.Sprintf("address to listen on (default: port %d, on every interface with --credentials and on loopback without)", role.DefaultPort()))
	set.StringSliceVar(&f.Control, "control", nil, "the control members' addresses, separated by commas (required)")
	set.StringVar(&f.Credentials, "credentials", "", "this machine's copy of the member credentials; needed beyond loopback")
	set.StringVar(&f.LogLevel, "log-level", "info", "debug, info, warn or error")
	if role != Gateway {
		set.StringVar(&f.Advertise, "advertise", "", "address at which other members reach this one (default: that of --listen, or the host name)")
		set.StringVar(&f.MetricsListen, "metrics-listen", "", "address for /metrics, /healthz and /ready (default: the port after --listen)")
	}
}

// resolve checks the flags and fills in their defaults.
func (f *Flags) resolve() error {
	if f.Dir == "" {
		return errors.New("--dir is required: the directory for this member's state")
	}
	if len(f.Control) == 0 {
		return errors.New("--control is required: the control members' addresses")
	}
	for i, addr := range f.Control {
		f.Control[i] = withPort(addr, Control.DefaultPort())
	}
	hostname, err := os.Hostname()
	if err != nil {
		return err
	}
	f.Name = cmp.Or(f.Name, hostname)

	f.Listen = withPort(f.Listen, f.Role.DefaultPort())
	host, portText, _ := net.SplitHostPort(f.Listen)
	port, err := strconv.Atoi(portText)
	if err != nil {
		return fmt.Errorf("--listen %s: the port is not a number", f.Listen)
	}
	if host == "" && f.Credentials == "" {
		host = "127.0.0.1"
		f.Listen = net.JoinHostPort(host, portText)
	}
	if f.MetricsListen == "" && f.Role != Gateway {
		f.MetricsListen = net.JoinHostPort(host, strconv.Itoa(port+1))
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = hostname
	}
	f.Advertise = withPort(cmp.Or(f.Advertise, host), port)
	return nil
}

func withPort(addr string, port int) string {
	if _, _, err := net.SplitHostPort(addr); err == nil {
		return addr
	}
	return net.JoinHostPort(addr, strconv.Itoa(port))
}

// Listen opens a TCP port. Without credentials it must be on loopback.
func (e *Env) Listen(addr string) (net.Listener, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	if e.Credentials == nil {
		host = cmp.Or(host, "127.0.0.1")
		if !guard.IsLoopback(host) {
			return nil, fmt.Errorf("listening on %s needs --credentials; `shardlight credentials create` makes them", addr)
		}
	}
	return net.Listen("tcp", net.JoinHostPort(host, port))
}
