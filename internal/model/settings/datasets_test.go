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

func TestAQuotaIsASizeForEachPeriod(t *testing.T) {
	for text, want := range map[string]float64{"off": 0, "5MB/s": 5e6, "8.64GB/d": 1e5, "3.6kB/h": 1, "1048576001B/m": 1048576001.0 / 60} {
		if q, err := ParseQuota(text); err != nil || q.BytesPerSecond() != want || q.String() != text {
			t.Errorf("%s is read as %v, at %v bytes a second: %v", text, q, q.BytesPerSecond(), err)
		}
	}
	for _, text := range []string{"", "0", "200GB", "200/d", "200Gb/d", "2,5GB/d", "200GB/week", "-1GB/d"} {
		if q, err := ParseQuota(text); err == nil {
			t.Errorf("%q is read as %v", text, q)
		}
	}
}
