package model

import (
	"flag"
	"fmt"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/race"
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

	entrantIsOneRun         rule = "only the run that control named enters by two peers"
	entrantPullsFromTwo     rule = "an entrant pulls from two peers"
	entrantTrustsProvenOnly rule = "an entrant's two peers are proven"
	oneLostPeer             rule = "a proof rests on at most one lost peer"
	oneUnstoredPeer         rule = "a proof rests on at most one peer that stores nothing"
	peersHoldEachOthersLogs rule = "a proof fetches nothing only if its peers hold each other's logs"

	receiptOnlyWhenProven    rule = "only a proven replica leaves a receipt"
	receiptFollowsEachSync   rule = "a receipt is renewed before each confirmation"
	receiptNeedsAPeer        rule = "an intact replica still pulls from one peer"
	receiptNeedsASoundPeer   rule = "an intact replica's one peer is proven or intact"
	receiptNeedsAStoringPeer rule = "an intact replica's one peer stores its incarnation"

	lackingAMarkIsLoss rule = "a replica that lacks one of its marks is lost"
	pullsShowMarks     rule = "a pull shows the peer the asker's marks"
	searchesCarryMarks rule = "a search carries the gateway's marks"
	barriersCarryMarks rule = "a barrier hands marks on"

	repairKeepsHistories  rule = "a repair keeps its peers' histories"
	proofKeepsHistories   rule = "a proof restores nothing from a peer that lacks its mark"
	copiesRestoreNothing  rule = "a proof restores nothing from a peer that copied the old disk"
	repairsAreNotMutual   rule = "two repairs do not excuse each other"
	oldDiskVoidsItsCopies rule = "an old disk that is found out voids the repairs made from it"
	proofsAreStored       rule = "a restart forgets no proof"
	peersTellProofs       rule = "a repair keeps its peers' proofs"

	givenUpKeepsFiles     rule = "a given-up node keeps its files"
	recoveryAdoptsEpoch   rule = "a given-up node stores the epoch before it lists"
	recoveryByEveryMember rule = "every member copies a given-up node's log"

	cursorsRewind            rule = "a cursor outside the chain is rewound"
	cursorsBehindData        rule = "a stored cursor is never ahead of the data"
	damageResetsCursors      rule = "damage resets the cursors"
	fetchFromSameIncarnation rule = "a fetch is from the incarnation that listed"
)

const (
	wholeMove = "drops C, commits, adds D"
	swap      = "swaps C for D"
)

func TestProtocolIsSafe(t *testing.T) {
	race.Skip(t, race.LongModel)
	sizes := []size{
		{nodes: 3, faults: 3},
		{nodes: 3, faults: 2, rollbacks: true},
		{nodes: 3, faults: 1, delays: true, ghosts: true},
		{nodes: 3, script: "drops C, commits", faults: 2},
		{nodes: 4, script: wholeMove, faults: 1},
		{nodes: 4, script: swap, faults: 1},
		{nodes: 3, faults: 3, full: 1 << 2},
		{nodes: 3, faults: 2, receipts: true},
		{nodes: 4, script: wholeMove, faults: 1, receipts: true},
		{nodes: 3, script: "drops C, restores", faults: 1, receipts: true},
		{nodes: 3, faults: 2, full: 1 << 2, noRoom: 1 << 2},
	}
	if *long {
		sizes = append(sizes,
			size{nodes: 4, script: swap + ", commits", faults: 1},
			size{nodes: 4, script: swap, faults: 2},
			size{nodes: 4, script: swap, faults: 3, afterwards: true},
			size{nodes: 4, script: swap, faults: 1, ghosts: true},
			size{nodes: 4, script: swap, faults: 1, delays: true},
			size{nodes: 4, script: swap, faults: 1, full: 1 << 1},
			size{nodes: 3, faults: 4, full: 1 << 2},
			size{nodes: 3, script: "drops C, commits", faults: 2, full: 1 << 2},
			size{nodes: 3, changes: 2, faults: 2, full: 1 << 2},
			size{nodes: 3, faults: 4, full: 1 << 2, noRoom: 1 << 2},
			size{nodes: 3, faults: 3, noRoom: 1<<3 - 1},
			size{nodes: 3, faults: 2, rollbacks: true, noRoom: 1 << 2},
			size{nodes: 3, changes: 2, faults: 2, noRoom: 1 << 2},
			size{nodes: 3, script: "drops C, commits, adds C", faults: 2, noRoom: 1<<3 - 1},
			size{nodes: 4, script: swap, faults: 1, noRoom: 1<<3 - 1},
			size{nodes: 3, faults: 3, receipts: true},
			size{nodes: 3, faults: 2, receipts: true, rollbacks: true},
			size{nodes: 3, faults: 2, receipts: true, ghosts: true},
			size{nodes: 3, faults: 3, receipts: true, full: 1 << 2},
			size{nodes: 3, script: "drops C, commits", faults: 2, receipts: true},
			size{nodes: 3, script: "drops C, restores", faults: 2, receipts: true},
			size{nodes: 4, script: swap, faults: 1, receipts: true},
			size{nodes: 3, faults: 4},
			size{nodes: 3, faults: 3, rollbacks: true},
			size{nodes: 3, faults: 3, delays: true},
			size{nodes: 3, faults: 2, delays: true, ghosts: true},
			size{nodes: 3, changes: 2, faults: 3},
			size{nodes: 3, script: "drops C, commits, adds C", faults: 3},
			size{nodes: 4, script: wholeMove, faults: 2},
			size{nodes: 4, changes: 3, faults: 2}, // with no swap
			size{nodes: 4, script: wholeMove, faults: 1, delays: true, ghosts: true},
		)
	}
	for _, z := range sizes {
		t.Run(fmt.Sprintf("%+v", z), func(t *testing.T) {
			expectSafe(t, newProtocol(z, ""))
		})
	}
	t.Run("late evidence", func(t *testing.T) { expectSafe(t, late{faults: 3}) })
	t.Run("given up", func(t *testing.T) { expectSafe(t, newGivenUp("")) })
	t.Run("cursors", func(t *testing.T) { expectSafe(t, cursors{faults: 3}) })
}

func TestEveryRuleIsNeeded(t *testing.T) {
	race.Skip(t, race.LongModel)
	still := size{nodes: 3, faults: 2}
	shrink := size{nodes: 3, script: "drops C, commits", faults: 1}
	rollbacks := size{nodes: 3, faults: 2, rollbacks: true}
	for without, z := range map[rule]size{
		entrantIsOneRun:          {nodes: 4, script: swap, faults: 1},
		entrantPullsFromTwo:      {nodes: 4, script: swap, faults: 1},
		entrantTrustsProvenOnly:  {nodes: 4, script: swap, faults: 1},
		oneLostPeer:              {nodes: 4, script: swap, faults: 3, afterwards: true},
		oneUnstoredPeer:          {nodes: 3, faults: 4, full: 1<<1 | 1<<2},
		peersHoldEachOthersLogs:  {nodes: 3, faults: 1, noRoom: 1 << 2},
		receiptOnlyWhenProven:    {nodes: 3, faults: 2, receipts: true},
		receiptFollowsEachSync:   {nodes: 3, faults: 1, receipts: true},
		receiptNeedsAPeer:        {nodes: 3, faults: 2, receipts: true},
		receiptNeedsASoundPeer:   {nodes: 3, faults: 3, receipts: true},
		receiptNeedsAStoringPeer: {nodes: 3, faults: 3, receipts: true, full: 1 << 2},
		lackingAMarkIsLoss:       rollbacks,
		pullsShowMarks:           rollbacks,
		searchesCarryMarks:       rollbacks,
		barriersCarryMarks:       rollbacks,
		startUnproven:            still,
		proofFromEveryPeer:       still,
		lostPeersDoNotCount:      still,
		incarnationAbovePeers:    still,
		peersStoreIncarnation:    still,
		pullsHandOnIncarnations:  still,
		confirmReadsLate:         still,
		gatewayDropsSuperseded:   still,
		peerDropsSuperseded:      {nodes: 3, faults: 1, ghosts: true},
		readerDropsSuperseded:    {nodes: 3, faults: 1, ghosts: true},
		quorumInOneEpoch:         {nodes: 4, script: wholeMove, faults: 1},
		barrierInOneEpoch:        {nodes: 4, script: wholeMove, faults: 1},
		lowerEpochRefused:        {nodes: 4, script: wholeMove, faults: 1},
		pullAdoptsEpoch:          shrink,
		proofRestartsWithEpoch:   shrink,
		proofIncludesLeaving:     shrink,
		syncFromProvenOnly:       shrink,
		commitAwaitsSync:         shrink,
		addedUnproven:            {nodes: 4, script: wholeMove, faults: 1},
		restartVoidsPulls:        {nodes: 3, script: "drops C, commits, adds C", faults: 3},
		learnerPullsFromAll:      {nodes: 4, script: wholeMove, faults: 2},
		proofHasTwoRounds:        {nodes: 3, script: "drops C, commits, adds C", faults: 3},
		pairNeedsBarrier:         {nodes: 3, script: "drops C, commits", faults: 1, ghosts: true},
		pairNeverShrinks:         {nodes: 3, script: "drops C, commits, drops B, commits, adds C", faults: 1},
	} {
		t.Run(string(without), func(t *testing.T) {
			if z.nodes+z.faults > 5 && !*long {
				t.Skip("needs -long")
			}
			expectWrong(t, newProtocol(z, without))
		})
	}
	for _, without := range []rule{
		repairKeepsHistories, proofKeepsHistories, copiesRestoreNothing, repairsAreNotMutual, oldDiskVoidsItsCopies, proofsAreStored, peersTellProofs,
	} {
		t.Run(string(without), func(t *testing.T) { expectWrong(t, late{faults: 3, without: without}) })
	}
	for _, without := range []rule{givenUpKeepsFiles, recoveryAdoptsEpoch, recoveryByEveryMember} {
		t.Run(string(without), func(t *testing.T) { expectWrong(t, newGivenUp(without)) })
	}
	for _, without := range []rule{cursorsRewind, cursorsBehindData, damageResetsCursors, fetchFromSameIncarnation} {
		t.Run(string(without), func(t *testing.T) { expectWrong(t, cursors{faults: 3, without: without}) })
	}
}

// A member of a pair confirms every batch that the pair saves. Only a second
// process under its name, or an operator who gives it up, can leave it behind.
func TestHalfAPairAloneIsWrongOnlyOnceReplaced(t *testing.T) {
	race.Skip(t, race.LongModel)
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
