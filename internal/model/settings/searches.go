package settings

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unicode"

	"github.com/shardlight/shardlight/api"
)

// The limits on saved searches. A role's are well below the kind's, so that one role cannot use up the others' room.
const (
	maxSearchNameBytes   = 100
	maxSearchesOfRole    = 200
	maxSearchBytesOfRole = 128 << 10
	// maxSearchTombstones take at most a tenth of the kind's bytes.
	maxSearchTombstones = 500
)

// searches are named ROLE/NAME. SaveSearch checks the one that it saves, and not those that it puts back, whose roles may have gone.
var searches = register(Kind[api.SavedSearch]{Name: "searches", Shape: Unlisted, Max: 2000})

// ErrSearchConflict refuses a change that would undo another, which its author has not seen.
var ErrSearchConflict = errors.New("nothing was changed")

func searchKey(s api.SavedSearch) string { return s.Role + "/" + s.Name }

func checkSearch(all Set, s api.SavedSearch) error {
	if s.Name == "" || len(s.Name) > maxSearchNameBytes || s.Name != strings.TrimSpace(s.Name) || strings.ContainsFunc(s.Name, unicode.IsControl) {
		return fmt.Errorf("a saved search's name is one line of 1 to %d bytes, with no space at either end", maxSearchNameBytes)
	}
	if !RoleReads(all, s.Role) {
		return fmt.Errorf("there is no role %.80q that reads a dataset", s.Role)
	}
	if unread := Without(s.Datasets, AccessOf(all, s.Role).MayRead); len(unread) > 0 {
		return fmt.Errorf("the role %s may not read the dataset %s, so it could not open this search", s.Role, unread[0])
	}
	return checkChoice(all, s.Role, s.Cluster)
}

// RoleReads reports whether a role may read any dataset.
func RoleReads(s Set, role string) bool {
	access := AccessOf(s, role)
	return access.All || len(access.Read) > 0
}

// SavedSearches returns those of the roles that pass a test, by role and name.
func SavedSearches(s Set, wanted func(role string) bool) []api.SavedSearch {
	list := []api.SavedSearch{}
	for _, e := range s.ofKind(searches.Name) {
		if search, ok := e.decoded.(api.SavedSearch); ok && wanted(search.Role) {
			list = append(list, search)
		}
	}
	return list
}

// SaveSearch returns the change that saves a search, in place of the one of its role that has the version replaced, unless that is empty.
func SaveSearch(s Set, search api.SavedSearch, replaced string) ([]Entry, error) {
	if err := checkSearch(s, search); err != nil {
		return nil, err
	}
	old, err := searchAt(s, search.Role, search.Name, replaced)
	named, taken := searches.Get(s, searchKey(search))
	switch {
	case err != nil && taken && asksTheSame(named, search): // The request is a repeat, or has the same outcome as another.
		old = named
	case err != nil && replaced != "":
		return nil, err
	case taken && named.Version != replaced:
		return nil, fmt.Errorf("%w: the name is taken by %s", ErrSearchConflict, describeSearch(named))
	}
	change := []Entry{searches.Put(searchKey(search), search)}
	if old.Name != "" && old.Name != search.Name {
		change = append(change, searches.Remove(searchKey(old)))
	}
	return withoutOldTombstones(s, change), checkRoomOfRole(s.With(0, change...), search.Role)
}

// DeleteSearch returns the change that deletes a search, if it still has its version.
func DeleteSearch(s Set, search api.SavedSearch) ([]Entry, error) {
	old, err := searchAt(s, search.Role, search.Name, search.Version)
	if err != nil {
		return nil, err
	}
	return withoutOldTombstones(s, []Entry{searches.Remove(searchKey(old))}), nil
}

// searchAt returns the role's search that has a version. If there is none, the error says what has the name now.
func searchAt(s Set, role, name, version string) (api.SavedSearch, error) {
	err := fmt.Errorf("%w: somebody has changed, renamed or deleted that search meanwhile", ErrSearchConflict)
	for _, search := range SavedSearches(s, func(other string) bool { return other == role }) {
		if search.Version == version {
			return search, nil
		}
		if search.Name == name {
			err = fmt.Errorf("%w: meanwhile that search has become %s", ErrSearchConflict, describeSearch(search))
		}
	}
	return api.SavedSearch{}, err
}

func describeSearch(s api.SavedSearch) string {
	by := ""
	if s.SavedBy != "" {
		by = ", saved by " + s.SavedBy
	}
	return fmt.Sprintf("version %s%s: %s", s.Version, by, s.Query)
}

func asksTheSame(a, b api.SavedSearch) bool {
	a.Version, a.SavedBy, a.SavedAt = b.Version, b.SavedBy, b.SavedAt
	return reflect.DeepEqual(a, b)
}

func checkRoomOfRole(s Set, role string) error {
	count, size := 0, 0
	for _, e := range s.ofKind(searches.Name) {
		if !e.removed() && strings.HasPrefix(e.Name, role+"/") {
			count, size = count+1, size+len(e.Value)
		}
	}
	if count > maxSearchesOfRole || size > maxSearchBytesOfRole {
		return fmt.Errorf("a role can have %d saved searches, of %d KiB in all: delete some of those of %s", maxSearchesOfRole, maxSearchBytesOfRole>>10, role)
	}
	return nil
}

// withoutOldTombstones has a change also clear the kind and put the other searches back, once many names have been given up.
func withoutOldTombstones(s Set, change []Entry) []Entry {
	entries := s.ofKind(searches.Name)
	if len(entries)-len(searches.Names(s)) < maxSearchTombstones {
		return change
	}
	kept := slices.DeleteFunc(slices.Clone(s.With(0, change...).ofKind(searches.Name)), func(e Entry) bool { return e.removed() })
	return append(kept, searches.Remove(""))
}
