package control

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/testing/known"
)

// A node starts its archivers anew whenever the archive's revision changes.
func TestAnUnchangedArchiveIsNotReadAnew(t *testing.T) {
	file, err := settings.ParseFile("archive: {url: s3://logs/a}")
	if err != nil {
		t.Fatal(err)
	}
	known.Bug(t, "bug-apply-breaks-cold-reads.md", func(t *testing.T) {
		var s settings.Set
		var revisions [2]settings.Revision
		for i := range revisions {
			s, err = file.Apply(s, 1)
			if err != nil {
				t.Fatal(err)
			}
			_, revisions[i] = s.Archive()
		}
		if revisions[0] != revisions[1] {
			t.Errorf("the revision went from %v to %v", revisions[0], revisions[1])
		}
	})
}
