package gateway

import (
	"fmt"
	"net/http"

	"github.com/shardlight/shardlight/internal/auth/audit"
	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/auth/signin"
	"github.com/shardlight/shardlight/internal/cluster/agent"
	"github.com/shardlight/shardlight/internal/cluster/archive"
	"github.com/shardlight/shardlight/internal/cluster/backup"
	"github.com/shardlight/shardlight/internal/cluster/deletes"
	"github.com/shardlight/shardlight/internal/cluster/member"
	"github.com/shardlight/shardlight/internal/model/otlpstatus"
	"github.com/shardlight/shardlight/internal/read/alerting"
	"github.com/shardlight/shardlight/internal/read/explore"
	"github.com/shardlight/shardlight/internal/read/loki"
	"github.com/shardlight/shardlight/internal/read/mcp"
	"github.com/shardlight/shardlight/internal/read/remote"
	"github.com/shardlight/shardlight/internal/read/search"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/web"
)

// maxFormBytes bounds the body of any request that carries no logs.
const maxFormBytes = 1 << 20

// routes serves a gateway's HTTP port.
func routes(env *member.Env, maps *agent.Agent, searches *search.Service, senders *intake.Service, alerts *alerting.Service, signIns *signin.Service, trail *audit.Log) http.Handler {
	scoped := scopedRoutes(env, apiRoutes(env, maps, searches, alerts), maps, searches, signIns, trail)
	ingesting := env.Guard.WrapAndReport(creds.Ingest, member.LetIn(senders), senders.Denied)
	// What is not served needs no particular scope, or its refusal would ask for a token that cannot help.
	unservedElastic := env.Guard.Wrap(guard.Known, senders)

	return env.Guard.Wrap(guard.Anyone, web.Public(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case !intake.Handles(r):
			scoped.ServeHTTP(w, r)
		case senders.Serves(r):
			ingesting.ServeHTTP(w, r)
		default:
			unservedElastic.ServeHTTP(w, r)
		}
	})))
}

// serveNothing answers a path that no API has.
func serveNothing(w http.ResponseWriter, r *http.Request) {
	text := fmt.Sprintf("the path %.200q is not served", r.URL.Path)
	if otlpstatus.IsExport(r) {
		text = "of OTLP, only logs are served"
	}
	guard.Refuse(w, r, &guard.Refusal{Status: http.StatusNotFound, Text: text})
}

// apiRoutes are not yet guarded.
func apiRoutes(env *member.Env, maps *agent.Agent, searches *search.Service, alerts *alerting.Service) *http.ServeMux {
	api := http.NewServeMux()
	searches.Routes(api)
	loki.Routes(api, searches, explore.Routes(api, searches), settingsOf(maps))
	alerts.Routes(api)
	maps.Routes(api, archive.Gateway{Security: env.Security}.Record)
	web.Routes(api)
	api.Handle("GET /api/v1/admin/tokens/revoked", listRevoked(settingsOf(maps)))
	return api
}

// scopedRoutes is the one place that says which scope each path needs, and which paths are audited.
// A new path under /api/ needs the search scope, and is audited. It must keep to the datasets of guard.Access.
// A search.Call waits for the latest settings within its own deadline. Any other path that goes by them must be vouched here.
func scopedRoutes(env *member.Env, api http.Handler, maps *agent.Agent, searches *search.Service, signIns *signin.Service, trail *audit.Log) *http.ServeMux {
	small := member.LetInWhole(http.MaxBytesHandler(checked(compressed(api)), maxFormBytes))

	archives := archive.Gateway{Security: env.Security}
	committer := deletes.Committer{Sources: deletes.Sources{Security: env.Security, Control: env.Control, Dir: env.Dir}, Control: maps}
	deleting := member.LetInWhole(http.MaxBytesHandler(checked(maps.InTime(&deleter{archives: archives, searches: searches, committer: committer, keys: env.Credentials, log: env.Log})), maxDeleteBytes))
	records := &deletes.Cache{Sources: committer.Sources, Keys: env.Credentials}
	backups := backup.Gateway{Deletes: committer, Records: records, Maps: maps, Security: env.Security, Now: searches.ArrivalTime}

	scoped := http.NewServeMux()
	env.StatusRoutes(scoped)
	signIns.Routes(scoped, trail)
	scoped.Handle("GET /api/v1/me", vouchedIfPossible(maps, env.Guard.Wrap(guard.Known, checked(signin.Me(settingsOf(maps))))))
	scoped.Handle("POST /api/v1/signout", trail.Wrap(env.Guard.Wrap(guard.Known, signin.SignOut(endSignIn(maps, archives.Record)))))
	scoped.Handle(backup.Prefix, trail.Wrap(vouched(maps, env.Guard.Wrap(creds.Admin, member.LetIn(checked(backups.Handler()))))))
	scoped.Handle("/api/v1/admin/", trail.Wrap(vouchedIfPossible(maps, env.Guard.Wrap(creds.Admin, agent.PatientWithBody(small)))))
	scoped.Handle("POST "+deletePath, trail.Wrap(vouched(maps, env.Guard.Wrap(creds.Admin, deleting))))
	scoped.Handle("GET "+deletesPath, trail.Wrap(vouchedIfPossible(maps, env.Guard.Wrap(creds.Admin, member.LetIn(checked(listDeletes(committer)))))))
	scoped.Handle("POST /api/v1/admin/ticket", env.Guard.Wrap(creds.Admin, checked(http.HandlerFunc(maps.ServeTicket)))) // It reads and changes nothing, so it is not audited.
	scoped.Handle("POST /api/v1/admin/flush", trail.Wrap(vouched(maps, env.Guard.Wrap(creds.Admin, member.LetInWhole(checked(serveFlush(archives, maps.Current)))))))
	searching := env.Guard.Wrap(creds.Search, small)
	scoped.Handle("/api/", trail.Wrap(searching))
	for _, path := range []string{msg.SourcePath, msg.SourceTailPath} { // Another cluster's requests are larger than any form.
		scoped.Handle("POST "+path, trail.Wrap(env.Guard.Wrap(creds.Search, member.LetInWhole(compressed(api)))))
	}
	scoped.Handle(loki.Prefix, trail.Wrap(searching))
	scoped.Handle(mcp.Path, trail.Wrap(env.Guard.Wrap(creds.Search, serveAgents(env, searches, trail.Wrap(searching)))))
	for _, route := range []string{
		"GET /api/v1/searches", "POST /api/v1/searches", "POST /api/v1/searches/delete",
		"GET /api/v1/alerts", "POST /api/v1/alerts", "POST /api/v1/alerts/remove", "POST /api/v1/alerts/preview",
	} {
		scoped.Handle(route, trail.Wrap(vouchedIfGuarded(env, maps, searching)))
	}
	// The page asks for these two all the time, and they read no lines.
	scoped.Handle("/api/v1/parse", searching)
	scoped.Handle("/api/v1/cluster", vouchedIfPossible(maps, searching))
	// So do other clusters for this.
	scoped.Handle("GET "+msg.SourcePath, env.Guard.Wrap(creds.Search, remote.ServeProbe(maps.Current)))
	scoped.Handle("/", env.Guard.Wrap(guard.Known, http.HandlerFunc(serveNothing)))
	return scoped
}
