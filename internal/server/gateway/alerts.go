package gateway

import (
	"context"
	"path/filepath"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/cluster/agent"
	"github.com/shardlight/shardlight/internal/cluster/member"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/alerting"
	"github.com/shardlight/shardlight/internal/read/search"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// alertCaller gives all rules and previews one share of the searches between them, which is what one engineer has.
const alertCaller = "alert rules"

// alertsFile keeps the rules' states, in a gateway's directory.
const alertsFile = "alerts"

func newAlerting(env *member.Env, maps *agent.Agent, searches *search.Service, writes *watchedWriter) *alerting.Service {
	current := settingsOf(maps)
	return alerting.New(alerting.Config{
		Name: env.Name, URL: publicURL(env), Log: env.Log, Metrics: env.Metrics, FS: vfs.OS, Path: filepath.Join(env.Dir, alertsFile),
		Settings: current, Now: searches.Now, Strain: searches.Strain, Control: maps.AskController, Post: alerting.Post,
		LastWrites: writes.last,
		ClusterVersion: func() shardmap.ClusterVersion {
			if m := maps.Current(); m != nil {
				return m.ClusterVersion
			}
			return 0
		},
		Query: func(ctx context.Context, role, cluster, query string, from, to time.Time, timeout time.Duration) (*api.Statistics, error) {
			if err := vouch(ctx, maps); err != nil {
				return nil, err
			}
			return searches.Evaluate(guard.AsRole(ctx, current(), role, alertCaller), cluster, query, from, to, timeout)
		},
	})
}
