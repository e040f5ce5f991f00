package control

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestARemovalOfAnEarlierReleaseOutlastsTheReuseOfItsName(t *testing.T) {
	pay := settings.Datasets.Put("pay", settings.Dataset{})
	m := &shardmap.Map{Settings: settings.Set{}.With(1, pay).With(2, settings.Datasets.Remove("pay"))}
	m.RaiseHorizon(line.DatasetNamed("pay"), 50)
	m.Settings = withRemovals(m.Settings.With(3, pay), m, 4)
	m.RaiseHorizon(line.DatasetNamed("pay"), 90) // as a retention does
	m.Settings = withRemovals(m.Settings, m, 5)
	if got := m.Removals(); len(got) != 1 || got["pay"] != 50 {
		t.Errorf("the removals are %v", got)
	}
}
