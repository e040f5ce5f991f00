package settings

import (
	"fmt"
	"regexp"
	"slices"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
)

// DefaultDataset takes the lines for which no other is named.
const DefaultDataset = line.DefaultDataset

// Every request to a node lists the datasets that it reads, which these limits keep to 16 KiB.
const maxDatasets, maxAliases = 256, 256

const datasetsKind = "datasets"

// Datasets are by the dataset's name.
var Datasets = register(Kind[Dataset]{Name: datasetsKind, Max: maxDatasets, Builtin: []string{DefaultDataset}, Check: checkDataset})

// Dataset is how a dataset's lines are taken and kept.
type Dataset struct {
	Retention Retention `json:"retention,omitempty" yaml:"retention"`
	// Hot is how long its lines stay on the nodes. After that they are only in the archive. With 0 they stay until they expire.
	Hot Retention `json:"hot,omitempty" yaml:"hot,omitempty"`
	// Quota is what the whole cluster takes in for it.
	Quota Quota `json:"quota,omitzero" yaml:"quota,omitempty"`
	// Aliases are other names by which senders and readers may call it.
	Aliases []string `json:"aliases,omitempty" yaml:"aliases,omitempty,flow"`
}

var (
	datasetName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$`)
	// An alias can be any of Loki's tenants.
	aliasName = regexp.MustCompile(`^[A-Za-z0-9!_.*'()-]{1,150}$`)
)

func checkDataset(all Set, name string, d Dataset) error {
	if !datasetName.MatchString(name) {
		return fmt.Errorf("a dataset's name is 1 to 63 letters, digits or characters from _.- and starts with a letter or digit, which %q does not", name)
	}
	if line.DatasetNamed(name) == line.Receipts {
		return fmt.Errorf("the name %q has a hash that is reserved, and lines are stored by that: choose another", name)
	}
	if a, _ := all.Archive(); d.Hot > 0 {
		if err := a.MayHoldAlone(); err != nil {
			return err
		}
	}
	if len(d.Aliases) > maxAliases {
		return fmt.Errorf("a dataset can have at most %d aliases", maxAliases)
	}
	for i, alias := range d.Aliases {
		switch {
		case !aliasName.MatchString(alias):
			return fmt.Errorf("an alias is 1 to 150 letters, digits or characters from !_.*'()- and %q is not", alias)
		case alias == DefaultDataset || all.find(datasetsKind, alias).decoded != nil:
			return fmt.Errorf("the alias %q is the name of a dataset", alias)
		case slices.Contains(d.Aliases[:i], alias):
			return fmt.Errorf("the alias %q is repeated", alias)
		}
	}
	for _, e := range all.ofKind(datasetsKind) {
		other, _ := e.decoded.(Dataset)
		shared := slices.IndexFunc(other.Aliases, func(alias string) bool { return alias == name || slices.Contains(d.Aliases, alias) })
		switch {
		case e.Name == name:
		case line.DatasetNamed(e.Name) == line.DatasetNamed(name): // A removed one counts, since backups may have its lines.
			return fmt.Errorf("the names %q and %q have the same hash, by which lines are stored: choose another", name, e.Name)
		case shared >= 0:
			return fmt.Errorf("%q is already an alias of the dataset %q", other.Aliases[shared], e.Name)
		}
	}
	return nil
}

// FindDataset returns the dataset that has a name or an alias.
func (s Set) FindDataset(nameOrAlias string) (name string, ok bool) {
	if _, ok := Datasets.Get(s, nameOrAlias); ok {
		return nameOrAlias, true
	}
	for _, e := range s.ofKind(datasetsKind) {
		if d, _ := e.decoded.(Dataset); slices.Contains(d.Aliases, nameOrAlias) {
			return e.Name, true
		}
	}
	return "", false
}

// EachDataset yields every dataset and its name, the default one first.
func (s Set) EachDataset(yield func(name string, d Dataset) bool) {
	if d, _ := Datasets.Get(s, DefaultDataset); !yield(DefaultDataset, d) {
		return
	}
	for _, e := range s.ofKind(datasetsKind) {
		if d, exists := e.decoded.(Dataset); exists && e.Name != DefaultDataset && !yield(e.Name, d) {
			return
		}
	}
}

// HasOtherDatasets reports whether there is any but the default one.
func (s Set) HasOtherDatasets() bool {
	return slices.ContainsFunc(s.ofKind(datasetsKind), func(e Entry) bool { return e.Name != DefaultDataset && !e.removed() })
}

// RemovedDatasets returns the names of those that there once were.
func (s Set) RemovedDatasets() (names []string) {
	for _, e := range s.ofKind(datasetsKind) {
		if e.removed() {
			names = append(names, e.Name)
		}
	}
	return names
}

// NumberedDataset returns the name of the dataset with a number, or "" if there has never been one. It may have been removed since.
func (s Set) NumberedDataset(number line.Dataset) (name string, exists bool) {
	if number == 0 {
		return DefaultDataset, true
	}
	for _, e := range s.ofKind(datasetsKind) {
		if line.DatasetNamed(e.Name) == number {
			return e.Name, !e.removed()
		}
	}
	return "", false
}

// Retention is how long lines are kept after they arrive. 0 is for good.
type Retention time.Duration

const (
	minRetention = time.Second
	maxRetention = 50 * 365 * 24 * time.Hour // keeps the horizon after 1970, and so above 0
)

// ParseRetention reads "off", or a duration such as "14d".
func ParseRetention(text string) (Retention, error) {
	if text == "off" {
		return 0, nil
	}
	d, ok := api.ParseDuration(text)
	if !ok || d < minRetention || d > maxRetention {
		return 0, fmt.Errorf(`retention %q is not "off", or a time from 1s to 50 years such as 14d or 36h`, text)
	}
	return Retention(d), nil
}

// String is the inverse of ParseRetention.
func (r Retention) String() string {
	if r == 0 {
		return "off"
	}
	return api.FormatDuration(time.Duration(r))
}

// MarshalYAML implements yaml.Marshaler.
func (r Retention) MarshalYAML() (any, error) { return plain(r.String()), nil }

// UnmarshalYAML implements yaml.Unmarshaler.
func (r *Retention) UnmarshalYAML(node *yaml.Node) error { return parseScalar(node, r, ParseRetention) }
