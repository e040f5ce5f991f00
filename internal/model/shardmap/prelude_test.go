package shardmap

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
)

const removedAt = int64(1_800_000_000_123_456_789)

// reusedName returns a map whose dataset "old" has been removed, and added again.
func reusedName(retention time.Duration) (*Map, line.Dataset) {
	m, d := &Map{}, line.DatasetNamed("old")
	m.RaiseHorizon(d, removedAt)
	m.Settings = m.Settings.With(1, settings.Removals.Put("old", removedAt))
	m.Settings = m.WithPreludes(m.Settings.With(2, settings.Datasets.Put("old", settings.Dataset{Retention: settings.Retention(retention)})), 3)
	return m, d
}

func TestUnderAReusedNameEachLineLastsItsRetention(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		near := func(name string) int64 {
			return removedAt + rapid.Int64Range(-int64(time.Minute), int64(time.Minute)).Draw(t, name)
		}
		retention := time.Duration(rapid.Int64Range(1, 40).Draw(t, "retention")) * time.Second
		m, d := reusedName(retention)
		arrived, sentAt, present, prelude := near("arrived"), near("sent"), near("present"), m.PreludeOf(d)
		restored, sent := prelude.Fold(arrived), &line.Batch{Dataset: d, Arrival: sentAt}
		sent.Arrival = m.Unexpired(sent, sentAt)
		standsForSent := restored >= m.StandsSince(sent)
		if unfolded := prelude.Unfold(restored); restored < removedAt || unfolded < arrived || unfolded > arrived+int64(time.Second) {
			t.Fatalf("it is restored at %d, which stands for %d", restored, unfolded)
		}
		if sent.Arrival > m.LatestArrival(sentAt) {
			t.Fatal("a delete would miss the line that was sent")
		}
		m.MovePresent(present)
		horizon, due := m.HorizonOf(d), HorizonAt(present, retention)
		if expired := restored < horizon; expired && arrived >= due || !expired && arrived+int64(time.Second) < due {
			t.Fatalf("%d ns after it is due, the restored line has expired: %v", due-arrived, expired)
		}
		if present < sentAt+int64(retention) && (sent.Arrival < horizon || standsForSent && restored < horizon) {
			t.Fatal("the line that was sent goes early")
		}
	})
}

func TestARemovalTakesLinesThatADeleteHasDatedAhead(t *testing.T) {
	const now = removedAt - int64(10*time.Second)
	m, _ := reusedName(0)
	m.Deletions = []Deletion{{Before: m.LatestArrival(now) + 1}}
	for _, name := range []string{"old", "pay"} {
		if horizon := m.RemovalHorizon(line.DatasetNamed(name), removedAt); horizon <= m.AfterDeletes() {
			t.Errorf("a line of %s arrives %d ns after the horizon", name, m.AfterDeletes()-horizon)
		}
	}
}
