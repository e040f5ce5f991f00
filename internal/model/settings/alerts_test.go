package settings

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestABadAlertIsRefused(t *testing.T) {
	var many string
	for i := range 17 {
		many += fmt.Sprintf("\n- {name: A%d, query: a, every: 1s}", i)
	}
	for text, want := range map[string]string{
		"alerts: [{query: a}]": "has no name",
		"alerts: [{name: A}]":  "needs a query",
		"alerts:\n- {name: A, query: a}\n- {name: A, query: b}": `line 3: the name "A" is repeated`,
		"alerts: [{name: a/b, query: a}]":                       "an alert's name",
		"alerts: [{name: AlertRuleFailing, query: a}]":          "an alert's name",
		"alerts: [{name: A, query: 'timeout or refused'}]":      "may not mean",
		"alerts: [{name: A, query: a, role: nobody}]":           "unknown role",
		"alerts: [{name: A, query: a, role: ingest}]":           "cannot read",
		"alerts: [{name: A, query: a, every: 30}]":              "is not a duration",
		"alerts: [{name: A, query: a, over: 2d}]":               "is not a duration",
		"alerts: [{name: A, query: a, when: 1m}]":               "unknown key",
		"alerts:" + many:                   "1000 times a minute",
		"notify: {webhook: 'localhost:9'}": "must be a URL",
	} {
		if _, err := applied(Set{}, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v, want %q", text, err, want)
		}
	}
}

func TestAFileLeavesATeamsAlertUnlessItStatesIt(t *testing.T) {
	own := Alert{Name: "Own", Query: "a", Role: "team"}
	s, err := applied(Set{}, "roles: {team: {read: [default]}}\nalerts: [{name: B, query: b, for: 90s}]\nnotify: {webhook: 'http://localhost/a'}")
	s, addErr := s.ChangeAlert(2, AlertChange{Action: AddAlert, Rule: own}, true)
	if err != nil || addErr != nil {
		t.Fatal(err, addErr)
	}
	for text, want := range map[string]string{
		Print(s): "search/B=b team/Own=a ", "alerts: []": "team/Own=a ", "roles: {}": "search/B=b ",
		"alerts: [{name: Own, query: c}]": "search/Own=c team/Own=a ", "alerts: [{name: Own, query: c, role: team}]": "team/Own=c ",
	} {
		next, err := applied(s, text)
		var got string
		for _, a := range next.Alerts() {
			got += a.Key() + "=" + a.Query + " "
		}
		if err != nil || got != want {
			t.Errorf("%s leaves %s, want %s: %v", text, got, want, err)
		}
	}
}

func TestARoleCannotUseUpTheAlerts(t *testing.T) {
	var s Set
	change := func(action AlertAction, name int) error {
		next, err := s.ChangeAlert(1, AlertChange{Action: action, Rule: Alert{Name: fmt.Sprint(name), Query: "a", Every: Span(time.Second)}}, true)
		if err == nil {
			s = next
		}
		return err
	}
	for i := range 5 {
		if err := change(AddAlert, i); (err != nil) != (i == 4) {
			t.Fatal(i, err)
		}
	}
	for i := 3; i < 600; i++ {
		if err := errors.Join(change(RemoveAlert, i), change(AddAlert, i+1)); err != nil {
			t.Fatal(err)
		}
	}
	if len(s.Alerts()) != 4 || len(s.entries) > 200 {
		t.Errorf("%d rules take %d entries", len(s.Alerts()), len(s.entries))
	}
}

func TestTheRangesOfARuleOverlapByDefault(t *testing.T) {
	for _, over := range []time.Duration{2 * time.Second, time.Minute, time.Hour} {
		if rule := (Alert{Over: Span(over)}).WithDefaults(); 2*rule.Every > rule.Over {
			t.Errorf("a rule over %v runs every %v", rule.Over, rule.Every)
		}
	}
}

func TestALogHasNoReceiversPassword(t *testing.T) {
	const text = `{alertmanager: "http://localhost:9093", webhook: "https://ann:se@cret@localhost/a@b"}`
	if got := WithoutPasswords(text); got != strings.Replace(text, "se@cret", "xxxxx", 1) {
		t.Error(got)
	}
}

func TestOnlyAStoredRuleMayLeaveTimeBetweenItsRanges(t *testing.T) {
	const file = "alerts: [{name: Stated, query: a, every: 1h}]"
	stated := Alert{Name: "Stated", Query: "a", Every: Span(time.Hour)}
	own := Alert{Name: "Own", Query: "a", Over: Span(time.Minute), Every: Span(61 * time.Second)}.WithDefaults()
	stored := Set{}.With(1, fileAlerts.Put(stated.Name, stated), teamAlerts.Put(own.Key(), own))
	edited := own
	edited.Query = "b"
	for name, c := range map[string]struct {
		in      Set
		file    string
		rule    Alert
		refused bool
	}{
		"new":       {Set{}, file, own, true},
		"edited":    {stored, strings.Replace(file, "1h", "2h", 1), edited, true},
		"unchanged": {stored, file, own, false},
		"another":   {stored, "alerts: [{name: B, query: a, over: 1h, every: 1h}]", Alert{Name: "C", Query: "a", Over: Span(time.Second)}, false},
	} {
		_, fileErr := applied(c.in, c.file)
		_, ruleErr := c.in.ChangeAlert(2, AlertChange{Action: ReplaceAlert, Rule: c.rule}, true)
		for _, err := range []error{fileErr, ruleErr} {
			if (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), "would miss the lines") {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}
