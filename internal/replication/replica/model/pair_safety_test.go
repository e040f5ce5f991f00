package model

import (
	"fmt"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/race"
)

// The rules of the rival designs. The first group holds for both the lease and the arbiter.
const (
	aloneOnceCaughtUp     rule = "a member answers alone only once it has caught up with the other"
	eachTermStartsAfresh  rule = "it catches up again in each term"
	aloneNeedsAReceipt    rule = "a later run answers alone only if it has the receipt"
	confirmOnceCleared    rule = "a run that is proven during a term confirms only once it is cleared"
	outsiderAwaitsRelease rule = "a member from outside the pair confirms only after the release"
	dismissalEndsAnswers  rule = "a member that knows of the dismissal does not answer alone"
	releaseWaits          rule = "a release waits for the members or for the gateways"
	releaseNeedsCleared   rule = "only a cleared run's report allows a release"
	releaseNeedsCaughtUp  rule = "that run has pulled from the other member since the dismissal"
	searchCarriesEpoch    rule = "a member does not answer alone for a gateway that has a later epoch"
	clocksKeepRunning     rule = "a gateway's clocks run while it is paused"

	namesOnlyRise            rule = "control never names an earlier run"
	onlyTheNamedRunIsCleared rule = "control clears the run that it named, and not a later one that has its receipt"
	successorOutwaits        rule = "a later run is cleared only once the gateways are outwaited"

	arbiterRefusesReplaced   rule = "the arbiter refuses a run that has been replaced"
	asksAsTheRunThatCaughtUp rule = "a member asks under the run in which it caught up"
	vouchOnTheOthersWord     rule = "the arbiter vouches for a member only once it has polled the other"
	pollsProvenOnly          rule = "only a proven member's reply to a poll counts"
	arbiterStartsSilent      rule = "an arbiter that restarts must poll again"
	registerOnceCaughtUp     rule = "a run registers only once it is proven and has caught up"
	arbiterShowsMarks        rule = "the arbiter shows a member its marks"

	hollowDoesNotAnswer     rule = "a hollow member answers no search"
	hollowSkipsWhatBothHold rule = "a hollow member skips only what both others hold"
	hollowDelaysCommit      rule = "a shrink does not commit while a member is hollow"
)

const (
	oneTerm     = "appoints, dismisses, releases"
	twoTerms    = oneTerm + ", appoints"
	termThenAdd = "appoints, adds C, releases"
	// A term begins with the shrink, so that it covers the time for which the commit is deferred.
	shrinkStands = "drops C and appoints, commits"
	shrinkUndone = "drops C and appoints, restores, releases"
	// abandonment is accept-loss, on an operator's word that A is gone. A runs on all the same.
	abandonment = "appoints, drops A, releases, commits, adds C"
)

func (z pairSize) String() string {
	s := fmt.Sprintf("%s (%s), %d restarts", z.design, z.script, z.restarts)
	if z.mishaps > 0 {
		s += fmt.Sprintf(", %d of (%v)", z.mishaps, z.kinds)
	}
	if z.quietGhost {
		s += ", a quiet ghost"
	}
	if z.delays {
		s += ", delays"
	}
	return s
}

func (z pairSize) withDelays() pairSize {
	z.delays = true
	return z
}

// oneMishap is a size with any one bad disk or second process.
func oneMishap(d design, script string, restarts uint8) pairSize {
	return pairSize{design: d, script: script, restarts: restarts, mishaps: 1, kinds: anyDiskOrProcess}
}

func TestPairDesignsAreSafe(t *testing.T) {
	race.Skip(t, race.LongModel)
	sizes := []pairSize{
		oneMishap(bothNeeded, "adds C", 1).withDelays(),
		oneMishap(byEarlyThird, "adds C", 1).withDelays(),
		oneMishap(byEarlyThird, "adds C, drops A, commits", 0),
		{design: byEarlyThird, script: "adds C", restarts: 1, mishaps: 2, kinds: emptyDisk},
		oneMishap(byArbiter, twoTerms, 0),
		{design: byArbiter, script: "appoints", mishaps: 1, kinds: seenRestore},
	}
	for _, d := range []design{byLease, byArbiter} {
		sizes = append(sizes,
			oneMishap(d, "appoints", 2),
			oneMishap(d, "appoints, deletes", 0).withDelays(),
			oneMishap(d, oneTerm, 0),
			oneMishap(d, termThenAdd, 0),
			oneMishap(d, shrinkStands, 0),
			pairSize{design: d, script: shrinkStands, restarts: 1},
			oneMishap(d, shrinkUndone, 0),
			pairSize{design: d, script: abandonment, restarts: 1},
			pairSize{design: d, script: oneTerm, mishaps: 2, kinds: emptyDisk},
		)
		if *long {
			sizes = append(sizes,
				oneMishap(d, "appoints, deletes", 4),
				oneMishap(d, oneTerm, 2),
				oneMishap(d, oneTerm, 1).withDelays(),
				oneMishap(d, termThenAdd, 1),
				oneMishap(d, shrinkStands, 1),
				oneMishap(d, shrinkStands, 0).withDelays(),
				oneMishap(d, shrinkUndone, 1),
				oneMishap(d, shrinkUndone, 0).withDelays(),
				pairSize{design: d, script: abandonment, restarts: 3},
			)
		}
	}
	if *long {
		sizes = append(sizes,
			oneMishap(byArbiter, twoTerms, 2),
			oneMishap(byArbiter, shrinkStands, 2),
			oneMishap(byEarlyThird, "adds C", 3).withDelays(),
			oneMishap(byEarlyThird, "adds C, drops A, commits", 2),
		)
	}
	for _, z := range sizes {
		t.Run(z.String(), func(t *testing.T) { expectSafe(t, newPair(z, "")) })
	}
}

func TestPairDesignsNeedEveryRule(t *testing.T) {
	race.Skip(t, race.LongModel)
	type planted struct {
		without rule
		size    pairSize
	}
	cases := []planted{
		{namesOnlyRise, oneMishap(byLease, "appoints", 0)},
		{onlyTheNamedRunIsCleared, oneMishap(byLease, "appoints", 1)},
		{successorOutwaits, oneMishap(byLease, "appoints", 0)},
		{arbiterRefusesReplaced, oneMishap(byArbiter, "appoints", 0)},
		{asksAsTheRunThatCaughtUp, oneMishap(byArbiter, shrinkStands, 1)},
		{vouchOnTheOthersWord, oneMishap(byArbiter, "appoints", 1)},
		{pollsProvenOnly, pairSize{design: byArbiter, script: "appoints", restarts: 1, mishaps: 2, kinds: emptyDisk | secondProcess, quietGhost: true}},
		{arbiterStartsSilent, oneMishap(byArbiter, "appoints", 1)},
		{registerOnceCaughtUp, oneMishap(byArbiter, "appoints", 1)},
		{eachTermStartsAfresh, oneMishap(byArbiter, twoTerms, 0)},
		{arbiterShowsMarks, pairSize{design: byArbiter, script: "appoints", mishaps: 1, kinds: seenRestore}},
		{hollowDoesNotAnswer, pairSize{design: byEarlyThird, script: "adds C"}},
		{hollowSkipsWhatBothHold, oneMishap(byEarlyThird, "adds C", 0)},
		{hollowDelaysCommit, oneMishap(byEarlyThird, "adds C, drops A, commits", 0)},
	}
	for _, d := range []design{byLease, byArbiter} {
		cases = append(cases,
			planted{confirmOnceCleared, oneMishap(d, "appoints", 0)},
			planted{aloneOnceCaughtUp, pairSize{design: d, script: shrinkStands}},
			planted{aloneNeedsAReceipt, oneMishap(d, "appoints", 0)},
			planted{outsiderAwaitsRelease, pairSize{design: d, script: shrinkUndone}},
			planted{dismissalEndsAnswers, oneMishap(d, oneTerm, 0)},
			planted{releaseWaits, oneMishap(d, oneTerm, 0)},
			planted{releaseNeedsCleared, oneMishap(d, oneTerm, 0)},
			planted{releaseNeedsCaughtUp, oneMishap(d, oneTerm, 1)},
			planted{searchCarriesEpoch, oneMishap(d, oneTerm, 0)},
			planted{clocksKeepRunning, oneMishap(d, oneTerm, 0)},
		)
	}
	for _, c := range cases {
		t.Run(fmt.Sprint(c.size.design, "/", c.without), func(t *testing.T) {
			expectWrong(t, newPair(c.size, c.without))
			if *long || c.size.restarts == 0 || c.size.quietGhost {
				expectSafe(t, newPair(c.size, "")) // or the counterexample might have nothing to do with the rule
			}
		})
	}
}

// Today's pair survives these faults, since it trusts nobody else. A shard of three does not, and nor does a pair with an arbiter.
func TestWherePairDesignsEnd(t *testing.T) {
	race.Skip(t, race.LongModel)
	for _, z := range []pairSize{
		{mishaps: 1, kinds: unseenRestore},
		{mishaps: 2, kinds: secondProcess, spared: 1 << nodeA},
	} {
		z.design = bothNeeded
		t.Run(z.String(), func(t *testing.T) { expectSafe(t, newPair(z, "")) })
		for d, script := range map[design]string{bothNeeded: "adds C", byLease: "appoints", byArbiter: "appoints", byEarlyThird: "adds C"} {
			z.design, z.script = d, script
			expect := expectWrong[pairWorld]
			if d == byLease && z.kinds == secondProcess {
				expect = expectSafe[pairWorld] // It has no third node to suffer one.
			}
			t.Run(z.String(), func(t *testing.T) { expect(t, newPair(z, "")) })
		}
	}
}
