package settings

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"go.yaml.in/yaml/v4"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

const (
	// maxAlertRuns, a minute, are a third of the 50 searches a second that a cluster is sized for.
	maxAlerts, maxAlertRuns = 1000, 1000
	maxAlertQueryBytes      = 4 << 10
	maxAlertSpan            = Span(24 * time.Hour)

	// FailingAlert names the alert that a rule raises when it cannot be evaluated.
	FailingAlert = "AlertRuleFailing"
)

// fileAlerts are the rules of the settings file, by name.
var fileAlerts = register(Kind[Alert]{Name: "alerts", Shape: NamedList, Max: maxAlerts, Check: checkAlertEntry})

// Alert is an alert rule, as api.AlertRule describes it.
type Alert struct {
	Name  string `json:"name" yaml:"name"`
	Query string `json:"query" yaml:"query"`
	Over  Span   `json:"over,omitempty" yaml:"over,omitempty"`
	Every Span   `json:"every,omitempty" yaml:"every,omitempty"`
	For   Span   `json:"for,omitempty" yaml:"for,omitempty"`
	Role  string `json:"role,omitempty" yaml:"role,omitempty"`
	// Cluster is as in a search, such as "eu,us".
	Cluster string `json:"cluster,omitempty" yaml:"cluster,omitempty"`

	Labels      Texts `json:"labels,omitempty" yaml:"labels,omitempty"`
	Annotations Texts `json:"annotations,omitempty" yaml:"annotations,omitempty"`
}

// Span is one of a rule's durations.
type Span time.Duration

// ParseSpan reads a duration such as 30s or 1d.
func ParseSpan(text string) (Span, error) {
	d, ok := api.ParseDuration(text)
	if !ok || d > 0 && d < time.Second || Span(d) > maxAlertSpan {
		return 0, fmt.Errorf("%.40q is not a duration from 1s to %v, such as 30s or 5m", text, maxAlertSpan)
	}
	return Span(d), nil
}

func (s Span) String() string { return api.FormatDuration(time.Duration(s)) }

// MarshalYAML implements yaml.Marshaler.
func (s Span) MarshalYAML() (any, error) { return plain(s.String()), nil }

// UnmarshalYAML implements yaml.Unmarshaler.
func (s *Span) UnmarshalYAML(node *yaml.Node) error { return parseScalar(node, s, ParseSpan) }

// WithDefaults fills in what the rule leaves out.
func (a Alert) WithDefaults() Alert {
	a.Over = cmp.Or(a.Over, Span(5*time.Minute))
	// Ranges overlap, or no run would see a line that was still on its way at the end of one.
	a.Every = cmp.Or(a.Every, min(max(a.Over/2, Span(time.Second)), Span(time.Minute)))
	a.Role = cmp.Or(a.Role, SearchRole)
	return a
}

// Key tells a rule from all others. Each role has its own names, so that a refusal tells it nothing of another's.
func (a Alert) Key() string { return a.WithDefaults().Role + "/" + a.Name }

var alertName = regexp.MustCompile(`^[\pL\pN_][\pL\pN_.: -]{0,99}$`)

func checkAlertEntry(all Set, _ string, a Alert) error {
	if !alertName.MatchString(a.Name) || a.Name == FailingAlert {
		return fmt.Errorf("an alert's name is 1 to 100 letters, digits, spaces or characters from _-.:, other than %s, and %.120q is not", FailingAlert, a.Name)
	}
	if err := all.CheckAlert(a); err != nil {
		return fmt.Errorf("the alert %s: %w", a.Name, err)
	}
	return nil
}

// CheckAlert refuses a rule that cannot run, whatever its name.
func (s Set) CheckAlert(a Alert) error {
	role := a.WithDefaults().Role
	if _, defined := Roles.Get(s, role); !defined && !IsBuiltinRole(role) {
		return fmt.Errorf("it names the unknown role %.80q", role)
	}
	switch {
	case role == IngestRole || role == MetricsRole:
		return fmt.Errorf("the role %s cannot read lines", role)
	case strings.TrimSpace(a.Query) == "":
		return errors.New("it needs a query")
	case len(a.Query) > maxAlertQueryBytes || !utf8.ValidString(a.Query):
		return fmt.Errorf("its query must be UTF-8, of at most %d KiB", maxAlertQueryBytes>>10)
	}
	q, err := syntax.Parse(a.Query)
	if err != nil {
		return err
	}
	var by []string
	if q.Aggregate != nil {
		for _, group := range q.Aggregate.By {
			by = append(by, group.Name)
		}
	}
	_, err = a.GroupLabels(by)
	return cmp.Or(checkChoice(s, role, a.Cluster), q.RefuseOrder(), q.RefuseSlip("an alert"), err, a.Annotations.check("annotation", maxAnnotationBytes, LinesAnnotation))
}

// Alerts returns every rule, the file's and the teams', with its defaults, in order of Key.
func (s Set) Alerts() (all []Alert) {
	for _, a := range slices.Concat(fileAlerts.values(s), teamAlerts.values(s)) {
		all = append(all, a.WithDefaults())
	}
	// Sets that have merged may have a rule in both places. The file's then holds.
	slices.SortStableFunc(all, func(a, b Alert) int { return strings.Compare(a.Key(), b.Key()) })
	return slices.CompactFunc(all, func(a, b Alert) bool { return a.Key() == b.Key() })
}

// FileAlert returns the settings file's rule of that name, with its defaults.
func (s Set) FileAlert(name string) (Alert, bool) {
	a, ok := fileAlerts.Get(s, name)
	return a.WithDefaults(), ok
}

// AlertInFile reports whether the settings file has a rule of a's role and name.
func (s Set) AlertInFile(a Alert) bool {
	stated, ok := s.FileAlert(a.Name)
	return ok && stated.Key() == a.Key()
}

// checkAlertLoad refuses rules that have grown past a number, or past so many runs a minute.
func checkAlertLoad(whose string, old, next []Alert, maxRules, maxRuns int) error {
	if len(next) > maxRules && len(next) > len(old) {
		return fmt.Errorf("%s can have at most %d alerts", whose, maxRules)
	}
	const rounding = 1e-6
	if runs := runsAMinute(next); runs-rounding > max(float64(maxRuns), runsAMinute(old)) {
		return fmt.Errorf("the alerts of %s can run at most %d times a minute between them: give some a longer every", whose, maxRuns)
	}
	return nil
}

// checkAlertQueries refuses an ambiguous query, unless its rule already has it.
func checkAlertQueries(old, next []Alert) error {
	stored := map[string]bool{}
	for _, a := range old {
		stored[a.Key()+" "+a.Query] = true
	}
	for _, a := range next {
		if stored[a.Key()+" "+a.Query] {
			continue
		}
		q, err := syntax.Parse(a.Query)
		if err == nil {
			err = q.RefuseAmbiguous()
		}
		if err != nil {
			return fmt.Errorf("the alert %s: %w", a.Name, err)
		}
	}
	return nil
}

// checkAlertRanges refuses a new or changed rule that leaves time between its runs' ranges.
func checkAlertRanges(old, next []Alert) error {
	for _, a := range next {
		if a.Every > a.Over && !slices.Contains(old, a) {
			return fmt.Errorf("the alert %s would miss the lines between its runs: every is %v, and can be at most over, which is %v", a.Name, a.Every, a.Over)
		}
	}
	return nil
}

func runsAMinute(alerts []Alert) (runs float64) {
	for _, a := range alerts {
		runs += float64(time.Minute) / float64(a.WithDefaults().Every)
	}
	return runs
}
