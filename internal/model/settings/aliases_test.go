package settings

import (
	"fmt"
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

func TestAHugeSectionIsRefusedBeforeItIsDecoded(t *testing.T) {
	file := func(entries int) string {
		text := []byte("rates:\n")
		for i := range entries {
			text = fmt.Appendf(text, " t%x: 1MB/s\n", i)
		}
		return string(text)
	}
	if _, err := readDocument(file(5000)); err == nil || !strings.Contains(err.Error(), "5000 entries") {
		t.Errorf("got %v", err)
	}
	if _, err := ParseFile(file(Rates.Max)); err != nil {
		t.Error(err)
	}
}
