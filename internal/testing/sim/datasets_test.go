package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/testing/race"
)

var alwaysDatasets = flag.Bool("datasets", false, "give every history several datasets, with retentions of their own")

// These seeds have datasets without the flag.
const firstDatasetSeed, datasetSeeds = 900_000_000, 1_000_000

// datasetNames has one that is kept for a short time, and one that is kept for good.
var datasetNames = []string{"default", "debug", "debug", "audit"}

func init() {
	mutants = append(mutants,
		plant("datasets: a snapshot reads them all", "storage/segment/datasets.go", "p.datasets.keep(live, t, c, sets)", ""),
		plant("datasets: a segment goes with its first dataset", "storage/store/expire.go",
			"share.MaxArrival >= s.horizonOf(share.Dataset) {", "share.MaxArrival >= s.latestHorizon() {"),
		plant("datasets: a trim goes by the latest horizon", "storage/store/expire.go", "horizon := s.HorizonOf(b.Dataset)", "horizon := s.LatestHorizon()"),
		plant("datasets: a fetch goes by the default one's horizon", "replication/replica/transfer.go", "r.log.HorizonOf(b.Dataset)", "r.log.Horizon()"),
		plant("datasets: a mark goes by the default one's horizon", "replication/replica/old_marks.go", "r.heldFrom(m.Dataset)", "r.log.Horizon()"),
	)
}

func TestSeedsWithDatasets(t *testing.T) {
	simulate(t, func() {
		for i := range uint64(race.Trials(20)) {
			checkSeed(t, firstDatasetSeed+i)
		}
	})
}

// firstSettings gives a map the settings that the cluster starts with.
func (w *world) firstSettings(m *shardmap.Map) {
	m.SetRetention(w.plan.retention, 1)
	if w.plan.datasets {
		debug := settings.Dataset{Retention: settings.Retention(w.plan.retention / 2)}
		m.Settings = m.Settings.With(2, settings.Datasets.Put("debug", debug), settings.Datasets.Put("audit", settings.Dataset{}))
	}
}

func (w *world) setOtherRetention() {
	c, retention := w.control, w.between(500*time.Millisecond, 2*w.plan.retention)
	c.edit(func(m *shardmap.Map) {
		m.Settings = m.Settings.With(w.wall(&c.site), settings.Datasets.Put("debug", settings.Dataset{Retention: settings.Retention(retention)}))
		c.trail(m)
	})
	w.tracef("retention of debug %v, horizons %v", retention, c.layout.Horizons)
}

// chooseDatasets narrows some questions to one or two datasets.
func (w *world) chooseDatasets(q *question) {
	if !w.plan.datasets || w.oneIn(2) {
		return
	}
	list, matches := line.ListDatasets(pick(w, datasetNames), pick(w, datasetNames)), q.matches
	q.form.Set("dataset", string(list))
	q.matches = func(s *sent) bool { return matches(s) && slices.Contains(list.Numbers(), s.request.batch.Dataset) }
}
