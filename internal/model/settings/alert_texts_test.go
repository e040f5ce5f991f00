package settings

import (
	"encoding/json"
	"errors"
	"reflect"
	"strings"
	"testing"
)

func TestBadRoutingIsRefusedByItsLine(t *testing.T) {
	const rule = "alerts:\n- {name: A, query: 'a | stats count() by k8s.pod', "
	for text, want := range map[string]string{
		rule + "labels: {role: a}}":                                      "the cluster sets",
		rule + "labels: {k8s_pod: a}}":                                   "the cluster sets",
		rule + "labels: {__name__: a}}":                                  "needs a name",
		rule + "labels: {a: }}":                                          "has no value",
		rule + "labels: {a: b, a: c}}":                                   "already",
		rule + "labels: {a: [b]}}":                                       "",
		rule + "labels: page}":                                           "names with values",
		rule + "labels: {a: " + strings.Repeat("x", 1024) + "}}":         "at most",
		rule + "annotations: {lines: a}}":                                "the cluster sets",
		"\nnotify: {alertmanager: ['http://localhost', localhost]}":      "must be a URL",
		"\nnotify: {alertmanager: ['http://localhost', null]}":           "no value",
		"\nnotify: {alertmanager: {a: b}}":                               "a URL belongs",
		"\nnotify: {alertmanager: [http://localhost, http://localhost]}": "repeated",
	} {
		if _, err := applied(Set{}, text); err == nil || !strings.Contains(err.Error(), want) || !strings.HasPrefix(err.Error(), "line 2: ") {
			t.Errorf("%.100s gives %v, want %q", text, err, want)
		}
	}
}

func TestRoutingIsPrintedAndStoredWhole(t *testing.T) {
	for urls, stored := range map[string]string{
		"http://localhost": `"http://localhost"`, "[http://localhost]": `"http://localhost"`,
		"['http://localhost:1', 'http://localhost:2']": `["http://localhost:1","http://localhost:2"]`,
	} {
		s, err := applied(Set{}, `alerts: [{name: A, query: a, labels: {tier: 1, on: true}, annotations: {note: "<a>\n b "}}]`+"\nnotify: {alertmanager: "+urls+"}")
		again, againErr := applied(Set{}, Print(s))
		if err != nil || againErr != nil || len(Diff(s, again)) > 0 || s.Alerts()[0].Labels != `{"on":"true","tier":"1"}` {
			t.Fatal(Print(s), err, againErr)
		}
		for _, e := range s.entries {
			if value, err := kindNamed(e.Kind).decode(e.Value); err != nil || !reflect.DeepEqual(value, e.decoded) {
				t.Errorf("%s is read as %v: %v", e.Value, value, err)
			}
		}
		if data, _ := json.Marshal(s.Notify().Alertmanager); string(data) != stored {
			t.Errorf("%s is stored as %s", urls, data)
		}
	}
}

func TestAStaleEditCannotDropLabels(t *testing.T) {
	bare, labelled := Alert{Name: "A", Query: "a"}, Alert{Name: "A", Query: "a", Labels: `{"a":"b"}`}
	s, err := Set{}.ChangeAlert(1, AlertChange{Action: AddAlert, Rule: labelled}, true)
	if _, stale := s.ChangeAlert(2, AlertChange{ReplaceAlert, bare, bare.Version()}, true); err != nil || !errors.Is(stale, ErrAlertEdited) {
		t.Error(err, stale)
	}
}
