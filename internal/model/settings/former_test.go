package settings

import (
	"reflect"
	"testing"
)

func TestTheFormerIntakeHasWhatAnEarlierReleaseListed(t *testing.T) {
	const stored = `{"secret":"s","earlier":[{"rules":null,"same_rules":true,"until":8,"names":{"shop":"a"},"writes":{"sender":["a"]}},` +
		`{"rules":[{"mask":"card"}],"until":7},{"rules":[{"mask":"card"}],"until":6},{"rules":null,"until":5}]}`
	former := Set{}.With(9, Entry{Kind: ruleHistoryKind, Name: ruleHistoryKind, Value: []byte(stored)}).AsFormerIntake(10)
	if len(former.Rules) != 1 || former.Rules[0][0].Mask != "card" || !reflect.DeepEqual(former.NamesLedTo, map[string][]string{"shop": {"a"}}) ||
		!reflect.DeepEqual(former.RolesWrote, map[string][][]string{"sender": {{"a"}}}) {
		t.Errorf("got %+v", former)
	}
}

func TestOnlyALateChangeForgetsTheFormerIntake(t *testing.T) {
	file, _ := ParseFile("rules: [{mask: card}]")
	for now, want := range map[int64]bool{int64(formerIntakeLife): true, 2 * int64(formerIntakeLife): false} {
		next, err := file.Apply(Set{}.WithFormerIntake(FormerIntake{Until: 1}, 1), now)
		if _, _, kept := next.ForRetries().FormerIntake(); kept != want || err != nil {
			t.Errorf("at %d, kept is %v (%v)", now, kept, err)
		}
	}
}
