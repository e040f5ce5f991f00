package model

import (
	"flag"
	"fmt"
	"testing"
)

var long = flag.Bool("long", false, "also explore the sizes that take minutes")

// rule is one safety rule of the protocol.
type rule string

const (
	startUnproven           rule = "every start is unproven"
	proofHasTwoRounds       rule = "a proof has two rounds"
	proofFromEveryPeer      rule = "a proof pulls from every peer"
	lostPeersDoNotCount     rule = "two lost replicas do not prove each other"
	incarnationAbovePeers   rule = "an incarnation is above what peers know"
	peersStoreIncarnation   rule = "peers store the asker's incarnation"
	pullsHandOnIncarnations rule = "pulls hand incarnations on"
	confirmReadsLate        rule = "a confirmation reads incarnations last"
	gatewayDropsSuperseded  rule = "the gateway drops superseded confirmations"
	peerDropsSuperseded     rule = "a peer refuses a superseded reader"
	readerDropsSuperseded   rule = "a reader drops a superseded peer"
	quorumInOneEpoch        rule = "a quorum is in one epoch"
	barrierInOneEpoch       rule = "a barrier is in one epoch"
	lowerEpochRefused       rule = "a pull from a lower epoch is refused"
	pullAdoptsEpoch         rule = "serving a pull adopts its epoch"
	proofRestartsWithEpoch  rule = "a proof starts over in a new epoch"
	proofIncludesLeaving    rule = "a proof includes the leaving member"
	syncFromProvenOnly      rule = "only pulls from proven members sync"
	commitAwaitsSync        rule = "a shrink commits only when synced"
	addedUnproven           rule = "an added member starts unproven"
	restartVoidsPulls       rule = "a proof starts over when any peer restarts"
	learnerPullsFromAll     rule = "a learner is lost until it has pulled from every member"
	pairNeverShrinks        rule = "a pair does not shrink by itself"
	pairNeedsBarrier        rule = "half of a pair does not answer alone"

	cursorsRewind            rule = "a cursor outside the chain is rewound"
	cursorsBehindData        rule = "a stored cursor is never ahead of the data"
	damageResetsCursors      rule = "damage resets the cursors"
	fetchFromSameIncarnation rule = "a fetch is from the incarnation that listed"
)

const wholeMove = "drops C, commits, adds D"

func TestProtocolIsSafe(t *testing.T) {
	sizes := []size{
		{nodes: 3, faults: 3},
		{nodes: 3, faults: 1, delays: true, ghosts: true},
		{nodes: 3, script: "drops C, commits", faults: 2},
		{nodes: 4, script: wholeMove, faults: 1},
	}
	if *long {
		sizes = append(sizes,
			size{nodes: 3, faults: 4},
			size{nodes: 3, faults: 3, delays: true},
			size{nodes: 3, faults: 2, delays: true, ghosts: true},
			size{nodes: 3, changes: 2, faults: 3},
			size{nodes: 3, script: "drops C, commits, adds C", faults: 3},
			size{nodes: 4, script: wholeMove, faults: 2},
			size{nodes: 4, changes: 3, faults: 2},
			size{nodes: 4, script: wholeMove, faults: 1, delays: true, ghosts: true},
		)
	}
	for _, z := range sizes {
		t.Run(fmt.Sprintf("%+v", z), func(t *testing.T) {
			expectSafe(t, newProtocol(z, ""))
		})
	}
	t.Run("cursors", func(t *testing.T) { expectSafe(t, cursors{faults: 3}) })
}

func TestEveryRuleIsNeeded(t *testing.T) {
	still := size{nodes: 3, faults: 2}
	shrink := size{nodes: 3, script: "drops C, commits", faults: 1}
	for without, z := range map[rule]size{
		startUnproven:           still,
		proofFromEveryPeer:      still,
		lostPeersDoNotCount:     still,
		incarnationAbovePeers:   still,
		peersStoreIncarnation:   still,
		pullsHandOnIncarnations: still,
		confirmReadsLate:        still,
		gatewayDropsSuperseded:  still,
		peerDropsSuperseded:     {nodes: 3, faults: 1, ghosts: true},
		readerDropsSuperseded:   {nodes: 3, faults: 1, ghosts: true},
		quorumInOneEpoch:        {nodes: 4, script: wholeMove, faults: 1},
		barrierInOneEpoch:       {nodes: 4, script: wholeMove, faults: 1},
		lowerEpochRefused:       {nodes: 4, script: wholeMove, faults: 1},
		pullAdoptsEpoch:         shrink,
		proofRestartsWithEpoch:  shrink,
		proofIncludesLeaving:    shrink,
		syncFromProvenOnly:      shrink,
		commitAwaitsSync:        shrink,
		addedUnproven:           {nodes: 4, script: wholeMove, faults: 1},
		restartVoidsPulls:       {nodes: 3, script: "drops C, commits, adds C", faults: 3},
		learnerPullsFromAll:     {nodes: 4, script: wholeMove, faults: 2},
		proofHasTwoRounds:       {nodes: 3, script: "drops C, commits, adds C", faults: 3},
		pairNeedsBarrier:        {nodes: 3, script: "drops C, commits", faults: 1, ghosts: true},
		pairNeverShrinks:        {nodes: 3, script: "drops C, commits, drops B, commits, adds C", faults: 1},
	} {
		t.Run(string(without), func(t *testing.T) {
			if z.nodes+z.faults > 5 && !*long {
				t.Skip("needs -long")
			}
			expectWrong(t, newProtocol(z, without))
		})
	}
	for _, without := range []rule{cursorsRewind, cursorsBehindData, damageResetsCursors, fetchFromSameIncarnation} {
		t.Run(string(without), func(t *testing.T) { expectWrong(t, cursors{faults: 3, without: without}) })
	}
}

// A member of a pair confirms every batch that the pair saves. Only a second
// process under its name, or an operator who gives it up, can leave it behind.
func TestHalfAPairAloneIsWrongOnlyOnceReplaced(t *testing.T) {
	expectSafe(t, newProtocol(size{nodes: 4, script: wholeMove, faults: 1}, pairNeedsBarrier))
}

func expectSafe[S comparable](t *testing.T, m system[S]) {
	states, trace := explore(m)
	if trace != "" {
		t.Fatalf("a wrong answer:\n%s", trace)
	}
	t.Logf("%d states", states)
}

func expectWrong[S comparable](t *testing.T, m system[S]) {
	states, trace := explore(m)
	if trace == "" {
		t.Fatalf("no wrong answer in %d states: the model does not need this rule", states)
	}
	t.Logf("after %d states:\n%s", states, trace)
}
