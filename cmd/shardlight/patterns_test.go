package main

import (
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestPatternsOnARunningCluster(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	now := time.Now()
	c.Save(
		clustertest.Record{"time": now, "message": "user ann logged in"}, clustertest.Record{"time": now, "message": "user bob logged in"},
		clustertest.Record{"time": now.Add(-time.Hour), "message": "user joy logged in"}, clustertest.Record{"time": now, "message": "=disk 7 is full"},
	)
	for _, run := range []struct{ args, want string }{
		{"--compare 1h", "count\tbefore\tchange\tpattern\n1\t0\tnew\t=disk <_> is full\n2\t1\t\tuser <_> logged in\n"},
		{"-o csv disk", `"count","pattern"` + "\n" + `"1","'=disk <_> is full"` + "\n"},
		{"--from 2h --queries --limit 1 logged", "count\tquery\n3\tlogged pattern(\"user <_> logged in\")\n"},
	} {
		if got := c.Run(strings.Fields("patterns --timeout 1m " + run.args)...); got.Stdout != run.want || got.Code != 0 {
			t.Errorf("%s: got %+v, want %q", run.args, got, run.want)
		}
	}
	if got := c.Run("count", "--timeout", "1m", `pattern("user <_> logged in")`); got.Stdout != "2\n" {
		t.Errorf("%+v", got)
	}
}
