package settings

import (
	"testing"
	"time"
)

func TestOnlyAStoredAlertMayBeAmbiguous(t *testing.T) {
	rule := Alert{Name: "Own", Query: `host:"w-1"*0`}.WithDefaults()
	if _, err := (Set{}).ChangeAlert(1, AlertChange{Action: ReplaceAlert, Rule: rule}, true); err == nil {
		t.Error("a new rule is accepted")
	}
	stored := Set{}.With(1, teamAlerts.Put(rule.Key(), rule))
	rule.Over = Span(time.Hour)
	if _, err := stored.ChangeAlert(2, AlertChange{Action: ReplaceAlert, Rule: rule}, true); err != nil {
		t.Error("an edit of its range:", err)
	}
	if restored, leftOut, err := (Set{}).WithRolesWorkOf(stored, 2); err != nil || len(restored.Alerts()) != 1 {
		t.Error("a restore:", leftOut, err)
	}
}
