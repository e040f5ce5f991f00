package gateway

import (
	"context"
	"net/http"
	"time"

	"github.com/shardlight/shardlight/internal/auth/audit"
	"github.com/shardlight/shardlight/internal/cluster/member"
	"github.com/shardlight/shardlight/internal/read/mcp"
	"github.com/shardlight/shardlight/internal/read/search"
)

// serveAgents serves the Model Context Protocol, to a client that has been admitted. reads guards and audits each read that a tool makes.
func serveAgents(env *member.Env, searches *search.Service, reads http.Handler) http.Handler {
	hold := func(ctx context.Context) mcp.Memory { return searches.Hold(ctx) }
	tools := member.LetInWhole(mcp.Handler(reads, hold, member.Version(), env.Log))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		audit.EntryOf(r.Context()).OnlyIfDenied = true
		tools.ServeHTTP(w, r)
	})
}

// delays is member.Delays, but gives a tool's repeated read its whole timeout.
func delays(r *http.Request) (sinceReceived, roundTrip time.Duration) {
	sinceReceived, roundTrip = member.Delays(r)
	if mcp.IsRepeat(r) {
		return 0, roundTrip
	}
	return sinceReceived, roundTrip
}
