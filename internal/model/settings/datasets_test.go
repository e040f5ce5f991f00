package settings

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

func TestADatasetsNumberNeverChanges(t *testing.T) {
	if got := line.DatasetNamed("payments"); got != 3413619773 || line.DatasetNamed(DefaultDataset) != 0 {
		t.Errorf("payments has the number %d", got)
	}
}

func TestNamesAndAliasesLeadToOneDataset(t *testing.T) {
	seen := map[line.Dataset]string{}
	var first, second string
	for i := 0; first == ""; i++ {
		second = fmt.Sprint("team", i)
		first, seen[line.DatasetNamed(second)] = seen[line.DatasetNamed(second)], second
	}
	for text, want := range map[string]string{
		"{a: {aliases: [x, y]}, b: {}}":                "",
		"{'a,b': {}}":                                  "a dataset's name is",
		"{a: {aliases: [x y]}}":                        "an alias is",
		"{a: {aliases: [x, x]}}":                       "is repeated",
		"{a: {aliases: [default]}}":                    "is the name of a dataset",
		"{a: {aliases: [b]}, b: {}}":                   "is the name of a dataset",
		"{a: {aliases: [x]}, b: {aliases: [x]}}":       "already an alias",
		fmt.Sprintf("{%s: {}, %s: {}}", first, second): "the same hash",
	} {
		file, err := ParseFile("datasets: " + text)
		if err != nil {
			t.Fatal(err)
		}
		next, err := file.Apply(Set{}, 1)
		if (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s gives %v, and not %q", text, err, want)
		}
		if name, _ := next.FindDataset("y"); err == nil && name != "a" {
			t.Errorf("the alias leads to %q", name)
		}
	}
}
