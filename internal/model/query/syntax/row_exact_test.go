package syntax

import (
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestAClickMakesNoAmbiguousQuery(t *testing.T) {
	for _, source := range []string{`user:CORP\`, `* | json | where user:CORP\`} {
		narrowed, err := MustParse(source).Narrow("host:=a")
		if err == nil {
			err = MustParse(narrowed).RefuseAmbiguous()
		}
		if err != nil {
			t.Errorf("%s becomes %s: %v", source, narrowed, err)
		}
	}
}

func TestALongValuesRowHasAnExactQuery(t *testing.T) {
	for _, length := range []int{100, 300, 2040, 8000} {
		stem := strings.Repeat("ab]^ -/", length/7)
		value := stem + "\u00e9"
		found, err := MustParse("* | stats count() by tag").LinesOfRow(map[string]string{"tag": value}, "", false)
		if err != nil || found.Exact.Query == "" || found.Caveat != "" {
			t.Fatalf("a value of %d bytes has no exact query: %v", length, err)
		}
		for i, other := range []string{value, `["` + value + `"]`, stem + "e\u0301", value + "a"} {
			finds := func(source string) bool {
				return MustParse(source).Match(&line.Record{Fields: []line.Field{{Name: "tag", Value: other}}})
			}
			if own := other == value; finds(found.Exact.Query) != own || finds(found.Query) != own && !finds(found.Exact.Strays) {
				t.Errorf("the row of a value of %d bytes is wrong about its variant %d", length, i)
			}
		}
	}
}

func TestARowWithNoExactQuerySaysSo(t *testing.T) {
	found, err := MustParse("/a{990}b{990}/ | stats count() by tag").LinesOfRow(map[string]string{"tag": strings.Repeat("c", 50)}, "", false)
	if err != nil || found.Exact.Query != "" || found.Caveat != caveatWider {
		t.Errorf("%+v, %v", found, err)
	}
}

func TestAWholeCopyIsNoArray(t *testing.T) {
	known.Bug(t, "bug-row-beside-array-opens-other-lines.md", func(t *testing.T) {
		if MustParse("* " + wholeCopy("tag") + " | where " + copyField + ":=7").Match(&line.Record{Fields: []line.Field{{Name: "tag", Value: "[7]]"}}}) {
			t.Error("the text [7]] passes for the value 7")
		}
	})
}
