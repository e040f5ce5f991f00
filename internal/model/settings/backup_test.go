package settings

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
)

func TestEveryUnlistedKindHasItsPlaceInABackup(t *testing.T) {
	// A manifest has keys of its own for the first two. The others describe only the cluster that has them.
	elsewhere := []string{Revoked.Name, Removals.Name, Restores.Name, archiveSinceKind}
	for _, k := range kinds {
		s := Of(Entry{Kind: k.name, Name: "any"})
		if k.shape == Unlisted && s.ForBackup().IsEmpty() && s.ForRetries().IsEmpty() && !slices.Contains(elsewhere, k.name) {
			t.Errorf("a restore would lose the settings of the kind %s", k.name)
		}
	}
}

func TestARestoreBringsWhatTheClusterLacksAndNamesWhatItCannotTake(t *testing.T) {
	now := time.Now()
	search := func(role, name, query string) Entry {
		s := api.SavedSearch{Role: role, Name: name, Query: query}
		return searches.Put(searchKey(s), s)
	}
	backup := Set{}.With(9, search("search", "kept", "old"), search("search", "edited", "old"), search("search", "deleted", "old"), search("gone", "a", "old"),
		SignOuts.Put("recent", now), SignOuts.Put("spent", now.Add(-3*SignInLife)))
	own := Set{}.With(1, search("search", "edited", "new"), searches.Remove("search/deleted"))

	got, leftOut, err := own.WithSignOutsOf(backup, now.UnixNano()).WithRolesWorkOf(backup, now.UnixNano())
	var saved []string
	for _, s := range SavedSearches(got, func(string) bool { return true }) {
		saved = append(saved, s.Name+" "+s.Query)
	}
	if err != nil || len(leftOut) != 1 || !slices.Equal(saved, []string{"edited new", "kept old"}) || !slices.Equal(SignOuts.Names(got), []string{"recent"}) {
		t.Errorf("searches %q, sign-outs %q, left out %q: %v", saved, SignOuts.Names(got), leftOut, err)
	}
}

func TestAnotherClustersHistoryKeepsItsOrderInAnyEra(t *testing.T) {
	const claimed = 1_800_000_000_000_000
	inEra := func(era uint64) Set { return Set{}.at(Revision{era, 1}, []Entry{ruleList.Put(rulesKind, nil)}) }
	expectOrder := func(how string, s Set) {
		t.Helper()
		s = s.With(900, s.find(rulesKind, rulesKind)) // as by an apply that changes nothing
		later := s.RulesRevision()
		for i, e := range s.RuleHistory().Earlier {
			if s.EndOf(e).Compare(later) >= 0 {
				t.Errorf("%s, entry %d ends at %v, and the next change is at %v", how, i, s.EndOf(e), later)
			}
			later = s.EndOf(e)
		}
		if at := s.SeparateNamesSince().At; at != 300 {
			t.Errorf("%s, the upgrade is dated %d", how, at)
		}
	}
	for _, era := range []struct{ old, own uint64 }{{0, 0}, {claimed, 0}, {0, claimed}, {claimed, 2 * claimed}} {
		for _, now := range []int64{50, 500} {
			old, own := inEra(era.old).WithSeparateKeys(100).WithSeparateNames(300).WithSeparateKeys(200), inEra(era.own)
			restored := own.WithRetriesOf(old.ForRetries(), now)
			expectOrder("restored", restored)
			expectOrder("recovered", own.Inherit(old, "file:///archive", now))
			if last := restored.LastIntakeChange(); last != restored.RulesRevision() || last.Era >= era.own+eraGap {
				t.Errorf("eras %v: the history ends at %v, and the restore is at %v", era, last, restored.RulesRevision())
			}
		}
	}
}
