package agent

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/audit"
	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/base/strictjson"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

const (
	// statusTimeout is how long it takes to give up on a dead controller. One that
	// is only slow is worth the wait: a survey connects to every node.
	statusTimeout = heartbeatInterval + replyTimeout
	// maxAdminBytes has room for the names of every node of the largest cluster.
	maxAdminBytes = 1 << 20
	// maxRestoreBytes has room for every kind of setting that a backup carries, in base64.
	maxRestoreBytes = 8 << 20
)

// Routes adds /api/v1/cluster, /api/v1/searches and /api/v1/admin/... to a gateway.
func (a *Agent) Routes(mux *http.ServeMux, record Recorder) {
	mux.HandleFunc("GET /api/v1/cluster", a.serveCluster)
	mux.HandleFunc("GET /api/v1/searches", a.serveSearches)
	mux.HandleFunc("POST /api/v1/searches", a.serveSaveSearch)
	mux.HandleFunc("POST /api/v1/searches/delete", a.serveDeleteSearch)
	mux.HandleFunc("GET /api/v1/admin/settings", a.serveSettings)
	mux.HandleFunc("POST /api/v1/admin/{operation...}", func(w http.ResponseWriter, r *http.Request) { a.serveAdmin(w, r, record) })
}

func (a *Agent) serveCluster(w http.ResponseWriter, r *http.Request) {
	reply, err := a.askController(r.Context(), &msg.Admin{Operation: "status"}, statusTimeout)
	var cluster api.Cluster
	if err != nil || reply.Status != http.StatusOK || json.Unmarshal(reply.Body, &cluster) != nil {
		surveyed, _, _ := a.surveys.Do("", func() (any, error) { return diagnose.Describe(a.survey(a.ctx)), nil })
		cluster = surveyed.(api.Cluster)
	}
	if m := a.Current(); m != nil && a.config.Remotes != nil {
		cluster = diagnose.WithRemotes(cluster, a.config.Remotes(), guard.Access(r.Context()))
		cluster.Name = m.Settings.Clusters().Self
	}
	writeJSON(w, http.StatusOK, visibleTo(guard.PrincipalOf(r.Context()).Name, guard.Access(r.Context()), cluster))
}

// visibleTo leaves out of a status what it says of datasets that the caller may not read, and who other senders are.
func visibleTo(caller string, access settings.Access, cluster api.Cluster) api.Cluster {
	all := len(cluster.Datasets)
	cluster.Datasets = slices.DeleteFunc(slices.Clone(cluster.Datasets), func(d api.DatasetStatus) bool { return !access.MayRead(d.Name) })
	cluster.Problems = slices.DeleteFunc(slices.Clone(cluster.Problems), func(p api.Problem) bool { return p.Dataset != "" && !access.MayRead(p.Dataset) })
	if len(cluster.Datasets) < all { // Deletes are counted for all datasets together.
		cluster.Deletions = nil
	}
	if !access.All {
		cluster.Archive = nil
		for i, p := range cluster.Problems {
			if p.Sender != caller {
				cluster.Problems[i] = diagnose.WithoutSender(p)
			}
		}
		cluster.Problems = slices.Compact(cluster.Problems)
	}
	if !access.MayRead(settings.DefaultDataset) {
		cluster.Retention, cluster.Horizon = "", time.Time{}
	}
	return cluster
}

// PatientWithBody gives an operator's request longer than others to arrive.
func PatientWithBody(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(2 * msg.AdminPatience))
		next.ServeHTTP(w, r)
	})
}

func (a *Agent) serveAdmin(w http.ResponseWriter, r *http.Request, record Recorder) {
	limit := int64(maxAdminBytes)
	if r.PathValue("operation") == "restore" {
		limit = maxRestoreBytes
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, limit))
	if err != nil {
		writeJSON(w, http.StatusBadRequest, api.Error{Error: "reading the request: " + err.Error()})
		return
	}
	var request api.AdminRequest
	if strictjson.Decode(bytes.NewReader(body), &request) == nil { // Any other may be a delete with a mistyped path, and hold a secret.
		audit.EntryOf(r.Context()).Request = settings.WithoutPasswords(string(body))
		if err := refuseEarlyApply(a.Current(), r.PathValue("operation"), request); err != nil {
			writeJSON(w, http.StatusConflict, api.Error{Error: err.Error()})
			return
		}
		if r.PathValue("operation") == "apply" && a.config.Readers != nil {
			request.Tokens = append(request.Tokens, a.config.Readers()...)
			body, _ = json.Marshal(request) // It is plain data.
		}
		if r.PathValue("operation") == "rate" && a.config.Senders != nil { // The last heartbeat may lack the newest.
			for _, name := range a.config.Senders() {
				request.Tokens = append(request.Tokens, api.Token{Name: name})
			}
			body, _ = json.Marshal(request) // It is plain data.
		}
	}
	reply := a.administer(r.Context(), &msg.Admin{Operation: r.PathValue("operation"), Request: body, Ticket: callersTicket(r)})
	relay(w, a.OnceArchived(r.Context(), record, r.PathValue("operation"), request.Confirm, reply))
}

// refuseEarlyApply stands in for a controller that has yet to be upgraded, and would make the change. Other faults of the file are left to control.
func refuseEarlyApply(m *shardmap.Map, operation string, request api.AdminRequest) error {
	if operation != "apply" || m == nil || m.ClusterVersion >= shardmap.VersionReceipts {
		return nil
	}
	var after settings.Set
	file, err := settings.ParseFile(request.Settings)
	if err == nil {
		after, err = file.Apply(m.Settings, time.Now().UnixNano())
	}
	if err != nil {
		after = m.Settings
	}
	return shardmap.RefuseEarlyChanges(m.ClusterVersion, m.Settings, after)
}

// administer puts a request to the controller, and returns its reply once any change is in force at this gateway.
func (a *Agent) administer(ctx context.Context, request *msg.Admin) *msg.AdminReply {
	for deadline := time.Now().Add(replyTimeout); a.controller.Load() == nil && time.Now().Before(deadline); {
		sleep.For(a.ctx, retryDelays.Min) // an election may be about to end
	}
	reply, err := a.AskController(ctx, request)
	if err != nil {
		return unavailable(err.Error())
	}
	// The new map came ahead of the reply. Once it is in force, a token revoked
	// through this gateway is refused by it from the very next request.
	a.awaitPublished(context.WithoutCancel(ctx))
	return reply
}

func unavailable(why string) *msg.AdminReply {
	body, _ := json.Marshal(api.Error{Error: why}) // It is plain data.
	return &msg.AdminReply{Status: http.StatusServiceUnavailable, Body: body}
}

// survey gathers what the controller would know, from the nodes themselves.
func (a *Agent) survey(ctx context.Context) diagnose.Facts {
	m := a.Current()
	facts := diagnose.Facts{Map: m, Gateways: []api.GatewayStatus{{Name: a.config.Name, Address: a.config.Address, Up: true, Release: a.config.Release}}}
	facts.Gateways[0].Supports = int(shardmap.SupportedClusterVersion)
	if m == nil {
		return facts
	}
	for _, beat := range a.askNodes(ctx, wire.NodeTargets(m)) {
		if beat != nil {
			facts.Heard = append(facts.Heard, beat)
		}
	}
	facts.Map = a.received.Load()
	return facts
}

func relay(w http.ResponseWriter, reply *msg.AdminReply) {
	writeJSON(w, reply.Status, json.RawMessage(reply.Body))
}

func writeJSON(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	if status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "2")
	}
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // the client has gone
}
