package settings_test

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestARestoreRecordsAMoveThatWasAlsoMadeBefore(t *testing.T) {
	const toA, toB = "datasets: {default: {}, a: {aliases: [shop]}, b: {}}", "datasets: {default: {}, a: {}, b: {aliases: [shop]}}"
	after := func(texts ...string) (s settings.Set) {
		for i, text := range texts {
			file, err := settings.ParseFile(text)
			if err == nil {
				s, err = file.Apply(s, int64(i+1))
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		return s
	}
	old := after(toA, toB, toA, "rules: [{mask: paid}]")
	restored := after(toB).WithRetriesOf(old.ForRetries(), 10)
	known.Bug(t, "bug-restore-forgets-alias-move.md", func(t *testing.T) {
		if restored.WithNamesOf(old.ForBackup(), 11).Equal(restored) {
			t.Error("the history lacks the move at the restore")
		}
	})
}
