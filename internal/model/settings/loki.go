package settings

import (
	"fmt"
	"regexp"
	"slices"
)

const lokiKind = "loki"

const maxStreamLabels = 64

var labelName = regexp.MustCompile(`^[a-zA-Z_]\w{0,127}$`)

var lokis = register(Kind[Loki]{Name: lokiKind, Shape: Whole, Check: func(_ Set, _ string, l Loki) error {
	if len(l.Labels) > maxStreamLabels {
		return fmt.Errorf("there may be %d labels", maxStreamLabels)
	}
	for _, label := range l.Labels {
		if !labelName.MatchString(label) {
			return fmt.Errorf("a label has up to 128 letters, digits and underscores, and starts with no digit: %.200q is none", label)
		}
	}
	return nil
}})

// Loki has the settings of Loki's read API.
type Loki struct {
	// Labels say where a line comes from, and so make its stream.
	Labels []string `json:"labels,omitempty" yaml:"labels,omitempty,flow"`
}

var usualStreamLabels = []string{
	"app", "application", "cluster", "component", "container", "deployment_environment", "env", "environment", "filename", "host", "instance", "job",
	"k8s_cluster_name", "k8s_container_name", "k8s_namespace_name", "k8s_pod_name", "namespace", "node", "pod", "region", "service", "source", "team", "unit", "zone",
}

// Loki returns the section as it was given.
func (s Set) Loki() Loki {
	l, _ := lokis.Get(s, lokiKind)
	return l
}

// StreamLabels returns the labels that make a line's stream, sorted. service_name is always one.
func (s Set) StreamLabels() []string {
	l := s.Loki()
	if len(l.Labels) == 0 {
		l.Labels = usualStreamLabels
	}
	labels := append([]string{"service_name"}, l.Labels...)
	slices.Sort(labels)
	return slices.Compact(labels)
}
