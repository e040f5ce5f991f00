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

func TestTriesWithNoReceiptEndAtTheLastChangeThatShowsReceipts(t *testing.T) {
	t.Parallel()
	const changed, restored, now = 10, 20, 30
	changedBy := func(history string) settings.Set {
		return settings.Set{}.With(changed, settings.Entry{Kind: "rule-history", Name: "rule-history", Value: []byte(history)})
	}
	early, late := changedBy(`{"secret":"s","earlier":[{"rules":null,"until":10}]}`), changedBy(`{"secret":"s","earlier":[{"until":10}]}`)
	for name, c := range map[string]struct {
		before settings.Set
		want   int64
	}{
		"no change":           {settings.Set{}, now},
		"a change by 0.3.3":   {early, now},
		"a change by 0.6.0":   {late, changed},
		"that, and a restore": {late.With(restored, settings.Restores.Put(settings.RestoreTarget(""), settings.Restore{Changed: restored})), restored},
	} {
		if former, _, _ := WithUpgrade(c.before, VersionFormerIntake-1, VersionFormerIntake, now).FormerIntake(); former.Until != c.want {
			t.Errorf("after %s, they end at %d", name, former.Until)
		}
	}
}
