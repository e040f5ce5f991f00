package client_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
)

func TestValuesAreReadAsPeopleSaveThem(t *testing.T) {
	const text = "c1\r\n\r\n  Zoë Ng \r\nc1\r\n4711"
	little, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	big, _ := unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String(text + "\r\n")
	for _, file := range []string{text, "\ufeff" + text, little, big, strings.ReplaceAll(text, "\r\n", "\r"), "\ufeffc1\n\ufeffZoë Ng\n4711\n"} {
		if got, err := client.ReadValues([]byte(file)); err != nil || !slices.Equal(got, []string{"c1", "Zoë Ng", "4711"}) {
			t.Errorf("%q gives %q, %v", file, got, err)
		}
	}
}

func TestABadFileOfValuesNamesItsLineAndNoValue(t *testing.T) {
	var many strings.Builder
	for i := range api.MaxDeleteValues + 1 {
		fmt.Fprintf(&many, "secret%d\n", i)
	}
	for file, want := range map[string]string{
		"":                                    "no values",
		"\ufeff \r\n\n":                       "no values",
		"a\n\nsecret\xeb\n":                   "line 3: ",
		"s\x00e\x00\n\x00":                    "line 1: ",
		"\xff\xfea\x00\n\x00\x00\xd8":         "line 2: ",
		"a\nsecret\tb\n":                      "line 2: ",
		"a\n" + strings.Repeat("secret", 200): "line 2: ",
		many.String():                         "line 100001: ",
	} {
		if _, err := client.ReadValues([]byte(file)); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%.20q gives %v, want %q", file, err, want)
		}
	}
}
