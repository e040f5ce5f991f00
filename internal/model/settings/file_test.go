package settings

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"
)

const day = Retention(24 * time.Hour)

var inForce = Set{}.With(1,
	Datasets.Put(DefaultDataset, Dataset{Retention: 14 * day}), Rates.Put("fleet", 5e6), Rates.Put("batch", 2500), Revoked.Put("a1", struct{}{}))

func applied(s Set, text string) (Set, error) {
	f, err := ParseFile(text)
	if err != nil {
		return s, err
	}
	return f.Apply(s, 2)
}

func TestAFileReplacesTheSectionsThatItStates(t *testing.T) {
	longer := []Difference{{"datasets.default", "{retention: 14d}", "{retention: 30d}"}}
	for text, want := range map[string][]Difference{
		"{}":                                    nil,
		"datasets: {}":                          nil,
		"datasets: {default: {retention: 2w}}":  nil,
		"datasets: {default: {retention: 30d}}": longer,
		"\ufeff# ours\r\n---\r\ndatasets:\r\n  default:\r\n    retention: '30d'\r\n": longer,
		`{"datasets": {"default": {"retention": "720h"}}}`:                           longer,
		"datasets: {default: {<<: {retention: 1d}, retention: 30d}}":                 longer,
		"datasets: {default: {retention: off}}":                                      {{"datasets.default", "{retention: 14d}", "{retention: off}"}},
		"datasets: {default: {}}":                                                    {{"datasets.default", "{retention: 14d}", "{retention: off}"}},
		"rates: {}":                                                                  {{"rates.batch", "2.5kB/s", ""}, {"rates.fleet", "5MB/s", ""}},
		"rates: {fleet: &usual 5MB/s, 007: *usual}":                                  {{"rates.007", "", "5MB/s"}, {"rates.batch", "2.5kB/s", ""}},
	} {
		next, err := applied(inForce, text)
		if diff := cmp.Diff(want, Diff(inForce, next)); err != nil || diff != "" || !slices.Equal(Revoked.Names(next), []string{"a1"}) {
			t.Errorf("%q: %v\n%s", text, err, diff)
		}
	}
}

func TestAMistakeIsRefusedWithItsLine(t *testing.T) {
	for text, want := range map[string]string{
		"":                        "the file is empty",
		"# nothing\n":             "the file is empty",
		"- a":                     "line 1: the file must be keys",
		"rates: {}\ndataset: {}":  `line 2: unknown key "dataset"; the keys here are: alerts, archive, clusters, datasets, loki, notify, rates`,
		"revoked: {}":             `line 1: unknown key "revoked"`,
		"rates:\n  # a: 1MB/s":    "line 1: rates must be keys with values, or {} for none",
		"rates: {}\nrates: {}":    "line 2: ",
		"rates: {}\n---\n{}":      "line 2: a second document",
		"rates:\n\ta: 1MB/s":      "line 2: found character that cannot start any token; line 2 has a tab",
		"rates:\n  a:\u00a01MB/s": "line 2: rates must be keys with values, or {} for none; line 2 has a no-break space",
		"rates:\n\u00a0a: 1MB/s":  "line 1: rates must be keys with values, or {} for none; line 2 has a no-break space",
		"rates: &a {<<: *a}":      "line 1: ",
		"rates:\n  a: 5":          "line 2: a rate is bytes a second",
		"rates:\n  a:":            "line 2: this entry has no value",
		"rates:\n  a: [1MB/s]":    "line 2: a single value",
		"rates:\n  '': 1MB/s":     "line 2: an entry of rates has no name",
		"rates:\n  a b: 1MB/s":    "line 2: a token's name",
		"rates: {}\n\nalerts: {}": `line 3: alerts must be a list`,
		"datasets: {default: 1d}": "line 1: this entry must be keys",

		"rates:\n  a: 1MB/s\n  'a': 2MB/s":                 "line 3: ",
		"datasets:\r\n  default:\r\n    retension: 1d\r\n": `line 3: unknown key "retension"; the keys here are: retention`,
		"datasets:\n  default:\n    retention:":            "line 3: retention has no value",
		"datasets:\n  default:\n    retention: 14":         `line 3: retention "14" is not`,
		"datasets:\n  default:\n    retention: 0":          `line 3: retention "0" is not`,
		"datasets:\n  default: {<<: {warm: 1d}}":           `line 2: unknown key "warm"`,
		"datasets:\n  default: {}\n  pay ments: {}":        `line 3: a dataset's name is`,
	} {
		if next, err := applied(inForce, text); err == nil || !strings.HasPrefix(err.Error(), want) || !next.Equal(inForce) {
			t.Errorf("%q gives %v, and not %q", text, err, want)
		}
	}
}

func TestWhatIsPrintedAppliesWithNoChange(t *testing.T) {
	if got, want := Print(Set{}), "datasets:\n  default:\n    retention: off\nrates: {}\nroles: {}\n"; got != want {
		t.Errorf("a new cluster has:\n%s", got)
	}
	names := rapid.OneOf(rapid.StringMatching(tokenName.String()), rapid.SampledFrom([]string{"null", "off", "true", "007", "1e3", "-", "---", "@a", "2027-01-08", ".inf"}))
	rapid.Check(t, func(t *rapid.T) {
		retention := Retention(rapid.Int64Range(int64(minRetention), int64(maxRetention)).Draw(t, "retention"))
		unit := rapid.SampledFrom([]Retention{1, Retention(time.Second), Retention(time.Minute), Retention(time.Hour), day}).Draw(t, "unit")
		change := []Entry{Datasets.Put(DefaultDataset, Dataset{Retention: retention / unit * unit})}
		for name, rate := range rapid.MapOfN(names, rapid.Uint64Range(leastRate, 1<<53), 0, 3).Draw(t, "rates") {
			change = append(change, Rates.Put(name, Rate(rate)))
		}
		s := Set{}.With(1, change...)
		for _, start := range []Set{s, inForce} {
			if next, err := applied(start, Print(s)); err != nil || len(Diff(s, next)) > 0 {
				t.Fatalf("%s gives %v, %v", Print(s), Diff(s, next), err)
			}
		}
	})
}

func TestAWholeSectionIsOneEntry(t *testing.T) {
	type step struct {
		Match string `json:"match" yaml:"match"`
	}
	defer func(before []*kind) { kinds = before }(slices.Clone(kinds))
	steps := register(Kind[[]step]{Name: "steps", Shape: Whole})
	if strings.Contains(Print(inForce), "steps") {
		t.Errorf("a section that was never set is printed")
	}
	next, err := applied(inForce, "steps: [{match: b}, {match: 'a: 1'}]")
	if got, _ := steps.Get(next, steps.Name); err != nil || !slices.Equal(got, []step{{"b"}, {"a: 1"}}) {
		t.Fatalf("got %v, %v", got, err)
	}
	if diff := Diff(inForce, next); len(diff) != 1 || diff[0].Path != "steps" {
		t.Errorf("the difference is %v", diff)
	}
	if again, err := applied(inForce, Print(next)); err != nil || len(Diff(next, again)) > 0 {
		t.Errorf("%s gives %v", Print(next), err)
	}
	if _, err := applied(inForce, "steps:\n- match: a\n- mach: b"); err == nil || !strings.HasPrefix(err.Error(), "line 3: unknown key") {
		t.Errorf("a mistyped key in a list gives %v", err)
	}
}

func FuzzFile(f *testing.F) {
	f.Add(Print(inForce))
	f.Add("rates: {<<: [&a {a: 1MB/s}, *a], ? [b] : c}")
	f.Fuzz(func(t *testing.T, text string) {
		s, err := applied(inForce, text)
		if err != nil {
			return
		}
		if again, err := applied(s, Print(s)); err != nil || len(Diff(s, again)) > 0 {
			t.Fatalf("%s gives %v, %v", Print(s), Diff(s, again), err)
		}
	})
}

func TestARateIsPrintedAsItWasWritten(t *testing.T) {
	for tenths := 10; tenths < 10_000; tenths++ {
		for _, unit := range []string{"kB/s", "MB/s", "GB/s"} {
			text := strconv.FormatFloat(float64(tenths)/10, 'f', -1, 64) + unit
			if rate, err := ParseRate(text); err != nil || rate.String() != text {
				t.Fatalf("%s is read as %v, %v", text, rate, err)
			}
		}
	}
}
