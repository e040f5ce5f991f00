package settings

import (
	"strings"
	"testing"
)

func TestAliasesAreCountedInBytes(t *testing.T) {
	file := func(letters int) string {
		return "rules:\n- mask: x\n  fields: [&s " + strings.Repeat("a", letters) + strings.Repeat(", *s", 100) + "]\n"
	}
	if _, err := readDocument(file(250_000)); err == nil || !strings.Contains(err.Error(), "line 3") {
		t.Errorf("25 MB of aliases gave %v", err)
	}
	if _, err := readDocument(file(1000)); err != nil {
		t.Error(err)
	}
}
