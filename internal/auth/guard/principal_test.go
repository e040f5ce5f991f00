package guard_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/auth/creds/credstest"
	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/model/settings"
)

var withRoles = settings.Of(settings.Datasets.Put("pay", settings.Dataset{}),
	settings.Roles.Put("reader", settings.Role{Read: []string{"default", "pay"}, Groups: []string{"team"}}),
	settings.Roles.Put("writer", settings.Role{Write: []string{"pay"}}))

// guardWithRoles returns a guard, its credentials, and a function that makes the Authorization header of a new token.
func guardWithRoles(t *testing.T) (*guard.Guard, *creds.Member, func(roles string) string) {
	authority, member := credstest.New(t)
	g := guard.New(member)
	g.SetSettings(withRoles)
	return g, member, func(roles string) string {
		token, _, err := authority.NewTokenUntil("on.call", "", time.Now().Add(time.Hour), strings.Fields(roles)...)
		if err != nil {
			t.Fatal(err)
		}
		return "Bearer " + token
	}
}

func TestWhatEachRoleMayDo(t *testing.T) {
	g, _, issue := guardWithRoles(t)
	scopes := []creds.Scope{creds.Search, creds.Ingest, creds.Metrics, creds.Admin}
	for roles, want := range map[string][]int{
		"search":         {200, 403, 403, 403},
		"ingest":         {403, 200, 403, 403},
		"metrics":        {403, 403, 200, 403},
		"admin":          {200, 200, 200, 200},
		"reader":         {200, 200, 403, 403}, // Ingest itself refuses these two.
		"writer":         {403, 200, 403, 403},
		"unknown":        {403, 200, 403, 403},
		"reader writer":  {200, 200, 403, 403},
		"writer metrics": {403, 200, 200, 403},
	} {
		header := issue(roles)
		for i, scope := range scopes {
			if got := status(g, scope, "logs", "Authorization", header); got != want[i] {
				t.Errorf("%s asking for %s: got %d, want %d", roles, scope, got, want[i])
			}
		}
	}
}

func TestARequestEndsWhenItsClientLosesADataset(t *testing.T) {
	g, _, issue := guardWithRoles(t)
	for name, c := range map[string]struct {
		change settings.Entry
		ends   []string
	}{
		"another setting":  {settings.Rates.Put("fleet", 5000), nil},
		"a wider role":     {settings.Roles.Put("writer", settings.Role{Write: []string{"pay", "default"}}), nil},
		"a narrower role":  {settings.Roles.Put("reader", settings.Role{Read: []string{"default"}}), []string{"reader", "reader search"}},
		"one kept by both": {settings.Roles.Put("reader", settings.Role{Read: []string{"pay"}}), []string{"reader"}},
		"a removed role":   {settings.Roles.Remove("writer"), []string{"writer"}},
	} {
		for roles, scope := range map[string]creds.Scope{"reader": creds.Search, "reader search": creds.Search, "admin": creds.Search, "writer": creds.Ingest} {
			g.SetSettings(withRoles)
			who, err := g.Authorize(issue(roles), scope)
			if err != nil {
				t.Fatal(err)
			}
			running, stop := g.Watch(t.Context(), who)
			g.SetSettings(withRoles.With(1, c.change))
			late, stopLate := g.Watch(t.Context(), who)
			if want := slices.Contains(c.ends, roles); (running.Err() != nil) != want || (late.Err() != nil) != want {
				t.Errorf("%s, after %s: ended with %v and %v", roles, name, running.Err(), late.Err())
			}
			stop()
			stopLate()
		}
	}
}
