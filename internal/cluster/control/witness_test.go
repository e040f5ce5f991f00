package control

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestOnlyAMajorityThatKnowsOfNoOtherDeleteVouches(t *testing.T) {
	ours, voters := msg.Testimony{Term: 7, Deletions: 2}, map[uint64]string{1: "", 2: "", 3: ""}
	says := func(id, term uint64, deletions int) msg.Standing {
		return msg.Standing{EtcdID: id, Testimony: msg.Testimony{Term: term, Deletions: deletions}}
	}
	for name, test := range map[string]struct {
		members []msg.Standing
		listed  int
		want    bool
	}{
		"two of three":                  {[]msg.Standing{says(1, 7, 2), says(2, 7, 2)}, 3, true},
		"the controller has restarted":  {[]msg.Standing{says(1, 0, 0), says(2, 7, 2), says(3, 7, 1)}, 3, true},
		"two have restarted":            {[]msg.Standing{says(1, 7, 2), says(2, 0, 0), says(3, 0, 0)}, 3, false},
		"one answers at two addresses":  {[]msg.Standing{says(1, 7, 2), says(1, 7, 2)}, 3, false},
		"one has yet to join this term": {[]msg.Standing{says(1, 7, 2), says(2, 6, 2)}, 3, false},
		"one has no vote":               {[]msg.Standing{says(1, 7, 2), says(9, 7, 2)}, 3, false},
		"one knows of another delete":   {[]msg.Standing{says(1, 7, 2), says(2, 7, 2), says(3, 6, 3)}, 3, false},
		"two of five":                   {[]msg.Standing{says(1, 7, 2), says(2, 7, 2)}, 5, false},
	} {
		if got := vouch(test.members, voters, test.listed, ours); got != test.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestControlIsUnsureWhileItGathersMaps(t *testing.T) {
	c := &controller{current: &shardmap.Map{}, roster: newRoster(), heardMost: true}
	if c.mayHaveForgotten() {
		t.Fatal("it is unsure with no reason")
	}
	c.offered = &shardmap.Map{Deletions: make([]shardmap.Deletion, 1)}
	if !c.mayHaveForgotten() {
		t.Error("it is sure, before gateways can have the delete that a member has offered")
	}
}
