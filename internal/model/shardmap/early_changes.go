package shardmap

import (
	"fmt"
	"maps"
	"reflect"

	"github.com/shardlight/shardlight/internal/model/settings"
)

// RefuseEarlyChanges refuses a change of the rules, of the datasets' names and aliases, or of the roles, until gateways save
// receipts. Only a receipt lets a retry that crosses such a change make its first try's batches. A retention, `hot` or a quota may change.
// It also refuses settings for routing alerts, rules that sample or remove, and the names of clusters, until every member can read them.
func RefuseEarlyChanges(version ClusterVersion, before, after settings.Set) error {
	var what string
	switch {
	case version < VersionAlertRouting && after.RoutesAlerts() && !before.RoutesAlerts():
		return fmt.Errorf("nothing was changed: an alert's labels and annotations, or several Alertmanagers, %w", ErrAwaitsUpgrade)
	case version < VersionSamplingRules && after.SamplesOrRemoves() && !before.SamplesOrRemoves():
		return fmt.Errorf("nothing was changed: rules with sample or remove %w", ErrAwaitsUpgrade)
	case version < VersionRemotes && after.NamesClusters() && !before.NamesClusters():
		return fmt.Errorf("nothing was changed: the names of clusters %w", ErrAwaitsUpgrade)
	case version >= VersionReceipts:
		return nil
	case !before.HasSameRules(after):
		what = "other rules"
	case !maps.Equal(before.DatasetsByName(), after.DatasetsByName()):
		what = "other datasets or aliases"
	case !maps.EqualFunc(rolesOf(before), rolesOf(after), func(a, b settings.Role) bool { return reflect.DeepEqual(a, b) }):
		what = "other roles"
	default:
		return nil
	}
	return fmt.Errorf("nothing was changed, since a request that is sent again could be stored twice: %s %w", what, ErrAwaitsUpgrade)
}

func rolesOf(s settings.Set) map[string]settings.Role {
	roles := map[string]settings.Role{}
	for _, name := range settings.Roles.Names(s) {
		roles[name], _ = settings.Roles.Get(s, name)
	}
	return roles
}
