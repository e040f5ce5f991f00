package settings

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

// File is a settings file that has been read. docs/settings.md describes one.
type File struct {
	// sections are the kinds that the file states.
	sections []*kind
	entries  []Entry
	lines    []int // of each entry
	// ruleLines has the line of each rule, since they are one entry.
	ruleLines []int
	// remoteLines has the line of each remote, for the same reason.
	remoteLines map[string]int
}

// ParseFile reads a settings file. An error names its line.
func ParseFile(text string) (*File, error) {
	f, err := parseFile(text)
	if err != nil {
		return nil, withFalseSpace(err, text)
	}
	return f, nil
}

func parseFile(text string) (*File, error) {
	root, err := readDocument(text)
	if err != nil {
		return nil, err
	}
	var known []string
	for _, k := range kinds {
		if k.shape != Unlisted {
			known = append(known, k.name)
		}
	}
	sections, err := pairsOf(root, "the file")
	if err != nil {
		return nil, err
	}
	f := new(File)
	for _, section := range sections {
		if !slices.Contains(known, section.key.Value) {
			return nil, unknownKey(section.key, known)
		}
		if err := f.addSection(kindNamed(section.key.Value), section); err != nil {
			return nil, err
		}
	}
	return f, nil
}

func readDocument(text string) (*yaml.Node, error) {
	decoder := yaml.NewDecoder(strings.NewReader(text))
	var document, another yaml.Node
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty")
	} else if err != nil {
		return nil, withLine(err)
	}
	if err := decoder.Decode(&another); err == nil {
		return nil, errorAt(another.Line, "a second document starts here, and a file may have only one")
	} else if !errors.Is(err, io.EOF) {
		return nil, withLine(err)
	}
	if _, err := (sizes{}).of(&document); err != nil {
		return nil, err
	}
	return document.Content[0], nil
}

func (f *File) addSection(k *kind, section pair) error {
	f.sections = append(f.sections, k)
	if k.name == rulesKind {
		for _, rule := range section.value.Content {
			f.ruleLines = append(f.ruleLines, rule.Line)
		}
	}
	if k.name == clustersKind {
		f.remoteLines = linesOfRemotes(section.value)
	}
	if k.shape == Whole {
		return f.addEntry(k, section)
	}
	entriesOf := pairsOf
	if k.shape == NamedList {
		entriesOf = namedItemsOf
	}
	entries, err := entriesOf(section.value, k.name)
	for _, entry := range entries {
		if err := f.addEntry(k, entry); err != nil {
			return err
		}
	}
	return err
}

func (f *File) addEntry(k *kind, p pair) error {
	if p.key.Value == "" {
		return errorAt(p.key.Line, "an entry of %s has no name", k.name)
	}
	value := reflect.New(k.typ)
	if err := checkShape(p.value, k.typ, "this entry"); err != nil {
		return err
	}
	if err := p.value.Decode(value.Interface()); err != nil {
		return withLine(err)
	}
	f.entries, f.lines = append(f.entries, newEntry(k.name, p.key.Value, value.Elem().Interface())), append(f.lines, p.key.Line)
	return nil
}

// Apply returns s with each of the file's sections in place of its own. now is as for Set.With.
func (f *File) Apply(s Set, now int64) (Set, error) {
	stated := Of(f.entries...)
	change := slices.Concat(f.entries, s.archiveSinceFor(stated))
	for _, k := range f.sections {
		for _, name := range k.names(s) {
			if e := stated.find(k.name, name); e.removed() && !slices.Contains(k.builtin, name) {
				change = append(change, e)
			}
		}
	}
	change = append(change, s.historyBefore(s.With(now, change...), now)...)
	change = append(change, s.With(now, change...).displacedAlerts()...)
	next := s.With(now, change...)
	for i, e := range f.entries {
		if err := kindNamed(e.Kind).check(next, e); err != nil {
			return s, errorAt(f.lineOfRule(err, f.lineOfRemote(err, f.lines[i])), "%v", err)
		}
	}
	return next, cmp.Or(checkRemaining(s, next), checkLimits(s, next))
}

// checkRemaining refuses a change that spoils an entry which it leaves alone, as by removing the dataset that a role names.
func checkRemaining(old, next Set) error {
	for _, e := range next.entries {
		if k := kindNamed(e.Kind); k != nil {
			if err := k.check(next, e); err != nil && k.check(old, e) == nil {
				return fmt.Errorf("%w, so the file must change %s too", err, k.name)
			}
		}
	}
	return nil
}

// Print returns the settings as a file, which changes nothing if it is applied to them.
func Print(s Set) string {
	root := &yaml.Node{Kind: yaml.MappingNode}
	for _, k := range kinds {
		section := &yaml.Node{Kind: yaml.MappingNode}
		names := k.names(s)
		if k.shape == Unlisted || k.shape != ByName && len(names) == 0 {
			continue
		}
		for _, name := range names {
			value := nodeOf(k.value(s, name))
			switch k.shape {
			case Whole:
				section = value
			case NamedList:
				section.Kind, section.Content = yaml.SequenceNode, append(section.Content, value)
			default:
				section.Content = append(section.Content, nodeOf(name), value)
			}
		}
		root.Content = append(root.Content, nodeOf(k.name), section)
	}
	return format(root)
}

// Difference is one entry that two sets differ in. Each value is one line of YAML, or empty if that set has none.
type Difference struct {
	Path          string // such as datasets.default
	Before, After string
}

// Diff compares the values that a settings file shows.
func Diff(before, after Set) (differences []Difference) {
	for _, k := range kinds {
		if k.shape == Unlisted {
			continue
		}
		for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(k.names(before), k.names(after))))) {
			old, next := k.value(before, name), k.value(after, name)
			if old != nil && next != nil && bytes.Equal(newEntry("", "", old).Value, newEntry("", "", next).Value) {
				continue
			}
			d := Difference{Path: fmt.Sprintf("%s.%s", k.name, name), Before: oneLine(old), After: oneLine(next)}
			if k.shape == Whole {
				d.Path = k.name
			}
			differences = append(differences, d)
		}
	}
	return differences
}
