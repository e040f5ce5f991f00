package settings

import (
	"strings"
	"testing"
)

func TestANegationIsNeverTakenForATag(t *testing.T) {
	for _, match := range []string{"!service:pay level:debug", "! service:pay", "!(a OR b)", "!!x y", "!<a> x"} {
		if _, err := ParseFile("rules:\n- drop: true\n  match: " + match); err == nil || !strings.Contains(err.Error(), "quotes") {
			t.Errorf("%s: %v", match, err)
		}
	}
	if _, err := ParseFile("rules:\n- drop: true\n  match: !!str 404"); err != nil {
		t.Error(err)
	}
}
