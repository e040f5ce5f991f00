package diagnose

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestANodeWithoutTheKeyOfADeleteIsNotSaidToBeErasing(t *testing.T) {
	id := deletion.ID{1}
	got := fmt.Sprint(Describe(Facts{
		Controller: "c0",
		Map:        &shardmap.Map{Cluster: "ours", Nodes: []shardmap.Node{{ID: 1, Name: "n1"}, {ID: 2, Name: "n2"}}, Deletions: []shardmap.Deletion{{ID: id}}},
		Heard:      []*msg.Heartbeat{{Name: "n1", Erased: 1}, {Name: "n2", Lacking: []deletion.ID{id}}},
	}).Problems)
	if !strings.Contains(got, "Node n2 cannot get or read") || !strings.Contains(got, "member/delete.key") || strings.Contains(got, "is erasing") {
		t.Error(got)
	}
}
