package member

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/base/gosched"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// Env is a started member's surroundings.
type Env struct {
	Name      string
	Dir       string   // absolute, and locked until Close
	Advertise string   // where other members reach Listener
	Control   []string // each with a port

	Log      *slog.Logger
	Metrics  *prometheus.Registry
	Listener net.Listener

	Credentials *creds.Member // nil on loopback
	Security    wire.Security
	// Guard must be given the settings of each new shard map.
	Guard *guard.Guard

	accepts, handshakes *gosched.Pacer
	ready               atomic.Pointer[func() error]
	closers             []func()
}

// Start locks the member's directory, loads its credentials, opens its port
// and serves its metrics.
func Start(f Flags) (_ *Env, err error) {
	f.Control = slices.Clone(f.Control)
	if err := f.resolve(); err != nil {
		return nil, err
	}
	var level slog.Level
	if err := level.UnmarshalText([]byte(f.LogLevel)); f.LogLevel != "" && err != nil {
		return nil, fmt.Errorf("--log-level: %w", err)
	}
	paceCollector(f.Role)
	e := &Env{Name: f.Name, Advertise: f.Advertise, Control: f.Control}
	e.Log = slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: level})).With("role", f.Role, "member", f.Name)
	defer func() {
		if err != nil {
			e.Close()
		}
	}()
	if err := e.lockDir(f.Dir); err != nil {
		return nil, err
	}
	if f.Credentials != "" {
		e.Credentials, err = creds.LoadMember(f.Credentials)
		if err != nil {
			return nil, err
		}
		e.Security = wire.Security{Server: e.Credentials.PeerTLS(), Client: e.Credentials.PeerTLS()}
	}
	e.accepts, err = e.StartPacer()
	if err != nil {
		return nil, err
	}
	e.handshakes, err = e.StartPacer()
	if err != nil {
		return nil, err
	}
	e.Guard = guard.New(e.Credentials)
	if e.Credentials != nil {
		e.closers = append(e.closers, e.followCredentials())
	}
	e.Metrics = e.newRegistry(f.Role)
	e.Listener, err = e.Listen(f.Listen)
	if err != nil {
		return nil, err
	}
	e.closers = append(e.closers, func() { e.Listener.Close() }, e.profileOnSignal())
	if f.MetricsListen != "" {
		if err := e.serveStatus(f.MetricsListen); err != nil {
			return nil, err
		}
	}
	e.Log.Info("started", "version", Version(), "listen", e.Listener.Addr().String(), "tls", e.Credentials != nil)
	return e, nil
}

// SetReady sets the check behind /ready, whose error says what is awaited.
func (e *Env) SetReady(check func() error) { e.ready.Store(&check) }

// Close releases the ports and the directory.
func (e *Env) Close() {
	for _, release := range slices.Backward(e.closers) {
		release()
	}
	e.closers = nil
}

// lockDir locks the directory itself, so that no lock file can go stale.
func (e *Env) lockDir(dir string) (err error) {
	e.Dir, err = filepath.Abs(dir)
	if err != nil {
		return err
	}
	lock, err := vfs.LockDir(e.Dir)
	if err == nil {
		e.closers = append(e.closers, func() { lock.Close() })
	}
	return err
}
