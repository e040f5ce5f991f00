package gateway

import (
	"net/http"

	"github.com/shardlight/shardlight/internal/agent"
	"github.com/shardlight/shardlight/internal/backup"
	"github.com/shardlight/shardlight/internal/creds"
	"github.com/shardlight/shardlight/internal/explore"
	"github.com/shardlight/shardlight/internal/guard"
	"github.com/shardlight/shardlight/internal/intake"
	"github.com/shardlight/shardlight/internal/member"
	"github.com/shardlight/shardlight/internal/search"
	"github.com/shardlight/shardlight/web"
)

// maxFormBytes bounds the body of any request that carries no logs.
const maxFormBytes = 1 << 20

// routes is the one place that says which scope each path needs.
func routes(env *member.Env, maps *agent.Agent, searches *search.Service, senders *intake.Service) http.Handler {
	api := http.NewServeMux()
	searches.Routes(api)
	explore.Routes(api, searches)
	maps.Routes(api)
	web.Routes(api)
	small := member.LetInWhole(http.MaxBytesHandler(api, maxFormBytes))

	scoped := http.NewServeMux()
	env.StatusRoutes(scoped)
	scoped.Handle(backup.Prefix, env.Guard.Wrap(creds.Admin, member.LetIn(backup.Gateway{Maps: maps, Security: env.Security}.Handler())))
	scoped.Handle("/api/v1/admin/", env.Guard.Wrap(creds.Admin, small))
	scoped.Handle("/", env.Guard.Wrap(creds.Search, small))
	ingesting := env.Guard.Wrap(creds.Ingest, member.LetIn(senders))

	return env.Guard.Wrap(guard.Anyone, web.Public(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if intake.Handles(r) {
			ingesting.ServeHTTP(w, r)
		} else {
			scoped.ServeHTTP(w, r)
		}
	})))
}
