package gateway

import (
	"context"
	"net/http"
	"time"

	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/cluster/agent"
	"github.com/shardlight/shardlight/internal/cluster/member"
)

const (
	// vouchPatience is how long a request with no deadline of its own waits for the latest settings.
	vouchPatience = time.Second
	// readyPatience is well within a health check's usual timeout.
	readyPatience = 250 * time.Millisecond
)

func vouch(ctx context.Context, maps *agent.Agent) error {
	return vouchWithin(ctx, maps, vouchPatience)
}

func vouchWithin(ctx context.Context, maps *agent.Agent, patience time.Duration) error {
	if maps.Current() == nil { // There are no old settings to go by.
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return maps.Vouch(ctx)
}

// vouched refuses a request unless the gateway has the latest settings.
func vouched(maps *agent.Agent, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := vouch(r.Context(), maps); err != nil {
			guard.Refuse(w, r, &guard.Refusal{Status: http.StatusServiceUnavailable, Text: err.Error()})
			return
		}
		next.ServeHTTP(w, r)
	})
}

// vouchedIfPossible is for what an operator needs to mend a cluster in which nobody can vouch for the settings. None of that reads a line.
func vouchedIfPossible(maps *agent.Agent, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = vouch(r.Context(), maps)
		next.ServeHTTP(w, r)
	})
}

// vouchedIfGuarded is for what only some clients may see. With no credentials, old settings show nobody too much.
func vouchedIfGuarded(env *member.Env, maps *agent.Agent, next http.Handler) http.Handler {
	if env.Credentials == nil {
		return vouchedIfPossible(maps, next)
	}
	return vouched(maps, next)
}
