package settings

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/pb"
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

func TestAnotherClustersHistoryEndsBeforeTheNextChangeInAnyEra(t *testing.T) {
	const claimed = 1_800_000_000_000_000
	inEra := func(era uint64) Set { return Set{}.at(Revision{era, 1}, []Entry{ruleList.Put(rulesKind, nil)}) }
	for _, era := range []struct{ old, own uint64 }{{0, 0}, {claimed, 0}, {0, claimed}, {claimed, 2 * claimed}} {
		for _, now := range []int64{50, 500} {
			old, own := inEra(era.old).WithIntakeChange(300).WithIntakeChange(200), inEra(era.own)
			restored := own.WithRetriesOf(old.ForRetries(), now)
			for how, s := range map[string]Set{"restored": restored, "recovered": own.Inherit(old, "file:///archive", now)} {
				last, next := s.LastIntakeChange(), s.WithIntakeChange(900).LastIntakeChange()
				if last == (Revision{}) || last.Compare(next) >= 0 || s.RuleHistory().Secret != old.RuleHistory().Secret {
					t.Errorf("%s in eras %v: the history %+v ends at %v, and the next change is at %v", how, era, s.RuleHistory(), last, next)
				}
			}
			if last := restored.LastIntakeChange(); last != restored.RulesRevision() || last.Era >= era.own+eraGap {
				t.Errorf("eras %v: the history ends at %v, and the restore is at %v", era, last, restored.RulesRevision())
			}
			if !restored.WithRetriesOf(old.ForRetries(), now+1).Equal(restored) {
				t.Errorf("eras %v: a repeated restore records another change", era)
			}
		}
	}
}

func TestTheHistoryOfAnEarlierReleaseGivesItsLastChange(t *testing.T) {
	stored := `{"secret":"s","earlier":[{"rules":null,"same_rules":true,"until":7,"shared_names":true},{"rules":[{"mask":"x"}],"until":5}]}`
	var s Set
	if err := pb.Decode(pb.Append(nil, new(Set{}.With(9, Entry{Kind: ruleHistoryKind, Name: ruleHistoryKind, Value: []byte(stored)}, ruleList.Put(rulesKind, nil)))), &s); err != nil {
		t.Fatal(err)
	}
	if s.LastIntakeChange() != (Revision{At: 7}) || s.RuleHistory().Secret != "s" {
		t.Errorf("got %v from %+v", s.LastIntakeChange(), s.RuleHistory())
	}
}
