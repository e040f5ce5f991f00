package agent

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/audit"
	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/base/strictjson"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A gateway lists saved searches from its own map, and passes their changes to control.

var errDenied = errors.New("access is denied")

// sharingRoles lists the roles with which a caller can share a search. An admin's own comes first.
func sharingRoles(known settings.Set, who guard.Principal) []string {
	roles := who.Roles
	if who.All {
		roles = append([]string{settings.AdminRole, settings.SearchRole, settings.ProxyRole}, settings.Without(settings.Roles.Names(known), settings.IsBuiltinRole)...)
	}
	if who.Name == "" { // With no credentials, nobody has another role.
		roles = who.Roles
	}
	return settings.Without(roles, func(role string) bool { return !settings.RoleReads(known, role) })
}

func (a *Agent) serveSearches(w http.ResponseWriter, r *http.Request) {
	if known, warning, ok := a.settingsOrRefuse(w); ok {
		who := guard.PrincipalOf(r.Context())
		own := settings.SavedSearches(known, func(role string) bool { return who.Holds(role) })
		for i := range own {
			own[i].Query = syntax.Unambiguous(own[i].Query)
		}
		writeJSON(w, http.StatusOK, api.SavedSearches{Searches: own, Roles: sharingRoles(known, who), Warning: warning})
	}
}

func (a *Agent) serveSaveSearch(w http.ResponseWriter, r *http.Request) {
	if search, version, ok := a.changeSearch(w, r, "searches/save", prepareSearch); ok {
		search.Version = version
		writeJSON(w, http.StatusOK, search)
	}
}

func (a *Agent) serveDeleteSearch(w http.ResponseWriter, r *http.Request) {
	needVersion := func(s *api.SavedSearch, _ settings.Set, _ guard.Principal) error {
		if s.Version == "" {
			return errors.New("give the version of the search to delete, as it was listed")
		}
		return nil
	}
	if _, message, ok := a.changeSearch(w, r, "searches/delete", needVersion); ok {
		writeJSON(w, http.StatusOK, api.AdminReply{Message: message})
	}
}

// changeSearch reads and prepares a request's search, and has control perform an operation on it. Unless that succeeds, it replies.
func (a *Agent) changeSearch(
	w http.ResponseWriter, r *http.Request, operation string, prepare func(*api.SavedSearch, settings.Set, guard.Principal) error,
) (search api.SavedSearch, message string, ok bool) {
	known, _, ok := a.settingsOrRefuse(w)
	if !ok {
		return search, "", false
	}
	who := guard.PrincipalOf(r.Context())
	err := strictjson.Decode(r.Body, &search)
	if err == nil {
		err = chooseRole(&search, known, who)
	}
	if err == nil {
		err = prepare(&search, known, who)
	}
	if a.Current().ClusterVersion < shardmap.VersionReceipts { // An earlier control would refuse them.
		search.Sort, search.Columns, search.AutoStep = "", "", false
	}
	if err == nil && search.Cluster != "" && a.Current().ClusterVersion < shardmap.VersionRemotes {
		err = fmt.Errorf("a saved search's cluster %w", shardmap.ErrAwaitsUpgrade)
	}
	entry := audit.EntryOf(r.Context())
	entry.Query, entry.Request = search.Query, operation+" "+search.Role+"/"+search.Name
	if err != nil {
		status := http.StatusBadRequest
		if errors.Is(err, errDenied) {
			status = http.StatusForbidden
		}
		writeJSON(w, status, api.Error{Error: err.Error()})
		return search, "", false
	}
	request, _ := json.Marshal(api.AdminRequest{Search: &search}) // It is plain data.
	reply := a.administer(r.Context(), &msg.Admin{Operation: operation, Request: request})
	var done api.AdminReply
	if reply.Status != http.StatusOK || json.Unmarshal(reply.Body, &done) != nil {
		relay(w, reply)
		return search, "", false
	}
	return search, done.Message, true
}

func chooseRole(s *api.SavedSearch, known settings.Set, who guard.Principal) error {
	switch roles := sharingRoles(known, who); {
	case s.Role == "" && (who.All || len(roles) == 1):
		s.Role = roles[0]
	case s.Role == "":
		return fmt.Errorf("say which role shares the search: %s", strings.Join(roles, ", "))
	case !who.Holds(s.Role):
		return fmt.Errorf("%w: you have no role named %.80q", errDenied, s.Role)
	}
	return nil
}

// prepareSearch refuses a search that could not be opened. It notes the author, and gives the datasets their own names.
func prepareSearch(s *api.SavedSearch, known settings.Set, who guard.Principal) error {
	s.Query, s.SavedBy, s.SavedAt = cmp.Or(strings.TrimSpace(s.Query), "*"), who.Name, time.Now().UTC().Truncate(time.Second)
	q, err := syntax.Parse(s.Query)
	if err != nil {
		return err
	}
	if err := q.RefuseAmbiguous(); err != nil {
		return err
	}
	if q.Aggregate == nil && (s.Step+s.Zone != "" || s.Compare != "" && s.Show == "") {
		return errors.New("step, compare and zone need a query with stats")
	}
	if s.Sort != "" && s.Sort[0] != '+' && s.Sort[0] != '-' || s.Columns != "" && json.Unmarshal([]byte(s.Columns), new([]string)) != nil {
		return errors.New("sort is a column's name after + or -, and columns is a JSON array of names")
	}
	if !slices.Contains([]string{"", "patterns", "changes"}, s.Show) || s.First != "" && s.First != "oldest" {
		return errors.New("show may be patterns or changes, and first may be oldest")
	}
	for i, asked := range s.Datasets {
		name, exists := known.FindDataset(asked)
		if !exists || !who.MayRead(name) {
			return fmt.Errorf("%w: you may read no dataset named %.80q", errDenied, asked)
		}
		s.Datasets[i] = name
	}
	s.Datasets = slices.Compact(slices.Sorted(slices.Values(s.Datasets)))
	return checkTimes(s)
}

func checkTimes(s *api.SavedSearch) error {
	isDuration := func(text string) bool {
		d, ok := api.ParseDuration(text)
		return text == "" || ok && d >= 0
	}
	var bounds []time.Time
	for _, bound := range []string{cmp.Or(s.From, "30m"), cmp.Or(s.To, "now")} {
		at, err := time.Parse(time.RFC3339, bound)
		if ago, _ := api.ParseDuration(bound); bound == "now" || isDuration(bound) {
			at = s.SavedAt.Add(-ago)
		} else if err != nil {
			return fmt.Errorf("from and to are RFC 3339 times, or durations before now such as 30m, and %.80q is neither", bound)
		}
		bounds = append(bounds, at)
	}
	if s.To != "" && bounds[0].After(bounds[1]) {
		return errors.New("from, which is 30m unless you give it, is after to")
	}
	if !isDuration(s.Compare) || !isDuration(s.Step) {
		return errors.New("step and compare are durations, such as 1m or 1d")
	}
	if _, err := time.LoadLocation(s.Zone); err != nil || s.Zone == "Local" {
		return fmt.Errorf("zone is a place such as America/New_York, and %.80q is none", s.Zone)
	}
	return nil
}
