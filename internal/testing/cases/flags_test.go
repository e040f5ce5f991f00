package cases

import (
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// testTimeFlags ships files whose times are found only with help.
func testTimeFlags(t *testing.T, cluster *clustertest.Cluster) {
	for name, c := range map[string]struct{ content, flag, value string }{
		"short-year.log":  {"26/03/17 09:00:00 ERROR Executor: lost\n", "--time-format", "%y/%m/%d %T"},
		"named-field.log": {`{"time":"2026-12-01T00:00:00Z","seen":{"on":1773738000},"level":"error"}` + "\n", "--time-field", "seen.on"},
	} {
		said := ship(cluster, t.TempDir(), writeFile(t, t.TempDir(), name, c.content), c.flag, c.value)
		want := check{Q: "level:error log_file:" + name, Count: 1, Time: time.Date(2026, 3, 17, 9, 0, 0, 0, time.UTC)}
		if err := want.run(t, cluster); err != nil || strings.Contains(said, "time of shipping") {
			t.Errorf("%v\n%s", err, said)
		}
	}
	result := cluster.Run("ship", "--time-format", "yyyy-MM-dd", "unread.log")
	if result.Code == 0 || !strings.Contains(result.Stderr, "strftime") {
		t.Errorf("a layout in another notation gave %+v", result)
	}
}
