package settings

import "testing"

const archiveA, archiveB = "archive: {url: s3://logs/a}", "archive: {url: s3://logs/b}"

func afterFiles(t *testing.T, s Set, now int64, texts ...string) Set {
	t.Helper()
	for i, text := range texts {
		file, err := ParseFile(text)
		if err == nil {
			s, err = file.Apply(s, now+int64(i))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return s
}

// A node starts its archivers anew whenever the revision from Set.Archive changes.
func TestAnUnchangedArchiveIsNotReadAnew(t *testing.T) {
	first := afterFiles(t, Set{}, 1, archiveA)
	again := afterFiles(t, first, 2, archiveA, "rates: {}", archiveA+"\ndatasets: {default: {hot: 1d}}", "datasets: {default: {}}")
	_, want := first.Archive()
	for name, c := range map[string]struct {
		next Set
		anew bool
	}{
		"stated again":                 {again, false},
		"changed":                      {afterFiles(t, again, 10, archiveB), true},
		"changed and changed back":     {afterFiles(t, again, 10, archiveB, archiveA, archiveA), true},
		"stopped and started":          {afterFiles(t, again, 10, "archive: {}", archiveA), true},
		"taken over again":             {again.RestateArchive(10), true},
		"taken over again, and stated": {afterFiles(t, again.RestateArchive(10), 11, archiveA), true},
		"inherited":                    {Set{}.Inherit(again, "s3://logs/a", 10), true},
	} {
		for _, s := range []Set{c.next, c.next.Restated(want, 7, 20)} {
			if _, got := s.Archive(); (got != want) != c.anew {
				t.Errorf("%s: the revision went from %v to %v", name, want, got)
			}
		}
	}
	if _, got := again.With(10, archives.Put(archiveKind, Archive{URL: "s3://logs/b"})).Archive(); got == want {
		t.Error("a change by an earlier release is not read anew")
	}
}

func TestAnUnchangedArchiveOutranksAForgottenChange(t *testing.T) {
	first := afterFiles(t, Set{}, 1, archiveA)
	forgotten := afterFiles(t, first, 2, archiveB)
	_, left := forgotten.Archive()
	if a, revision := Merge(forgotten, afterFiles(t, first, 3, archiveA)).Archive(); a.URL != "s3://logs/a" || revision == left {
		t.Errorf("a node that had the other archive gets %v at %v", a, revision)
	}
}
