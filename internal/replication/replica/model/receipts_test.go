package model

import (
	"fmt"
	"math/bits"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/race"
)

// agreement models how the tries of one request come to use one plan, whichever settings each of them has.
// A, B and C are the home of the request's receipt. Each revision of the settings makes a plan of its own.
// The model in fates_test.go covers what is in a plan.
type agreement struct {
	changes, tries uint8
	// overlap lets two tries run at once. diverts adds a stand-in shard. With trustsSurvey, a try
	// whose lines the survey rules out does not ask for a receipt.
	overlap, diverts, trustsSurvey bool
	// stale lets a try begin by any earlier revision. settles lets one replica speak for its peers, which takes many more states.
	stale, settles bool
	// leaves lets C be dropped and come back, or lose its disk.
	leaves bool
	// excusesHole allows a repeat once C has left with a receipt that its maker had not saved.
	excusesHole bool
	without     rule
}

const (
	receiptIsSavedFirst    rule = "lines wait until two replicas have the receipt"
	retryAsks              rule = "a try after a change asks for the receipt"
	oldRulesAreRefused     rule = "a replica that has closed refuses a stale gateway"
	noNeedsEveryMember     rule = "a no speaks for every member"
	settledNeedsAClosedLog rule = "a replica speaks only for a peer that had closed"
	yesNeedsTwoReplicas    rule = "a yes is the latest receipt of two replicas"
	laterReceiptReplaces   rule = "a later receipt replaces an earlier one"
	replayIsSavedAgain     rule = "a try saves the receipt that it has found"
	standInsAreAsked       rule = "a try asks the stand-ins that the survey names"
	surveyClosesStandIns   rule = "a survey waits for each stand-in to close"
	eachChangeIsSurveyed   rule = "a survey is void after the next change"
)

// receipt is the zero value if there is none. Its plan is the revision that made it.
type receipt struct{ at, plan uint8 }

func later(a, b receipt) receipt {
	if b.at > a.at {
		return b
	}
	return a
}

type tryStage uint8

const (
	idle tryStage = iota
	asking
	saving
)

type agreementTry struct {
	stage    tryStage
	revision uint8
	// receipt is the latest that it has heard of while it asks, and then the one that it saves.
	receipt
	// replied are the replicas that have answered, or confirmed. closed are those that had closed by then.
	replied, closed set
	settled         bool
}

// heldSurvey is what the shards held once they had closed to everything before a revision.
type heldSurvey struct {
	revision          uint8
	atHome, atStandIn bool
}

const leaver, standIn = 2, 3

type membership uint8

const (
	member membership = iota
	droppedOut
	returned
)

type agreementState struct {
	revision, clock, begun uint8
	leaver                 membership
	// These are by replica. The stand-in is a whole shard, which saves in one step.
	held   [4]receipt
	closed [4]uint8
	copied [3][3]uint8 // each peer's closed, as of the last pull
	survey heldSurvey
	tries  [2]agreementTry
	// plans are those by which lines have been written. saved are those whose receipts were saved by a try that made them.
	plans, saved set
	stranded     bool
}

func (s *agreementState) members() set {
	if s.leaver == droppedOut {
		return 0b011
	}
	return 0b111
}

// settled reports whether a replica has all that any member will take from before a revision.
func (s *agreementState) settled(r int, revision uint8) bool {
	for peer := range 3 {
		if peer != r && s.members().has(peer) && s.copied[r][peer] < revision {
			return false
		}
	}
	return s.closed[r] >= revision
}

func count(s set) int { return bits.OnesCount8(uint8(s)) }

func (m agreement) start() agreementState { return agreementState{} }

func (m agreement) wrong(s agreementState) string {
	if excused := m.excusesHole && s.stranded; count(s.plans) > 1 && !excused {
		return "the lines are stored twice"
	}
	return ""
}

func (m agreement) steps(s agreementState, visit func(agreementState, step)) {
	if m.excusesHole && s.stranded { // Nothing that follows can be wrong.
		return
	}
	if next := s; s.revision < m.changes {
		next.revision++
		visit(next, step{format: "the settings change to revision %n", b: int(next.revision)})
	}
	m.replicaSteps(s, visit)
	m.leaverSteps(s, visit)
	m.surveySteps(s, visit)
	for i, try := range s.tries {
		switch try.stage {
		case idle:
			m.begin(s, i, visit)
			continue
		case asking:
			m.ask(s, i, visit)
		case saving:
			m.save(s, i, visit)
		}
		next := s
		next.tries[i] = agreementTry{}
		visit(next, step{format: "sender %n gives up", b: i})
	}
}

func (m agreement) replicaSteps(s agreementState, visit func(agreementState, step)) {
	for r := range s.closed {
		if next := s; s.members().has(r) || r == standIn && m.diverts {
			next.closed[r] = s.revision
			visit(next, step{format: "%a closes", a: r})
		}
	}
	for r := range 3 {
		for peer := range 3 {
			if r == peer || !s.members().has(r) || !s.members().has(peer) {
				continue
			}
			next := s
			next.held[r] = later(s.held[r], s.held[peer])
			if m.without == settledNeedsAClosedLog {
				next.copied[r][peer] = s.revision
			} else if m.settles {
				next.copied[r][peer] = s.closed[peer]
			}
			visit(next, step{"%a pulls from %b", r, peer})
		}
	}
}

func (m agreement) leaverSteps(s agreementState, visit func(agreementState, step)) {
	if !m.leaves || s.leaver == returned {
		return
	}
	s.stranded = s.stranded || s.held[leaver].at > 0 && !s.saved.has(int(s.held[leaver].plan))
	s.copied[leaver], s.copied[0][leaver], s.copied[1][leaver] = [3]uint8{}, 0, 0
	next := s
	next.leaver, next.closed[leaver], next.held[leaver] = returned, s.revision, later(s.held[0], s.held[1]) // It proves itself from its peers.
	if s.leaver == droppedOut {
		next.held[leaver] = later(next.held[leaver], s.held[leaver])
		visit(next, step{format: "C returns"})
		return
	}
	for i := range next.tries { // Its earlier confirmations are superseded.
		if next.tries[i].stage == saving {
			next.tries[i].replied &^= 1 << leaver
		}
	}
	visit(next, step{format: "C loses its disk"})
	s.leaver = droppedOut
	visit(s, step{format: "C is dropped"})
}

// surveySteps takes the survey from the stand-in, and from all the members, or two of which one is settled.
func (m agreement) surveySteps(s agreementState, visit func(agreementState, step)) {
	if !m.diverts && !m.trustsSurvey || s.survey.revision == s.revision {
		return
	}
	if m.diverts && s.closed[standIn] < s.revision && m.without != surveyClosesStandIns {
		return
	}
	everyone := heldSurvey{revision: s.revision, atStandIn: s.held[standIn].at > 0}
	for r := range 3 {
		if s.members().has(r) {
			everyone.revision, everyone.atHome = min(everyone.revision, s.closed[r]), everyone.atHome || s.held[r].at > 0
		}
	}
	if next := s; everyone.revision == s.revision {
		next.survey = everyone
		visit(next, step{format: "the survey hears from every member"})
	}
	for r := range 3 {
		for other := range 3 {
			if r != other && s.members().has(r) && s.members().has(other) && s.settled(r, s.revision) {
				next := s
				next.survey = heldSurvey{s.revision, s.held[r].at+s.held[other].at > 0, s.held[standIn].at > 0}
				visit(next, step{"the survey hears from %a and %b", r, other})
			}
		}
	}
}

// surveyed reports whether the survey speaks of everything from before a revision.
func (m agreement) surveyed(s agreementState, revision uint8) bool {
	return s.survey.revision >= revision || m.without == eachChangeIsSurveyed && s.survey.revision > 0
}

func (m agreement) begin(s agreementState, i int, visit func(agreementState, step)) {
	if s.begun == m.tries || i > 0 && (!m.overlap || s.tries[0].stage == idle) {
		return
	}
	s.begun++
	for revision := range s.revision + 1 {
		if revision < s.revision && !m.stale {
			continue
		}
		s.tries[i] = agreementTry{stage: asking, revision: revision}
		what := step{format: fmt.Sprintf("sender %d begins a try, by revision %%n", i), b: int(revision)}
		if revision == 0 || m.without == retryAsks {
			visit(m.decide(s, i, revision), what)
			continue
		}
		visit(s, what)
		if m.trustsSurvey && m.surveyed(s, revision) && !s.survey.atHome && !s.survey.atStandIn {
			what.format += ", and the survey rules out an earlier one"
			visit(m.decide(s, i, revision), what)
		}
	}
}

func (m agreement) decide(s agreementState, i int, plan uint8) agreementState {
	s.clock++
	s.tries[i] = agreementTry{stage: saving, revision: s.tries[i].revision, receipt: receipt{s.clock, plan}}
	if m.without == receiptIsSavedFirst {
		s.plans |= 1 << plan
	}
	return s
}

func (m agreement) replay(s agreementState, i int, plan uint8) agreementState {
	if m.without == replayIsSavedAgain {
		s.plans, s.tries[i] = s.plans|1<<plan, agreementTry{}
		return s
	}
	return m.decide(s, i, plan)
}

// ask lets a try hear one answer. The first shard to say yes is believed.
func (m agreement) ask(s agreementState, i int, visit func(agreementState, step)) {
	revision := s.tries[i].revision
	awaitsStandIn := m.diverts && m.without != standInsAreAsked && (!m.surveyed(s, revision) || s.survey.atStandIn)
	if found := s.held[standIn]; awaitsStandIn && found.at > 0 {
		visit(m.replay(s, i, found.plan), step{format: "sender %n finds the receipt at the stand-in", b: i})
	}
	for r := range 3 {
		if !s.members().has(r) {
			continue
		}
		next := s
		try := &next.tries[i]
		try.receipt, try.replied = later(try.receipt, s.held[r]), try.replied|1<<r
		if s.closed[r] >= revision {
			try.closed |= 1 << r
		}
		try.settled = try.settled || s.settled(r, revision)
		speaksForAll := try.settled || try.closed&s.members() == s.members() || m.without == noNeedsEveryMember && count(try.closed) >= 2
		switch {
		case try.at > 0 && (count(try.replied) >= 2 || m.without == yesNeedsTwoReplicas):
			next = m.replay(next, i, try.plan)
		case try.at == 0 && count(try.replied&s.members()) >= 2 && speaksForAll && !awaitsStandIn:
			next = m.decide(next, i, revision)
		}
		visit(next, step{"sender %n hears from %a", r, i})
	}
}

// save lets a receipt reach one replica. A dropped node may still take it, but its confirmation no longer counts.
func (m agreement) save(s agreementState, i int, visit func(agreementState, step)) {
	for r := range s.held {
		next := s
		try := &next.tries[i]
		if r == standIn && !m.diverts || s.closed[r] > try.revision && m.without != oldRulesAreRefused {
			continue
		}
		if s.held[r].at == 0 || m.without != laterReceiptReplaces {
			next.held[r] = later(s.held[r], try.receipt)
		}
		try.replied |= 1 << r & s.members()
		what := fmt.Sprintf("sender %d saves plan %d at %%a", i, try.plan)
		if r == standIn || count(try.replied) >= 2 {
			next.plans |= 1 << try.plan
			if try.revision == try.plan {
				next.saved |= 1 << try.plan
			}
			what += ", and writes its lines"
		}
		visit(next, step{format: what, a: r})
	}
}

func TestTriesAgreeOnOnePlan(t *testing.T) {
	race.Skip(t, race.LongModel)
	sizes := []agreement{
		{changes: 1, tries: 3, leaves: true, settles: true},
		{changes: 1, tries: 3, stale: true, settles: true},
		{changes: 1, tries: 2, stale: true, overlap: true, diverts: true, trustsSurvey: true},
		{changes: 2, tries: 3, stale: true},
	}
	if *long {
		sizes = append(sizes,
			agreement{changes: 1, tries: 4, leaves: true, settles: true},
			agreement{changes: 2, tries: 3, leaves: true},
			agreement{changes: 1, tries: 3, stale: true, overlap: true, diverts: true, trustsSurvey: true, settles: true},
			agreement{changes: 2, tries: 3, stale: true, overlap: true, diverts: true, trustsSurvey: true},
			agreement{changes: 2, tries: 3, stale: true, settles: true},
		)
	}
	for _, m := range sizes {
		t.Run(fmt.Sprintf("%+v", m), func(t *testing.T) { expectSafe(t, m) })
	}
}

// The one hole needs a node that leaves with a receipt which its first try has failed to save. One try then hears of that receipt, and
// another does not. The later receipt usually settles that, but each of these sizes has one way in which it does not.
func TestLinesRepeatOnlyIfANodeLeavesWithAnUnsavedReceipt(t *testing.T) {
	race.Skip(t, race.LongModel)
	sizes := []agreement{
		{changes: 1, tries: 3, leaves: true, overlap: true},
		{changes: 1, tries: 3, leaves: true, stale: true},
		{changes: 1, tries: 3, leaves: true, diverts: true},
		{changes: 1, tries: 3, leaves: true, trustsSurvey: true},
	}
	if *long {
		sizes = append(sizes,
			agreement{changes: 1, tries: 3, leaves: true, stale: true, overlap: true, settles: true},
			agreement{changes: 1, tries: 3, leaves: true, stale: true, overlap: true, diverts: true, trustsSurvey: true},
		)
	}
	for _, m := range sizes {
		t.Run(fmt.Sprintf("%+v", m), func(t *testing.T) {
			expectWrong(t, m)
			m.excusesHole = true
			expectSafe(t, m)
		})
	}
}

func TestEveryRuleOfAgreementIsNeeded(t *testing.T) {
	race.Skip(t, race.LongModel)
	for without, m := range map[rule]agreement{
		receiptIsSavedFirst:    {changes: 1, tries: 2},
		retryAsks:              {changes: 1, tries: 2},
		oldRulesAreRefused:     {changes: 1, tries: 2, stale: true},
		noNeedsEveryMember:     {changes: 1, tries: 3, overlap: true},
		settledNeedsAClosedLog: {changes: 1, tries: 2, stale: true, settles: true},
		yesNeedsTwoReplicas:    {changes: 1, tries: 3, leaves: true},
		laterReceiptReplaces:   {changes: 1, tries: 4, leaves: true},
		replayIsSavedAgain:     {changes: 1, tries: 3, leaves: true},
		standInsAreAsked:       {changes: 1, tries: 2, diverts: true},
		surveyClosesStandIns:   {changes: 1, tries: 2, stale: true, diverts: true},
		eachChangeIsSurveyed:   {changes: 2, tries: 2, trustsSurvey: true},
	} {
		m.without = without
		t.Run(string(without), func(t *testing.T) { expectWrong(t, m) })
	}
}
