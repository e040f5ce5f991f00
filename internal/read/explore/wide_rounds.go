package explore

import (
	"time"

	"github.com/shardlight/shardlight/internal/read/fanout"
)

// A tail's own round is wide if it asks more than wideShards, and more than one shard in widePart. It then costs about as much as a search.
// Many tails need one at the same moment when they reconnect, or when their poll is of no use. Together they would be too
// slow for the next poll as well, and so never stop. So a gateway runs only maxWideRounds at once.
const wideShards, widePart, maxWideRounds = 32, 8, 2

func (t *tail) isWide(asked int) bool { return asked > max(wideShards, len(t.shards)/widePart) }

// awaitWideRound waits for the tail's turn. It goes ahead without one rather than leave no time for the round.
func (t *tail) awaitWideRound() error {
	t.call.LeaveWindow()
	latest := time.NewTimer(t.call.Budget.Stop() - roundTimeout - fanout.Now())
	defer latest.Stop()
	for {
		var quiet <-chan time.Time
		if t.lastSent != 0 {
			quiet = time.After(t.lastSent + maxQuiet - fanout.Now())
		}
		select {
		case t.pollers.wideRounds <- struct{}{}:
			t.inWideRound = true
			return nil
		case <-latest.C:
			return nil
		case <-t.call.Context().Done():
			return t.call.Context().Err()
		case <-quiet:
			if err := t.writeIfQuiet(); err != nil {
				return err
			}
		}
	}
}

// endWideRound gives up the tail's turn, if it has one. Neither its last shards nor its reader may hold up other tails.
func (t *tail) endWideRound() {
	if t.inWideRound {
		t.inWideRound = false
		<-t.pollers.wideRounds
	}
}
