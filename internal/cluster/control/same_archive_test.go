package control

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/settings"
)

// A node starts its archivers anew whenever the archive's revision changes.
func TestAFileRestatesAnUnchangedArchiveOnlyIfControlMayHaveMissedAChange(t *testing.T) {
	m := formedMap(t, 3)
	apply := func(text string, restates bool) {
		t.Helper()
		file, err := settings.ParseFile(text)
		if err != nil {
			t.Fatal(err)
		}
		_, before := m.Settings.Archive()
		m.Settings, err = settingsAfter(m, file, 1)
		if _, after := m.Settings.Archive(); err != nil || (after != before) != restates {
			t.Errorf("%s: the revision went from %v to %v: %v", text, before, after, err)
		}
	}
	apply("archive: {url: s3://logs/a}", true)
	apply("archive: {url: s3://logs/a}\ndatasets: {default: {hot: 1d}}", false)
	if m.Settings.ShortestHot() == 0 || !m.Settings.HasArchive() {
		t.Errorf("got %s", settings.Print(m.Settings))
	}
	apply("archive: {url: s3://logs/b}", true)
	m.BeginRecovery()
	apply("archive: {url: s3://logs/b}", true)
}
