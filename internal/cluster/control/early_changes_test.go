package control

import (
	"errors"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestChangesOfRulesDatasetsAndRolesAwaitTheEndOfAnUpgrade(t *testing.T) {
	t.Parallel()
	apply := func(to settings.Set, text string) settings.Set {
		file, err := settings.ParseFile(text)
		if err == nil {
			to, err = file.Apply(to, to.Latest().At+1)
		}
		if err != nil {
			t.Fatal(err)
		}
		return to
	}
	before := apply(settings.Set{}, "datasets: {a: {aliases: [shop]}, b: {}}\nroles: {sender: {write: [a]}}")
	for text, waits := range map[string]bool{
		"datasets: {a: {}, b: {aliases: [shop]}}": true, "datasets: {a: {}, b: {}}": true, "datasets: {a: {aliases: [shop]}}": true,
		"datasets: {a: {aliases: [shop]}, b: {}, c: {}}": true, "rules: [{mask: card}]": true,
		"roles: {sender: {write: [b]}}": true, "roles: {sender: {write: [a], read: [a]}}": true, "roles: {}": true,
		"datasets: {a: {aliases: [shop], retention: 3d}, b: {quota: 1GB/d}}": false, "roles: {sender: {write: [a]}}": false, "rates: {fleet: 1MB/s}": false,
	} {
		next := apply(before, text)
		during, after := shardmap.RefuseEarlyChanges(shardmap.VersionListedGateways, before, next), shardmap.RefuseEarlyChanges(shardmap.VersionReceipts, before, next)
		if errors.Is(during, shardmap.ErrAwaitsUpgrade) != waits || after != nil {
			t.Errorf("%s gives %v during an upgrade, and %v after it", text, during, after)
		}
	}
}

func TestARestoreAwaitsTheEndOfAnUpgrade(t *testing.T) {
	t.Parallel()
	during := mayRestore(&shardmap.Map{ClusterVersion: shardmap.VersionListedGateways}, new(api.Restore))
	after := mayRestore(&shardmap.Map{ClusterVersion: shardmap.VersionReceipts}, new(api.Restore))
	if !errors.Is(during, shardmap.ErrAwaitsUpgrade) || after != nil {
		t.Errorf("got %v during an upgrade, and %v after it", during, after)
	}
}
