package shardmap

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
)

func TestADeleteCoversTheLinesOfADatasetThatWasJustAddedAgain(t *testing.T) {
	const now = 100
	m, b := new(Map), &line.Batch{Dataset: line.DatasetNamed("pay"), Arrival: now}
	m.Settings = m.Settings.With(now, settings.Datasets.Put("pay", settings.Dataset{}))
	m.RaiseHorizon(b.Dataset, now+10)
	if arrival := m.Unexpired(b, now); arrival > m.LatestArrival(now) {
		t.Errorf("a line arrives at %d", arrival)
	}
}
