package gateway

import (
	"github.com/shardlight/shardlight/internal/cluster/agent"
	"github.com/shardlight/shardlight/internal/cluster/member"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/read/remote"
)

func newRemotes(env *member.Env, dir string, maps *agent.Agent) *remote.Set {
	return remote.New(remote.Config{Dir: dir, Metrics: env.Metrics, Log: env.Log, Current: func() (string, settings.Set) {
		if m := maps.Current(); m != nil {
			return m.Cluster, m.Settings
		}
		return "", settings.Set{}
	}})
}
