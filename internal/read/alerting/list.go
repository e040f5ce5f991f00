package alerting

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/model/alert"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// skippedShown is how long the list tells of runs that a rule has skipped.
const skippedShown = 24 * time.Hour

// rolesOf returns the roles that somebody may make rules for, their own first.
func rolesOf(who guard.Principal, all settings.Set) []string {
	roles := []string{}
	for _, role := range slices.Concat(who.Roles, []string{settings.SearchRole}, settings.Roles.Names(all)) {
		if !who.Holds(role) || slices.Contains(roles, role) {
			continue
		}
		if access := settings.AccessOf(all, role); access.All || len(access.Read) > 0 {
			roles = append(roles, role)
		}
	}
	return roles
}

// list answers from the gateway's own copies, so it works while control is down.
func (s *Service) list(who guard.Principal) api.Alerts {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.readSettings()
	reply := api.Alerts{Rules: []api.AlertRule{}, Roles: rolesOf(who, s.settings), Reads: map[string][]string{}}
	for _, role := range reply.Roles {
		access := settings.AccessOf(s.settings, role)
		reply.Reads[role] = settings.Without(settings.Datasets.Names(s.settings), func(name string) bool { return !access.MayRead(name) })
	}
	for _, key := range slices.Sorted(maps.Keys(s.rules)) {
		if rule := s.rules[key]; who.Holds(rule.Role) {
			reply.Rules = append(reply.Rules, s.statusOf(*rule, who.Access))
		}
	}
	if notify := s.settings.Notify(); len(notify.Alertmanager) == 0 && notify.Webhook == "" {
		reply.Warnings = append(reply.Warnings, "Nobody is told of alerts, since the settings have no receiver under notify.")
	}
	if s.cutOff() {
		reply.Warnings = append(reply.Warnings, "Control cannot be reached. Rules go on running, but cannot be changed, and the states of other gateways' rules may be old.")
	}
	return reply
}

func (s *Service) statusOf(rule settings.Alert, access settings.Access) api.AlertRule {
	state := &s.entries[rule.Key()].state
	status := api.AlertRule{
		Name: rule.Name, Query: rule.Query, Over: rule.Over.String(), Every: rule.Every.String(), For: rule.For.String(), Role: rule.Role, Cluster: rule.Cluster,
		Labels: rule.Labels.Map(), Annotations: rule.Annotations.Map(),
		Version: rule.Version(), InFile: s.settings.AlertInFile(rule), Alerts: []api.Alert{},
		Evaluated: state.Evaluated, Error: state.Error, NotifyError: cmp.Or(state.NotifyErrors[:]...),
	}
	if len(s.gateways) > 0 {
		status.Gateway, _, _ = strings.Cut(alert.Ranked(s.gateways, rule.Key())[0], " ")
	}
	// The role may have lost a dataset or a remote since the last answer.
	mayAsk := func(cluster string) bool { return access.MayAsk(cluster) || cluster == s.settings.Clusters().Name() }
	readable := len(settings.Without(state.Datasets, access.MayRead))+len(settings.Without(state.Clusters, mayAsk)) == 0
	if readable {
		status.Hints = state.Hints
	}
	if skipped := state.Skipped; !skipped.To.IsZero() && state.Position().Sub(skipped.To) < skippedShown {
		status.Hints = append(slices.Clip(status.Hints), api.Hint{Message: fmt.Sprintf("The rule skipped runs %v, so it may have missed an alert.", skipped)})
	}
	has := map[api.AlertState]bool{}
	for _, a := range state.Alerts {
		if !a.IsFailure() {
			has[a.State] = true
		}
		if a.State != api.AlertResolved && (readable || a.IsFailure()) {
			status.Alerts = append(status.Alerts, a.Alert)
		}
	}
	switch {
	case has[api.AlertFiring]:
		status.State = api.AlertFiring
	case state.Failing():
		status.State = api.AlertFailing
	case has[api.AlertPending]:
		status.State = api.AlertPending
	case state.Evaluated.IsZero():
		status.State = api.AlertNew
	default:
		status.State = api.AlertInactive
	}
	return status
}
