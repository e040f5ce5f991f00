// Package gateway is the process that clients talk to. It wires ingest, search
// and the web page to its ports, and keeps no state but a copy of the map.
package gateway

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/internal/agent"
	"github.com/shardlight/shardlight/internal/guard"
	"github.com/shardlight/shardlight/internal/ingest"
	"github.com/shardlight/shardlight/internal/intake"
	"github.com/shardlight/shardlight/internal/member"
	"github.com/shardlight/shardlight/internal/search"
)

const (
	// stopGrace is how long running requests may go on after a signal to stop.
	stopGrace = 5 * time.Second
	// maxConnections lets one gateway take 4,000 hosts with four each.
	maxConnections = 16384
)

// Config is a gateway's own settings. An empty address leaves that port closed.
type Config struct {
	OTLPListen     string
	SyslogListen   string
	RELPListen     string
	SyslogZone     *time.Location
	ElasticVersion string

	// Zero means the default.
	IngestMemoryBytes int
	SearchMemoryBytes int
}

// Run serves until ctx ends, lets running requests finish, and returns.
func Run(ctx context.Context, env *member.Env, config Config) error {
	senderTurns, err := env.StartTurns()
	if err != nil {
		return err
	}
	searchTurns, err := env.StartTurns()
	if err != nil {
		return err
	}

	// The map must keep coming while requests finish, so it outlives ctx.
	agentCtx, stopAgent := context.WithCancel(context.WithoutCancel(ctx))
	defer stopAgent()
	maps, err := agent.Start(agentCtx, agent.Config{
		Name: env.Name, Dir: env.Dir, Address: publicURL(env), Control: env.Control,
		Security: env.Security, Log: env.Log, Metrics: env.Metrics, OnRevoked: env.Guard.SetRevoked,
	})
	if err != nil {
		return err
	}

	writer := ingest.NewWriter(ingest.Config{
		Maps: maps, Security: env.Security, Metrics: env.Metrics, Log: env.Log, MemoryBytes: config.IngestMemoryBytes,
	})
	defer writer.Close()
	searches := search.New(search.Config{
		Maps: maps, Security: env.Security, Metrics: env.Metrics, Log: env.Log, Caller: guard.Caller,
		MemoryBytes: config.SearchMemoryBytes, Turns: searchTurns,
	})
	defer searches.Close()
	senders := intake.New(intake.Config{
		Writer: writer, Turns: senderTurns, Caller: guard.Caller, Metrics: env.Metrics, Log: env.Log,
		SyslogZone: config.SyslogZone, ElasticVersion: config.ElasticVersion,
		ClusterID: func() string {
			if m := maps.Current(); m != nil {
				return m.Cluster
			}
			return ""
		},
	})

	ports, err := openSenderPorts(env, config, senders)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, serve := range ports {
		group.Go(func() error { return serve(ctx) })
	}
	env.SetReady(func() error {
		if maps.Current() == nil {
			return errors.New("waiting for the shard map")
		}
		return nil
	})

	server, stopped := env.ServeHTTP(env.Listener, maxConnections, routes(env, maps, searches, senders))
	group.Go(maps.Wait)
	group.Go(func() error {
		env.CollectInLulls(ctx)
		return nil
	})
	group.Go(func() error {
		defer stopAgent()
		defer server.Close()
		select {
		case err := <-stopped:
			return err
		case <-ctx.Done():
		}
		grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopGrace)
		defer cancel()
		_ = server.Shutdown(grace) // what outlasts the grace, such as a tail, is cut
		return nil
	})
	return group.Wait()
}

func publicURL(env *member.Env) string {
	if env.Credentials != nil {
		return "https://" + env.Advertise
	}
	return "http://" + env.Advertise
}
