package rules

import "testing"

// An array, and an object with no message, are stored as their logger spelled them.
func TestAMaskFindsTextThatJSONHasEscaped(t *testing.T) {
	for text, want := range map[string]string{
		`["jos\u00e9@x.org", "\u00e9"]`:     `["[masked]", "\u00e9"]`,
		`{"a":"\u003c","b":"p\u0026q@x"}`:   `{"a":"\u003c","b":"[masked]"}`,
		`{\"b\":\"p\\u0026q@x\"}`:           `{\"b\":\"[masked]\"}`,
		`"\ud83d\ude00 a\/b@x\ud83d\ude00"`: `"\ud83d\ude00 [masked]"`,
		`c:\users\u00 \ud83d \`:             `c:\users\u00 \ud83d \`,
	} {
		r := record(text)
		runOf(t, Rule{Mask: `(josé|p&q|a/b)@[\w.😀]+`}).Apply(&r)
		if r.Message != want {
			t.Errorf("%s: got %s, want %s", text, r.Message, want)
		}
	}
}
