package term

import (
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"
)

// No text can put a control character on a terminal.
func FuzzSafe(f *testing.F) {
	f.Add("a\x1b[31mred\x1b]0;title\a\r\n\u009b\xff\u202e")
	f.Fuzz(func(t *testing.T, text string) {
		if safe := Safe(text); strings.ContainsFunc(safe, unicode.IsControl) || !utf8.ValidString(safe) {
			t.Fatalf("%q is shown as %q", text, safe)
		}
	})
}
