package explore

import (
	"testing"

	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/testing/known"
)

// A span with no place puts every later batch with its times in doubt, for as long as the tail lasts.
func TestACursorPlacesWhatItForgotInEveryRunOfACrashLoop(t *testing.T) {
	known.Bug(t, "bug-crash-loop-blinds-a-tail.md", func(t *testing.T) {
		var s shardProgress
		for run := range 30 {
			s.forget(msg.Forgotten{In: msg.Cursor{Incarnation: msg.Incarnation(run + 1), Pos: 1}, First: 1, Last: 2})
		}
		for _, span := range s.forgotten {
			if span.In.Incarnation == 0 {
				t.Errorf("no replica can tell which batches are in %+v", span)
			}
		}
	})
}
