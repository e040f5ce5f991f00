package backup

import (
	"testing"

	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestAWriteThatOutlivesItsClaimAndItsIntentMakesNoSecondCopy(t *testing.T) {
	known.Bug(t, "bug-restart-forgets-a-restores-intent.md", func(t *testing.T) {
		expectOneCopy(t, writing, 2, func(c *oneBatchCluster) {
			for _, memory := range c.memories { // as a restart of each node does
				memory.mu.Lock()
				memory.open = nil
				memory.mu.Unlock()
			}
		})
	})
}
