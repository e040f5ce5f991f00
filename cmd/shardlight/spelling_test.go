package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestTimesFieldsAndLevelsInATerminal(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	moment := time.Now().Add(-10 * time.Minute).Truncate(time.Minute).UTC()
	for i, level := range []string{"info", "info", "ERROR", "error", "Error"} {
		c.Save(clustertest.Record{"time": moment.Add(time.Duration(i) * time.Second).Format(time.RFC3339), "message": "today", "level": level, "=app": "shop"})
	}
	c.Save(clustertest.Record{"time": "1678-01-01T00:00:00Z", "message": "long ago"})
	ask := func(args ...string) clustertest.Result {
		return clustertest.Run(t, []string{"SHARDLIGHT_URL=" + c.URL(), "TZ=Asia/Tokyo"}, append(args, "--timeout", "1m")...)
	}

	t.Run("times", func(t *testing.T) {
		inTokyo := moment.Add(9 * time.Hour)
		for _, from := range []string{inTokyo.Format("15:04"), inTokyo.Format("2006-01-02 15:04"), fmt.Sprint(moment.UnixMilli())} {
			expectRun(t, ask("count", "--from", from, "--to", inTokyo.Format("15:04")+":03"), 0, "3\n", "")
		}
		expectRun(t, ask("count", "--utc", "--from", moment.Format("15:04")+":01"), 0, "4\n", "")
		expectRun(t, ask("search", "level:info", "--from", "now-1h", "--fields", "message"), 0, "today\ntoday\n", "")
		expectRun(t, ask("tail", "--from", "25:00"), 1, "", `--from must be a time such as 07:40`)
	})

	t.Run("a step that starts before 1678", func(t *testing.T) {
		got := ask("count", "ago", "--utc", "--from", "1600-01-01", "--step", "5200w")
		if want := "1671-01-08T00:00:00Z\t1\n"; got.Stdout != want {
			t.Errorf("got %+v, want %q", got, want)
		}
	})

	t.Run("versions", func(t *testing.T) {
		if got := c.Run("status", "-o", "json"); strings.Count(got.Stdout, `"release":"`) != len(c.Members()) {
			t.Errorf("got %+v", got)
		}
	})

	t.Run("count by", func(t *testing.T) {
		expectRun(t, ask("count", "--by", "level"), 0, "error\t3\ninfo\t2\n", "")
		expectRun(t, ask("count", "--by", "level,host"), 1, "", "| stats count() by a, b")
		expectRun(t, ask("count", "--by", "level", "--by", "host"), 1, "", "| stats count() by a, b")
	})

	t.Run("fields", func(t *testing.T) {
		expectRun(t, ask("fields", "--prefix", "LEV"), 0, "level\n", "")
		expectRun(t, ask("fields", "--prefix", "=", "-o", "csv"), 0, `"field"`+"\n"+`"'=app"`+"\n", "")
		expectRun(t, ask("fields", "--field", "level", "-level:info"), 0, "error\t3\n", "")
		expectRun(t, ask("fields", "--field", "level", "--limit", "1"), 0, "error\t3\n", "there are more than these")
		if got := ask("overview", "--field", "level", "--values", "1"); !strings.HasSuffix(got.Stdout, "\nlevel=error\t3\n") {
			t.Errorf("got %+v", got)
		}
		expectRun(t, ask("fields", "level"), 1, "", "give --field NAME")
		if got := ask("fields", "-o", "json"); !strings.HasPrefix(got.Stdout, `{"names":["=app","level"],"summary":{"status":"complete"`) {
			t.Errorf("got %+v", got)
		}
	})
}
