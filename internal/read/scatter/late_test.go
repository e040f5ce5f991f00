package scatter

import (
	"testing"
	"time"
)

// indebted returns a fleet in which so many of shard 0's hedges have just lost.
func indebted(shards, losses int) *Fleet {
	fleet := new(Fleet)
	for range losses {
		fleet.recordsOf(shards)[0].hedged(scriptStart)
	}
	return fleet
}

// When a relay's connection closes, every node that it has ever relayed to is forgiven.
func TestANodeThatIsForgivenStillCountsAsSilent(t *testing.T) {
	s := newScript(t, 2, indebted(2, lastResortLosses+1))
	s.expect(2 * ms)
	s.replyFrom(1)
	s.nodes[0][0].Forgive()
	s.expect(time.Second, "800ms send 0b")
}

func TestTheLastChanceWaitsUntilARoundLooksStuck(t *testing.T) {
	s := newScript(t, 4, indebted(4, hedgeLosses+1))
	s.expect(350*ms, "30ms send 1b", "30ms send 2b")
	s.replyFrom(1)
	s.expect(600*ms, "350ms cancel 1b", "350ms cancel 2b")
	s.nodes[0][0].Heard(s.now, false) // It speaks to another search, and never again.
	s.expect(1200*ms, "1s send 0b", "1s send 0c")
}

func TestALateRoundGetsAsLongAsEveryReplyTakes(t *testing.T) {
	const slow = 350 * ms
	for _, replies := range []bool{true, false} {
		s := newScript(t, 1, indebted(1, lastResortLosses+9))
		for round := range time.Duration(4) {
			s.until((round + 1) * slow)
			s.reply("0a")
			s.Begin(0, s.now)
		}
		s.until(5 * slow)
		if s.Report(0).Excluded {
			t.Fatalf("the shard is excluded before its fifth reply is due: %q", s.log)
		}
		if replies {
			s.reply("0a")
		}
		s.until(1800 * ms)
		if s.Report(0).Excluded == replies {
			t.Errorf("replies is %t, and so is excluded: %q", replies, s.log)
		}
	}
}

func TestANodeThatFallsSilentLateIsRacedWhateverTheShardsDebt(t *testing.T) {
	s := newScript(t, 4, indebted(4, lastResortLosses+1))
	s.expect(2 * ms)
	s.replyFrom(1)
	s.expect(500 * ms)
	s.nodes[0][0].Heard(s.now, false) // Its last word comes too late for the last chance.
	s.expect(1500*ms, "1.28s send 0b!")
}
