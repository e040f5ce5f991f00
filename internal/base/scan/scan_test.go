package scan

import (
	"encoding/json"
	"strings"
	"testing"
	"unicode/utf8"
)

func FuzzJSONAgreesWithTheStandardLibrary(f *testing.F) {
	for _, seed := range []string{
		`{"a":[1,-0.5e+3,true,false,null,{"b":{}}],"c":"d"}`, `"a\"b\\c\/\b\f\n\r\t and a longer run of text"`,
		`"\ud83d\ude00 \ud83d \ude00 \u00e9"`, "\"raw\ttab in a long string\"", "\"\xff not UTF-8 \xa2\xdc\"", `{"a":01}`, `[1,]`, `{"a" 1}`, `"\u+123"`,
		` { } `, `nul`, `"!#[] neighbours of the special bytes"`,
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var arena Arena
		j := NewJSON(text, &arena)
		got := j.Text()
		if j.Done() != json.Valid([]byte(text)) && len(text) < MaxJSONDepth {
			t.Fatalf("%q: sound is %t", text, j.Done())
		}
		var want string
		if json.Unmarshal([]byte(text), &want) == nil && utf8.ValidString(text) && got != want {
			t.Fatalf("%q: got %q, want %q", text, got, want)
		}
		quoted := NewJSON(string(AppendQuoted(nil, text)), &arena)
		if back := quoted.String(); back != text || !quoted.Done() {
			t.Fatalf("%q came back as %q", text, back)
		}
	})
}

func TestNestingIsBounded(t *testing.T) {
	j := NewJSON(strings.Repeat("[", 1<<20)+strings.Repeat("]", 1<<20), new(Arena))
	j.Raw()
	if j.Done() {
		t.Fatal("a million levels were followed")
	}
}

func TestArenaKeepsEarlierStrings(t *testing.T) {
	var arena Arena
	want := func(i int) string { return strings.Repeat(string(rune('a'+i%26))+"\n", i%900) }
	for _, count := range []int{5000, 20000, 5000} {
		var kept []string
		for i := range count {
			if j := NewJSON(string(AppendQuoted(nil, want(i))), &arena); i%2 == 0 {
				kept = append(kept, j.String())
			} else {
				kept = append(kept, arena.Keep(append(arena.Room(i%7), want(i)...)))
			}
		}
		for i, got := range kept {
			if got != want(i) {
				t.Fatalf("string %d was overwritten", i)
			}
		}
		arena.Reset()
	}
}
