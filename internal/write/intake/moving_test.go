package intake_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// Other tools' files are shipped into a cluster, and its export into the same
// cluster again, which must then hold every line twice.
func TestMovingInAndOut(t *testing.T) {
	c, dir := clustertest.Start(t, clustertest.Options{}), t.TempDir()
	run := func(args ...string) string {
		t.Helper()
		result := c.Run(args...)
		if result.Code != 0 {
			t.Fatalf("%q: %+v", args, result)
		}
		return result.Stdout
	}
	ship := func(name, text string) {
		t.Helper()
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		run("ship", "--state", filepath.Join(dir, "state"), "--field", "log_file=", path)
	}
	export := func() (text string, lines []api.Line) {
		t.Helper()
		text = run("search", "--from", "2026-04-01T00:00:00Z", "--to", "2026-04-02T00:00:00Z", "--timeout", "1m", "-o", "json", "level:error host:=web-17")
		for record := range strings.Lines(text) {
			var l api.Line
			if err := json.Unmarshal([]byte(record), &l); err == nil && l.ID != "" {
				lines = append(lines, api.Line{Time: l.Time, Message: l.Message, Fields: l.Fields})
			}
		}
		return text, lines
	}

	ship("loki.jsonl", `{"labels":{"host":"web-17"},"line":"ERROR declined","timestamp":"2026-04-01T12:00:01+02:00"}`+"\n")
	ship("elastic.jsonl", `{"_index":"logs","_id":"1","_score":1,"_source":{"@timestamp":"2026-04-01T10:00:02Z","message":"ERROR declined",`+
		`"log":{"level":"err"},"host":{"name":"web-17"},"id":7,"tags":["a","b"]}}`+"\n")
	text, once := export()
	if len(once) != 2 || once[0].Message != "ERROR declined" || once[1].Message != "ERROR declined" {
		t.Fatalf("the other tools' lines came in as %+v", once)
	}
	ship("export.jsonl", text)
	if _, twice := export(); !reflect.DeepEqual(twice, []api.Line{once[0], once[0], once[1], once[1]}) {
		t.Errorf("%+v\ncame back as\n%+v", once, twice)
	}
}
