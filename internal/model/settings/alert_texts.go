package settings

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v4"
)

// The labels and annotations that the cluster itself gives to a notice.
const (
	NameLabel, RoleLabel, QuotedLabel, RuleLabel = "alertname", "role", "quoted", "rule"
	SummaryAnnotation, LinesAnnotation           = "summary", "lines"
)

const (
	maxAlertTexts                     = 16
	maxLabelBytes, maxAnnotationBytes = 1 << 10, 4 << 10
)

// Texts is a rule's labels or annotations. It holds them as sorted JSON, or is empty, so that rules compare with ==.
type Texts string

func textsOf(byName map[string]string) Texts {
	if len(byName) == 0 {
		return ""
	}
	data, _ := json.Marshal(byName) // They are strings.
	return Texts(data)
}

// ParseTexts reads a JSON object of strings. An empty text has none.
func ParseTexts(text string) (Texts, error) {
	var byName map[string]string
	if text != "" && (!utf8.ValidString(text) || json.Unmarshal([]byte(text), &byName) != nil) {
		return "", errors.New(`give a JSON object of strings, such as {"team": "payments"}`)
	}
	return textsOf(byName), nil
}

// Map returns a new map, which is never nil.
func (t Texts) Map() map[string]string {
	byName := map[string]string{}
	_ = json.Unmarshal([]byte(t), &byName) // It fails only if there are none.
	return byName
}

// MarshalJSON implements json.Marshaler.
func (t Texts) MarshalJSON() ([]byte, error) { return json.Marshal(t.Map()) }

// UnmarshalJSON implements json.Unmarshaler.
func (t *Texts) UnmarshalJSON(data []byte) (err error) {
	*t, err = ParseTexts(string(data))
	return err
}

// MarshalYAML implements yaml.Marshaler.
func (t Texts) MarshalYAML() (any, error) { return t.Map(), nil }

// UnmarshalYAML implements yaml.Unmarshaler.
func (t *Texts) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind != yaml.MappingNode {
		return errors.New("names with values belong here, such as {team: payments}")
	}
	var byName map[string]string
	if err := node.Decode(&byName); err != nil {
		return err
	}
	*t = textsOf(byName)
	return nil
}

var (
	textName       = regexp.MustCompile(`^[a-zA-Z][a-zA-Z0-9_]*$`)
	notInLabelName = regexp.MustCompile(`[^a-zA-Z0-9_]`)
)

// check refuses what Alertmanager would refuse or drop. what is "label" or "annotation".
func (t Texts) check(what string, maxBytes int, taken ...string) error {
	byName, size := t.Map(), 0
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		switch {
		case !textName.MatchString(name):
			return fmt.Errorf("the %s %.80q needs a name of ASCII letters, digits and _, which starts with a letter", what, name)
		case slices.Contains(taken, name):
			return fmt.Errorf("the %s %s is one that the cluster sets; those are: %s", what, name, strings.Join(taken, ", "))
		case byName[name] == "":
			return fmt.Errorf("the %s %.80s has no value", what, name)
		}
		size += len(name) + len(byName[name])
	}
	if len(byName) > maxAlertTexts || size > maxBytes {
		return fmt.Errorf("it can have at most %d %ss, of %d KiB in all", maxAlertTexts, what, maxBytes>>10)
	}
	return nil
}

// GroupLabels returns the name of the label for each of the fields that a rule's rows go by.
// It refuses a label of the rule's own that would hide one of them.
func (a Alert) GroupLabels(by []string) ([]string, error) {
	names := LabelNames(by, NameLabel, RoleLabel, QuotedLabel)
	return names, a.Labels.check("label", maxLabelBytes, append([]string{NameLabel, RoleLabel, QuotedLabel, RuleLabel}, names...)...)
}

// LabelNames returns a different valid label name for each field, and none that is taken.
func LabelNames(fields []string, taken ...string) []string {
	names := slices.Clone(taken)
	for _, field := range fields {
		name := notInLabelName.ReplaceAllString(field, "_")
		if name == "" || name[0] <= '9' || name == "_" || strings.HasPrefix(name, "__") {
			name = "field_" + name
		}
		for slices.Contains(names, name) {
			name += "_"
		}
		names = append(names, name)
	}
	return names[len(taken):]
}

// HasTexts reports whether the rule has labels or annotations.
func (a Alert) HasTexts() bool { return a.Labels != "" || a.Annotations != "" }

// RoutesAlerts reports whether a rule has labels or annotations, or there are several Alertmanagers.
func (s Set) RoutesAlerts() bool {
	return len(s.Notify().Alertmanager) > 1 || slices.ContainsFunc(s.Alerts(), Alert.HasTexts)
}
