package alerting

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/audit"
	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/model/params"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Routes adds /api/v1/alerts to a mux that is guarded for searching.
func (s *Service) Routes(mux *http.ServeMux) {
	mux.Handle("GET /api/v1/alerts", endpoint(func(r *http.Request) (any, *guard.Refusal) { return s.list(guard.PrincipalOf(r.Context())), nil }))
	mux.Handle("POST /api/v1/alerts", endpoint(s.serveSave))
	mux.Handle("POST /api/v1/alerts/remove", endpoint(s.serveRemove))
	mux.Handle("POST /api/v1/alerts/preview", endpoint(s.servePreview))
}

type endpoint func(*http.Request) (any, *guard.Refusal)

func (serve endpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	reply, refused := serve(r)
	if refused != nil {
		guard.Refuse(w, r, refused)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(w).Encode(reply) // The client may be gone.
}

func refusal(status int, format string, args ...any) *guard.Refusal {
	return &guard.Refusal{Status: status, Text: fmt.Sprintf(format, args...)}
}

// readRule reads a rule of one of the caller's roles from a form.
func (s *Service) readRule(r *http.Request) (rule settings.Alert, _ *guard.Refusal) {
	if err := params.ReadForm(nil, r); err != nil {
		return rule, refusal(http.StatusBadRequest, "%v", err)
	}
	if len(r.Form) == 0 {
		return rule, refusal(http.StatusBadRequest, "give the rule as a form, with Content-Type: application/x-www-form-urlencoded")
	}
	audit.EntryOf(r.Context()).Request = r.Form.Encode()
	rule = settings.Alert{Name: r.Form.Get("name"), Query: r.Form.Get("query"), Role: r.Form.Get("role"), Cluster: r.Form.Get("cluster")}
	for name, span := range map[string]*settings.Span{"over": &rule.Over, "every": &rule.Every, "for": &rule.For} {
		var err error
		*span, err = settings.ParseSpan(cmp.Or(r.Form.Get(name), "0"))
		if err != nil {
			return rule, refusal(http.StatusBadRequest, "%s: %v", name, err)
		}
	}
	for name, texts := range map[string]*settings.Texts{"labels": &rule.Labels, "annotations": &rule.Annotations} {
		var err error
		*texts, err = settings.ParseTexts(r.Form.Get(name))
		if err != nil {
			return rule, refusal(http.StatusBadRequest, "%s: %v", name, err)
		}
	}
	who := guard.PrincipalOf(r.Context())
	switch {
	case rule.Role == "" && len(who.Roles) == 1:
		rule.Role = who.Roles[0]
	case rule.Role == "":
		return rule, refusal(http.StatusBadRequest, "say which role owns the rule: %s", strings.Join(who.Roles, ", "))
	case !who.Holds(rule.Role):
		return rule, refusal(http.StatusForbidden, "you do not have the role %.80q", rule.Role)
	}
	return rule.WithDefaults(), nil
}

func (s *Service) serveSave(r *http.Request) (any, *guard.Refusal) {
	rule, refused := s.readRule(r)
	if refused != nil {
		return nil, refused
	}
	switch r.Form.Get("replace") {
	case "true":
		return s.change(r, settings.AlertChange{Action: settings.ReplaceAlert, Rule: rule, Version: r.Form.Get("version")})
	case "false", "":
		return s.change(r, settings.AlertChange{Action: settings.AddAlert, Rule: rule})
	}
	return nil, refusal(http.StatusBadRequest, "replace must be true or false")
}

func (s *Service) serveRemove(r *http.Request) (any, *guard.Refusal) {
	rule, refused := s.readRule(r)
	if refused != nil {
		return nil, refused
	}
	return s.change(r, settings.AlertChange{Action: settings.RemoveAlert, Rule: rule, Version: r.Form.Get("version")})
}

func (s *Service) change(r *http.Request, change settings.AlertChange) (any, *guard.Refusal) {
	if grant := guard.PrincipalOf(r.Context()).Grant(); grant.Scope == creds.Search && change.Rule.Role == settings.SearchRole {
		// Dashboards and scrapers are given such tokens, and must not be able to page people, or to silence a rule.
		return nil, refusal(http.StatusForbidden, "a token with the scope search only reads alert rules; to change them, sign in, or use a token that was made with --role")
	}
	if change.Action != settings.RemoveAlert { // Control checks it too, but JSON would first mend a query that is not UTF-8.
		if err := s.config.Settings().CheckAlert(change.Rule); err != nil {
			return nil, refusal(http.StatusBadRequest, "the rule cannot run: %v", err)
		}
	}
	if change.Rule.HasTexts() && s.config.ClusterVersion() < shardmap.VersionAlertRouting { // An earlier controller would save the rule without them.
		return nil, refusal(http.StatusConflict, "nothing was changed: an alert's labels and annotations %v", shardmap.ErrAwaitsUpgrade)
	}
	if change.Rule.Cluster != "" && s.config.ClusterVersion() < shardmap.VersionRemotes {
		return nil, refusal(http.StatusConflict, "nothing was changed: an alert's clusters %v", shardmap.ErrAwaitsUpgrade)
	}
	reply, err := s.config.Control(r.Context(), &msg.Admin{Operation: msg.ChangeAlertOperation, Request: encode(change)})
	if err != nil {
		return nil, refusal(http.StatusServiceUnavailable, "control cannot be reached, so the change may not have been made; it is safe to repeat")
	}
	if reply.Status != http.StatusOK {
		var failure api.Error
		_ = json.Unmarshal(reply.Body, &failure) // The status says enough.
		return nil, refusal(reply.Status, "%s", failure.Error)
	}
	return json.RawMessage(reply.Body), nil
}

func (s *Service) servePreview(r *http.Request) (any, *guard.Refusal) {
	rule, refused := s.readRule(r)
	if refused != nil {
		return nil, refused
	}
	past, pastOK := api.ParseDuration(cmp.Or(r.Form.Get("from"), "1d"))
	timeout, timeoutOK := api.ParseDuration(cmp.Or(r.Form.Get("timeout"), "30s"))
	if !pastOK || !timeoutOK || timeout == 0 || timeout > maxPreviewTime {
		return nil, refusal(http.StatusBadRequest, "from must be a duration before now, such as 6h, and timeout one of at most %v", maxPreviewTime)
	}
	if err := s.config.Settings().CheckAlert(rule); err != nil {
		return nil, refusal(http.StatusBadRequest, "the rule cannot run: %v", err)
	}
	select {
	case s.previews <- struct{}{}:
		defer func() { <-s.previews }()
	default:
		return nil, refusal(http.StatusServiceUnavailable, "the gateway is making %d other previews; try again shortly", maxPreviews)
	}
	ctx, cancel := context.WithTimeout(audit.Unrecorded(r.Context()), timeout)
	defer cancel()
	reply, err := s.preview(ctx, rule, past)
	if err != nil {
		return nil, refusal(http.StatusServiceUnavailable, "the rule cannot be evaluated: %v", err)
	}
	entry := audit.EntryOf(r.Context())
	entry.Query, entry.From, entry.To = rule.Query, reply.From, reply.To
	return reply, nil
}
