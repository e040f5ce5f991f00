package shardmap

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/settings"
)

func TestAnUpgradeIsAChangeOnlyIfReceiptsCameBeforeIt(t *testing.T) {
	t.Parallel()
	for versions, isChange := range map[[2]ClusterVersion]bool{{3, 6}: false, {5, 6}: false, {6, 6}: false, {6, 7}: true} {
		if last := WithUpgrade(settings.Set{}, versions[0], versions[1], 1).LastIntakeChange(); (last != settings.Revision{}) != isChange {
			t.Errorf("from %d to %d, the last change is %v", versions[0], versions[1], last)
		}
	}
}
