package shardmap

import (
	"errors"
	"testing"

	"github.com/shardlight/shardlight/internal/model/settings"
)

func TestNoSettingNamesAClusterBeforeEveryMemberKnowsOfThem(t *testing.T) {
	for _, text := range []string{"clusters: {self: eu}", "alerts: [{name: A, query: x, cluster: '*'}]", "roles: {search: {clusters: [local]}}"} {
		file, err := settings.ParseFile(text)
		if err != nil {
			t.Fatal(err)
		}
		next, err := file.Apply(settings.Set{}, 1)
		early, late := RefuseEarlyChanges(VersionRemotes-1, settings.Set{}, next), RefuseEarlyChanges(VersionRemotes, settings.Set{}, next)
		if err != nil || !errors.Is(early, ErrAwaitsUpgrade) || late != nil {
			t.Errorf("%s: %v, then %v, and after the upgrade %v", text, err, early, late)
		}
	}
}
