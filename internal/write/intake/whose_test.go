package intake

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestAFirstTryThatIsSavedAsTheUpgradeCommitsIsKnownAfterAMove(t *testing.T) {
	known.Bug(t, "bug-first-try-at-a-change-doubles-after-upgrade.md", func(t *testing.T) {
		old, present := form{destination: destination{dataset: "a"}, via: "=shop", unmarked: true}, form{destination: destination{dataset: "b"}, via: "=shop"}
		raised := division{way: way{form: old}}
		raised.end.At = time.Now().UnixNano()
		stored := []line.Record{{Message: "paid"}}
		if !new(rulebook).ownTest(old, present, []division{raised})(stored, stored, raised.end.At+int64(100*time.Millisecond)) {
			t.Error("it passes for another sender's")
		}
	})
}
