package diagnose

import (
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestStatusSaysHowManyLinesAreLeftToConvert(t *testing.T) {
	status := Describe(Facts{
		Controller: "c0",
		Map:        &shardmap.Map{Cluster: "ours", Nodes: []shardmap.Node{{ID: 1, Name: "n1"}, {ID: 2, Name: "n2"}}},
		Heard:      []*msg.Heartbeat{{Name: "n1", Unconverted: 700}, {Name: "n2", Unconverted: 50}},
	})
	var text strings.Builder
	if err := Print(&text, &status, true); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"750 lines are left", "700 lines to convert"} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("%q is not in:\n%s", want, &text)
		}
	}
}
