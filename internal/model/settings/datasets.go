package settings

import (
	"fmt"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/shardlight/shardlight/api"
)

// DefaultDataset holds every line.
const DefaultDataset = "default"

// Datasets are by the dataset's name.
var Datasets = register(Kind[Dataset]{
	Name: "datasets", Max: 1, Builtin: []string{DefaultDataset},
	Check: func(_ Set, name string, _ Dataset) error {
		if name != DefaultDataset {
			return fmt.Errorf("this release has only the dataset %q", DefaultDataset)
		}
		return nil
	},
})

// Dataset is how a dataset's lines are kept.
type Dataset struct {
	Retention Retention `json:"retention,omitempty" yaml:"retention"`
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
