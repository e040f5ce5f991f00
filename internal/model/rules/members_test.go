package rules

import (
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
)

func maskedBehindFiller(t rapid.TB, expression, text string) string {
	program, err := Compile([]Rule{{Mask: expression, With: new("*")}})
	if err != nil {
		t.Fatal(err)
	}
	filler := strings.Repeat("-", longBytes)
	r := line.Record{Message: filler + text}
	program.NewRun(noOrigins).Apply(&r)
	return strings.TrimPrefix(r.Message, filler)
}

func TestOnlyTheNamedMembersOfALongMessageAreMasked(t *testing.T) {
	for text, want := range map[string]string{
		`","pin":"a","user":"pin","n":1}`:       `","pin":"*","user":"pin","n":1}`,
		`{"pin" : 12, "n":1}`:                   `{"pin" : *, "n":1}`,
		`{"pin":[1,["a"],null,2],"n":[1]}`:      `{"pin":[*,["*"],null,*],"n":[1]}`,
		`{"pin":[{"a":1},2],"n":1}`:             `{"pin":[{"*":*},*],"n":1}`,
		`{"pins":[{"pin":1,"n":1}]}`:            `{"pins":[{"pin":*,"n":1}]}`,
		`{"pin":{"n":1},"pin":"","pin":null}`:   `{"pin":{"n":1},"pin":"","pin":null}`,
		`{"pin":"a\"b\\","n":"c"}`:              `{"pin":"*","n":"c"}`,
		`{"log":"{\"pin\":\"a\",\"n\":\"b\"}"}`: `{"log":"{\"pin\":\"*\",\"n\":\"b\"}"}`,
		`{"pins":"a","n":1,"pin":"cut`:          `{"pins":"a","n":1,"pin":"*`,
	} {
		if got := maskedBehindFiller(t, `pin=\S+`, text); got != want {
			t.Errorf("%s becomes %s, want %s", text, got, want)
		}
	}
}

func TestMembersLieWhereTheySayInAnyText(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tokens := rapid.SampledFrom([]string{`"pin":`, `"`, `\`, `[`, `]`, `{`, `,`, ` `, `:`, `é`, `1`})
		text := strings.Join(rapid.SliceOf(tokens).Draw(t, "text"), "")
		eachMember(text, func(string) bool { return true }, func(v value) {
			if !strings.HasPrefix(text[v.start:], v.text) {
				t.Fatalf("%+v is not at its offset", v)
			}
		})
	})
}

func TestADottedNameIsMaskedInALongMessage(t *testing.T) {
	for text, want := range map[string]string{
		`","db":{"pin":"a"},"pin":"b"}`:                      `","db":{"pin":"*"},"pin":"b"}`,
		`{"db" : { "n":"}", "m":":{", "o":{}, "pin":1}}`:     `{"db" : { "n":"}", "m":":{", "o":{}, "pin":*}}`,
		`{"a":{"db":{"o":{"pin":1},"pin":2}},"b":{"pin":3}}`: `{"a":{"db":{"o":{"pin":1},"pin":*}},"b":{"pin":3}}`,
		`{"db":1,"card":{"pin":2},"db.pin":3}`:               `{"db":1,"card":{"pin":2},"db.pin":*}`,
		`{"log":"{\"db\":{\"pin\":\"a\"}}"}`:                 `{"log":"{\"db\":{\"pin\":\"*\"}}"}`,
	} {
		if got := maskedBehindFiller(t, `db\.pin=\S+`, text); got != want {
			t.Errorf("%s becomes %s, want %s", text, got, want)
		}
	}
}
