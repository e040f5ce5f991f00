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

func TestLongTagsAndRepeatedKeysAreRefusedBriefly(t *testing.T) {
	for _, file := range []string{strings.Repeat("a: 1\n", 500), "a: [&s !" + strings.Repeat("t", 250_000) + " x" + strings.Repeat(", *s", 100) + "]"} {
		if _, err := readDocument(file); err == nil || len(err.Error()) > 200 {
			t.Errorf("%.20q gave %.200v", file, err)
		}
	}
}
