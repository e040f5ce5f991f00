package loki

import (
	"slices"
	"strings"
	"testing"
)

func TestAnAnswerPassesOnWholeRecordsButTheLast(t *testing.T) {
	const lines, trailer = "a\nbcd\nef\nghijklmno\np\n", "summary\n"
	for size := 1; size <= len(lines+trailer); size++ {
		var passed strings.Builder
		a := answer{take: func(records []byte) error {
			if len(records) > 0 && records[len(records)-1] != '\n' {
				t.Errorf("parts of %d: %q is unfinished", size, records)
			}
			_, err := passed.Write(records)
			return err
		}}
		for part := range slices.Chunk([]byte(lines+trailer), size) {
			_, _ = a.pass(part), a.pass(nil)
		}
		if passed.String() != lines || string(a.text) != trailer {
			t.Errorf("parts of %d: passed %q, and kept %q", size, passed.String(), a.text)
		}
	}
}
