package settings

import (
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

func TestWhatRolesReach(t *testing.T) {
	s := Of(Datasets.Put("payments", Dataset{}),
		Roles.Put("payments", Role{Read: []string{"payments", "default"}, Write: []string{"payments"}}),
		Roles.Put("stale", Role{Read: []string{"gone"}, Write: []string{"gone"}}),
		Roles.Put("search", Role{Read: []string{"payments"}}))
	for roles, want := range map[string]Access{
		"search":          {Read: []string{"default"}},
		"proxy":           {Read: []string{"default"}},
		"ingest":          {Write: []string{"default"}},
		"metrics":         {},
		"stale unknown":   {Read: []string{}, Write: []string{}},
		"search admin":    {All: true},
		"payments ingest": {Read: []string{"default", "payments"}, Write: []string{"default", "payments"}},
		"payments search": {Read: []string{"default", "payments"}, Write: []string{"payments"}},
	} {
		if diff := cmp.Diff(want, AccessOf(s, strings.Fields(roles)...)); diff != "" {
			t.Errorf("%s: %s", roles, diff)
		}
	}
}

func TestRolesInAFile(t *testing.T) {
	const file = "roles:\n  admin:\n    groups: [sre]\n  dev:\n    read: [default]\n    write: [default]\n    groups: ['007', /a b]\n  none: {}\n"
	s, err := applied(Set{}, file)
	if err != nil {
		t.Fatal(err)
	}
	if again, err := applied(Set{}, Print(s)); err != nil || len(Diff(s, again)) > 0 || len(Roles.Names(again)) != 3 {
		t.Errorf("printed as %s: %v", Print(s), err)
	}
	for text, want := range map[string]string{
		"roles:\n  a: {read: [nowhere]}":       `line 2: the role a names the unknown dataset "nowhere"`,
		"roles:\n  a: {write: [nowhere]}":      `line 2: the role a names the unknown dataset "nowhere"`,
		"roles:\n  a: {read: default}":         "line 2: read must be a list",
		"roles:\n  a: {group: [x]}":            `line 2: unknown key "group"`,
		"roles:\n  a: {groups: ['']}":          "a group with no name",
		"roles:\n  a.b: {}":                    "line 2: a role's name is",
		"roles:\n  search: {read: [default]}":  "takes only groups",
		"roles:\n  proxy: {groups: [anybody]}": "only a token can have it",
	} {
		if _, err := applied(Set{}, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func TestADatasetThatARoleNamesCannotBeRemoved(t *testing.T) {
	s, err := applied(Set{}, "roles: {pay: {write: [pay]}}\ndatasets: {pay: {}}")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := applied(s, "datasets: {}"); err == nil || !strings.Contains(err.Error(), "must change roles too") {
		t.Errorf("got %v", err)
	}
	if _, err := applied(s, "datasets: {}\nroles: {}"); err != nil {
		t.Error(err)
	}
}
