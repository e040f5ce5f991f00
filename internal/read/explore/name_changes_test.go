package explore

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// sendNames passes a list from a node to a gateway, checks what arrives, and returns the reply's size.
func sendNames(t rapid.TB, node *sentNames, gateway *knownNames, names []string, truncated bool) int {
	var digests []uint64
	for _, list := range gateway.of(0) {
		digests = append(digests, list.digest)
	}
	wire := pb.Append(nil, node.reply(newNameList(names, truncated), digests))
	var m msg.FieldNames
	if err := pb.Decode(wire, &m); err != nil {
		t.Fatal(err)
	}
	got, err := listIn(&m, gateway.of(0))
	if err != nil || !slices.Equal(got.names, names) || got.truncated != truncated {
		t.Fatalf("sent %q, %v, and got %v, %v", names, truncated, got, err)
	}
	gateway.remember(0, 1, got)
	return len(wire)
}

func TestNamesArriveWholeWhateverEitherSideKeeps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var nodes [2]sentNames
		var gateways [2]knownNames
		for range 20 {
			names := rapid.SliceOfDistinct(rapid.StringMatching("[abc]{0,2}"), rapid.ID).Draw(t, "names")
			slices.Sort(names)
			node, gateway := rapid.IntRange(0, 1).Draw(t, "node"), rapid.IntRange(0, 1).Draw(t, "gateway")
			sendNames(t, &nodes[node], &gateways[gateway], names, rapid.Bool().Draw(t, "truncated"))
		}
	})
}

func TestANewNameCostsFewBytes(t *testing.T) {
	var node sentNames
	var gateway knownNames
	names := make([]string, 1500)
	for i := range names {
		names[i] = fmt.Sprintf("items.%04d.price", i)
	}
	for first := range 500 {
		size := sendNames(t, &node, &gateway, names[first:first+1000], true)
		if first > 0 && size > 100 || node.bytes > maxSentBytes {
			t.Fatalf("list %d takes %d bytes, and the node keeps %d", first, size, node.bytes)
		}
	}
}

func TestChangesThatFitNoListAreRefused(t *testing.T) {
	offered := []*nameList{newNameList([]string{"a", "b"}, false)}
	for _, m := range []*msg.FieldNames{{Base: -1}, {Base: 2}, {Base: 1, Dropped: []int{2}}, {Base: 1, Dropped: []int{1, 0}}} {
		if list, err := listIn(m, offered); err == nil {
			t.Errorf("%+v gives %v", m, list)
		}
	}
}
