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
//	e820556  secret, kept, backup "full", a delete of `secret OR (kept 7)`, later, backup "since"
//	8ac5aa8f the same
func TestTheBackupsOfEarlierReleasesAreRestored(t *testing.T) {
	t.Parallel()
	const chain = "76fe31c/first 76fe31c/second 76fe31c/since"
	for name, test := range map[string]struct {
		// commands has the backups of each restore.
		commands []string
		requests []string
		// mayUndo is set if the last restore must say to repeat the delete, which kept no query.
		mayUndo bool
	}{
		"b2e3646":          {[]string{"b2e3646/full b2e3646/since"}, []string{"monday", "tuesday"}, false},
		"in turn":          {[]string{"b2e3646/since", "b2e3646/full"}, []string{"monday", "tuesday"}, false},
		"after the delete": {[]string{"76fe31c/since"}, []string{"kept", "later"}, false},
		"in one command":   {[]string{chain}, []string{"monday", "expired", "kept", "later"}, true},
		"the latest first": {[]string{"76fe31c/since", chain}, []string{"monday", "expired", "kept", "later"}, true},
		"of both releases": {[]string{"76fe31c/since b2e3646/full b2e3646/since"}, []string{"monday", "tuesday", "kept", "later"}, true},
		"with a successor": {[]string{"b2e3646/full " + chain}, []string{"monday", "expired", "kept", "later"}, true},
		"e820556":          {[]string{"e820556/full e820556/since"}, []string{"kept", "later"}, false},
		"8ac5aa8f":         {[]string{"8ac5aa8f/full 8ac5aa8f/since"}, []string{"kept", "later"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var want []string
			for _, request := range test.requests {
				for i := range 100 {
					want = append(want, fmt.Sprint(request, " ", i))
				}
			}
			want = slices.DeleteFunc(want, func(message string) bool { return message == "kept 7" })
			restore := func(c *clustertest.Cluster, flags ...string) {
				var last clustertest.Result
				for _, backups := range test.commands {
					args := append([]string{"restore", "--yes"}, flags...)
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
			}

			empty := clustertest.Start(t, clustertest.Options{Shards: 3})
			restore(empty)
			expectMessages(t, empty, "default", want)
			for _, request := range test.requests {
				send(t, empty, request) // a retry, which the restored keys must absorb
			}
			expectMessages(t, empty, "default", want)
			empty.Stop()

			live := clustertest.Start(t, clustertest.Options{Shards: 3})
			live.SetDatasets("old")
			send(t, live, "kept") // with the same IDs as in the backups
			restore(live, "--into", "old")
			expectMessages(t, live, "old", want)
			expectCountIn(t, live, "default", "*", 100)
		})
	}
}

func expectMessages(t *testing.T, c *clustertest.Cluster, dataset string, want []string) {
	t.Helper()
	var got []string
	lines, _ := everything(t, c)
	for _, l := range lines {
		if l.Dataset == dataset {
			got = append(got, l.Message)
		}
	}
	if diff := cmp.Diff(slices.Sorted(slices.Values(want)), slices.Sorted(slices.Values(got))); diff != "" {
		t.Fatal(diff)
	}
	expectCountIn(t, c, dataset, "*", len(want))
}
