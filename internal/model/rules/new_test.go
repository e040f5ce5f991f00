package rules

import "testing"

func TestOnlyAStoredRuleMayMislead(t *testing.T) {
	for _, match := range []string{`level:debug -dataset:audit`, `host:"w-1"*0`} {
		list := []Rule{{Match: "level:trace", Drop: true}, {Match: match, Drop: true}}
		if CheckNew(list[:1], list) == nil {
			t.Errorf("%s was accepted", match)
		}
		if _, err := Compile(list); err != nil || CheckNew(list[1:], list) != nil {
			t.Errorf("%s no longer works once stored: %v", match, err)
		}
	}
}
