package settings

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
)

func anyRole(string) bool { return true }

// Editors work from copies of any age. A change must succeed exactly if its copy is the present one, and its name is free.
func TestSavedSearchesFollowAModel(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var s, behind Set
	model, copies := map[string]string{}, []api.SavedSearch{{Role: "search"}}
	for now := int64(1); now < 4000; now++ {
		old := copies[max(0, len(copies)-1-r.IntN(4))]
		if r.IntN(8) == 0 {
			old = api.SavedSearch{Role: []string{"search", "admin"}[r.IntN(2)]}
		}
		next := api.SavedSearch{Role: old.Role, Name: fmt.Sprint(now/4 + r.Int64N(2)), Query: fmt.Sprint(now), Version: fmt.Sprint(now)}
		isFresh, deletes := model[searchKey(old)] == old.Version, old.Version != "" && r.IntN(6) == 0
		change, err := SaveSearch(s, next, old.Version)
		if deletes {
			change, err = DeleteSearch(s, old)
		}
		if allowed := isFresh && (deletes || next.Name == old.Name || model[searchKey(next)] == ""); allowed != (err == nil) || err != nil && !errors.Is(err, ErrSearchConflict) {
			t.Fatalf("from %+v to %+v, or deleting (%v): %v", old, next, deletes, err)
		} else if !allowed {
			continue
		}
		if s, err = s.Change(now, change...); err != nil {
			t.Fatal(err)
		}
		delete(model, searchKey(old))
		if !deletes {
			model[searchKey(next)], copies = next.Version, append(copies, next)
		}
		got := map[string]string{}
		for _, search := range SavedSearches(Merge(behind, s), anyRole) { // A member that is behind brings nothing back.
			got[searchKey(search)] = search.Version
		}
		if !maps.Equal(got, model) || len(s.entries) > len(model)+maxSearchTombstones {
			t.Fatalf("at %d there are %d entries, with %v, want %v", now, len(s.entries), got, model)
		}
		if r.IntN(50) == 0 {
			behind = s
		}
	}
	if s.entries[0].Name != "" {
		t.Error("the tombstones were never cleared")
	}
}

func TestARoleThatIsFullLeavesRoomForOthers(t *testing.T) {
	for length, want := range map[int]int{1: maxSearchesOfRole, 30_000: 4} {
		var s Set
		add := func(role string) bool {
			name := fmt.Sprint(len(s.entries))
			change, err := SaveSearch(s, api.SavedSearch{Role: role, Name: name, Version: name, Query: strings.Repeat("a", length)}, "")
			if err == nil {
				s, err = s.Change(1, change...)
			}
			return err == nil
		}
		for range 2 * want {
			add(SearchRole)
		}
		if got := len(SavedSearches(s, anyRole)); got != want || !add(AdminRole) {
			t.Errorf("a role took %d queries of %d bytes, want %d, and room for another role", got, length, want)
		}
	}
}

func TestARemovedRolesSearchDoesNotBlockOthers(t *testing.T) {
	entries := []Entry{searches.Put("gone/a", api.SavedSearch{Role: "gone", Name: "a", Version: "1"})}
	for i := range maxSearchTombstones {
		entries = append(entries, searches.Remove(fmt.Sprint("search/", i)))
	}
	s := Set{}.With(1, entries...)
	change, err := SaveSearch(s, api.SavedSearch{Role: SearchRole, Name: "b", Version: "2"}, "")
	if err == nil {
		s, err = s.Change(2, change...)
	}
	if got := SavedSearches(s, anyRole); err != nil || len(got) != 2 {
		t.Error(got, err)
	}
}
