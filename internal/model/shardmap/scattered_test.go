package shardmap

import (
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/known"
)

// scatteredAfter reports whether counts go by IDs alone after a history of the first of two shards.
func scatteredAfter(history string) bool {
	members := []NodeID{1, 2, 3}
	m := &Map{Shards: []Shard{NewShard(0, members), NewShard(1, members)}}
	for i, event := range strings.Fields(history) {
		switch s, at := &m.Shards[0], int64(i+1); event {
		case "loss":
			*s, _ = s.Accept(members, Doubt{Until: at})
		case "import":
			m.Lineage.Imports = make([]Import, 1)
			fallthrough
		case "restore":
			*s = s.Question(Doubt{Until: at, Reason: RestoreReason})
		case "disk":
			*s, _ = m.NoteUnsurveyed(*s, Reports{1: {Unpooled: true}})
		case "expiry":
			m.Horizon, m.Retention = at+1, 1
		}
		m.Shards[0], _ = m.Shards[0].Acknowledge(int64(i + 1))
	}
	return m.StraysToCount().Scattered != 0
}

func TestOnlyADiskThatFollowsARestoreScattersBatches(t *testing.T) {
	for history, want := range map[string]bool{
		"loss import disk":              true,
		"loss import loss restore disk": true,
		"loss import disk loss":         true,
		"loss import":                   false,
		"loss restore disk":             false,
		"loss disk import":              false,
		"import loss disk":              false,
		"loss import disk expiry":       false,
	} {
		if got := scatteredAfter(history); got != want {
			t.Errorf("%s: scattered is %v", history, got)
		}
	}
}

func TestADiskThatIsPutBackAfterASecondLossScattersBatches(t *testing.T) {
	known.Bug(t, "bug-unmarked-copy-doubles-a-count.md", func(t *testing.T) {
		if !scatteredAfter("loss import loss disk") {
			t.Error("the other shard may have restored copies of the disk's batches, and counts do not look for them")
		}
	})
}
