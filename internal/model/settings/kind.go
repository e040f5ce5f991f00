package settings

import (
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// maxKindBytes bounds the entries and tombstones of one kind, so that none can crowd out another.
// Every member keeps all the settings in memory, and saves them with its map.
const maxKindBytes = 1 << 20

// entryOverheadBytes is about what an entry's revision and framing take.
const entryOverheadBytes = 24

// Shape says how a kind appears in a settings file.
type Shape uint8

const (
	// ByName is a section that maps names to values. Each is an entry.
	ByName Shape = iota
	// Whole is a section that is one value, such as an ordered list. It is one entry, named as the kind is.
	Whole
	// NamedList is a section that lists values, each with a key "name". Each is an entry.
	NamedList
	// Unlisted entries are not in the file, and have commands of their own.
	Unlisted
)

// Kind is one kind of setting, whose values are of type T. A value is stored as
// JSON, and written as YAML in a settings file. Callers must not change one that they get.
type Kind[T any] struct {
	// Name is stored with each entry, and is that of the kind's section.
	Name  string
	Shape Shape
	// Max is the most entries that there can be.
	Max int
	// Builtin names the entries that always exist, at first with the zero value. A file that leaves one out does not change it.
	Builtin []string
	// Check, if set, judges an entry that is being set. all is what the settings would become.
	Check func(all Set, name string, value T) error
}

// kind is a Kind without its type.
type kind struct {
	name    string
	shape   Shape
	max     int
	builtin []string
	typ     reflect.Type
	check   func(Set, Entry) error
}

// kinds are in order of name.
var kinds []*kind

func register[T any](k Kind[T]) *Kind[T] {
	untyped := &kind{name: k.Name, shape: k.Shape, max: max(1, k.Max), builtin: k.Builtin, typ: reflect.TypeFor[T]()}
	untyped.check = func(all Set, e Entry) error {
		if k.Check == nil || e.removed() {
			return nil
		}
		return k.Check(all, e.Name, e.decoded.(T))
	}
	kinds = append(kinds, untyped)
	slices.SortFunc(kinds, func(a, b *kind) int { return strings.Compare(a.name, b.name) })
	return &k
}

func kindNamed(name string) *kind {
	for _, k := range kinds {
		if k.name == name {
			return k
		}
	}
	return nil
}

// Get returns the value of that name, or the zero value if there is none.
func (k *Kind[T]) Get(s Set, name string) (value T, ok bool) {
	value, ok = s.find(k.Name, name).decoded.(T)
	return value, ok || slices.Contains(k.Builtin, name)
}

// Names returns the names that have values, sorted.
func (k *Kind[T]) Names(s Set) []string { return kindNamed(k.Name).names(s) }

// values returns the kind's values, in order of name.
func (k *Kind[T]) values(s Set) (values []T) {
	for _, name := range k.Names(s) {
		value, _ := k.Get(s, name)
		values = append(values, value)
	}
	return values
}

// Put returns an entry for Set.With.
func (k *Kind[T]) Put(name string, value T) Entry { return newEntry(k.Name, name, value) }

// Remove returns a tombstone for Set.With.
func (k *Kind[T]) Remove(name string) Entry { return Entry{Kind: k.Name, Name: name} }

func newEntry(kind, name string, value any) Entry {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err) // A kind's type is plain data.
	}
	return Entry{Kind: kind, Name: name, Value: data, decoded: value}
}

func (k *kind) decode(data []byte) (any, error) {
	value := reflect.New(k.typ)
	err := json.Unmarshal(data, value.Interface())
	return value.Elem().Interface(), err
}

func (k *kind) names(s Set) []string {
	names := slices.Clone(k.builtin)
	for _, e := range s.ofKind(k.name) {
		if !e.removed() && !slices.Contains(k.builtin, e.Name) {
			names = append(names, e.Name)
		}
	}
	slices.Sort(names)
	return names
}

// value returns nil if there is no entry of that name.
func (k *kind) value(s Set, name string) any {
	value := s.find(k.name, name).decoded
	if value == nil && slices.Contains(k.builtin, name) {
		return reflect.Zero(k.typ).Interface()
	}
	return value
}

func (k *kind) sizeBytes(s Set) (size int) {
	for _, e := range s.ofKind(k.name) {
		size += len(e.Kind) + len(e.Name) + len(e.Value) + entryOverheadBytes
	}
	return size
}

// Change is Set.With, for an operator's request. It refuses a bad entry, and a kind that grows past its limits.
func (s Set) Change(now int64, change ...Entry) (Set, error) {
	next := s.With(now, change...)
	for _, e := range change {
		if err := kindNamed(e.Kind).check(next, e); err != nil {
			return s, err
		}
	}
	return next, checkLimits(s, next)
}

// checkLimits refuses a change that passes a limit anew. What is stored may stay as it is.
func checkLimits(old, next Set) error {
	if err := checkSizes(old, next); err != nil {
		return err
	}
	before, after := old.Alerts(), next.Alerts()
	return cmp.Or(checkAlertRanges(before, after), checkAlertQueries(before, after))
}

func checkSizes(old, next Set) error {
	for _, k := range kinds {
		if count := len(k.names(next)); count > k.max && count > len(k.names(old)) {
			return fmt.Errorf("%s can have at most %d entries", k.name, k.max)
		}
		if size := k.sizeBytes(next); size > maxKindBytes && size > k.sizeBytes(old) {
			return fmt.Errorf("%s can take at most %d KiB, with the names of its removed entries", k.name, maxKindBytes>>10)
		}
	}
	return checkAlertLoad("a cluster", old.Alerts(), next.Alerts(), maxAlerts, maxAlertRuns)
}
