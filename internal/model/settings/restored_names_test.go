package settings_test

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/settings"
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
	named := restored.WithNamesOf(old.ForBackup(), old.ForRetries(), 11)
	if last := named.RuleHistory().Earlier[0]; last.Until != 11 || last.Names["shop"] != "a" {
		t.Errorf("the history lacks the move at the restore, and ends with %+v", last)
	}
	if !named.WithRetriesOf(old.ForRetries(), 12).WithNamesOf(old.ForBackup(), old.ForRetries(), 12).Equal(named) {
		t.Error("a repeated restore records the move again")
	}
}
