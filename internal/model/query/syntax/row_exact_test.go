package syntax

import (
	"strings"
	"testing"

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

func TestALongValuesRowHasAnExactQueryOrACaveat(t *testing.T) {
	known.Bug(t, "bug-row-beside-array-opens-other-lines.md", func(t *testing.T) {
		found, err := MustParse("* | stats count() by tag").LinesOfRow(map[string]string{"tag": strings.Repeat("a", 2040)}, "", false)
		if err == nil && found.Exact.Query == "" && found.Caveat == "" {
			t.Error("its query also finds the value inside an array, and nothing says so")
		}
	})
}
