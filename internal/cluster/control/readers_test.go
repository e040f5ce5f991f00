package control

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/settings"
)

func TestApplyNamesWhoStopsSeeingLines(t *testing.T) {
	role := func(name, group string, read ...string) settings.Entry {
		return settings.Roles.Put(name, settings.Role{Read: read, Groups: []string{group}})
	}
	before := settings.Of(settings.Datasets.Put("pay", settings.Dataset{Aliases: []string{"till"}}), settings.Revoked.Put("id4", struct{}{}),
		role("pay", "payers", "pay"), role("audit", "auditors", "default", "pay"))
	tokens := []api.Token{
		{ID: "id1", Name: "grafana", Roles: []string{"search"}},
		{ID: "id2", Name: "till", Roles: []string{"pay"}},
		{ID: "id2", Name: "till", Roles: []string{"pay"}},
		{ID: "id3", Name: "both", Roles: []string{"pay", "audit"}},
		{ID: "id4", Name: "revoked", Roles: []string{"pay"}},
	}
	for name, c := range map[string]struct {
		change []settings.Entry
		want   []string
	}{
		"a wider role":    {[]settings.Entry{role("pay", "payers", "pay", "default")}, nil},
		"a removed role":  {[]settings.Entry{settings.Roles.Remove("pay")}, []string{"the lines of pay from: group payers, role pay, token till (id2)"}},
		"a changed group": {[]settings.Entry{role("audit", "others", "default", "pay")}, []string{"the lines of default, pay from: group auditors"}},
		"a moved alias": {
			[]settings.Entry{settings.Datasets.Put("pay", settings.Dataset{}), settings.Datasets.Put("default", settings.Dataset{Aliases: []string{"till"}})},
			[]string{"lines that go to default in place of pay from: group payers, role pay, token till (id2)"},
		},
		"a new dataset": {
			[]settings.Entry{settings.Datasets.Put("hr", settings.Dataset{}), role("audit", "auditors", "default", "pay", "hr")},
			[]string{"lines that go to hr in place of default from: role proxy, role search, token grafana (id1)"},
		},
	} {
		if diff := cmp.Diff(c.want, hiddenBy(before, before.With(1, c.change...), tokens)); diff != "" {
			t.Errorf("%s: %s", name, diff)
		}
	}
}
