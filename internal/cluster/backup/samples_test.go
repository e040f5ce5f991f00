package backup_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// The samples were made by the programs of those commits, on 2 shards. Each name below is a request, as send makes it.
//
//	b2e3646  monday, backup "full", tuesday, backup "since"
//	76fe31c  a restore of b2e3646/full, expired, backup "first", a retention that passes both, secret, kept, backup "second",
//	         a delete of `secret OR expired OR (kept 7)`, later, backup "since"
func TestTheBackupsOfEarlierReleasesAreRestored(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// commands has the backups of each restore.
		commands []string
		requests []string
		// mayUndo is set if the last restore must say to repeat the delete, which kept no query.
		mayUndo bool
	}{
		"b2e3646":          {[]string{"b2e3646/full b2e3646/since"}, []string{"monday", "tuesday"}, false},
		"after the delete": {[]string{"76fe31c/since"}, []string{"kept", "later"}, false},
		"in one command":   {[]string{"76fe31c/first 76fe31c/second 76fe31c/since"}, []string{"monday", "expired", "kept", "later"}, true},
		"the latest first": {[]string{"76fe31c/since", "76fe31c/second", "76fe31c/first"}, []string{"monday", "expired", "kept", "later"}, true},
		"the latest last":  {[]string{"76fe31c/first", "76fe31c/second", "76fe31c/since"}, []string{"monday", "expired", "kept", "later"}, true},
		"of both releases": {[]string{"76fe31c/since", "b2e3646/full b2e3646/since"}, []string{"monday", "tuesday", "kept", "later"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, clustertest.Options{Shards: 3})
			var last clustertest.Result
			for _, backups := range test.commands {
				args := []string{"restore", "--yes", "--apply-deletes"}
				for dir := range strings.FieldsSeq(backups) {
					args = append(args, "testdata/"+dir)
				}
				last = c.Run(args...)
				if last.Code != 0 {
					t.Fatalf("%s: %+v", backups, last)
				}
			}
			if strings.Contains(last.Stderr, ": repeat th") != test.mayUndo {
				t.Errorf("the last restore says: %s", last.Stderr)
			}
			var want []string
			for _, request := range test.requests {
				for i := range 100 {
					want = append(want, fmt.Sprint(request, " ", i))
				}
			}
			want = slices.DeleteFunc(want, func(message string) bool { return message == "kept 7" })
			expectMessages(t, c, want)
			for _, request := range test.requests {
				send(t, c, request) // a retry, which the restored keys must absorb
			}
			expectMessages(t, c, want)
		})
	}
}

func expectMessages(t *testing.T, c *clustertest.Cluster, want []string) {
	t.Helper()
	var got []string
	lines, _ := everything(t, c)
	for _, l := range lines {
		got = append(got, l.Message)
	}
	if diff := cmp.Diff(slices.Sorted(slices.Values(want)), slices.Sorted(slices.Values(got))); diff != "" {
		t.Fatal(diff)
	}
}
