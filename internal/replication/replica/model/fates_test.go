package model

import (
	"fmt"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/race"
)

// fates models what becomes of a keyed request's two lines, as an operator changes rules, moves an alias, removes
// a dataset and deletes a line. Saving a receipt is one step here, since receipts_test.go covers that.
// A try can stop after any step, another can run beside it, and either can have the settings from before the last change.
type fates struct {
	changes, tries uint8
	// forgets lets one try miss a receipt, as in the hole that receipts_test.go leaves. Lines may then repeat.
	forgets, allowsRepeats bool
	without                rule
}

const (
	nameIgnoresSettings  rule = "no setting affects a receipt's name"
	receiptHasTheDataset rule = "a receipt has the dataset that the alias led to"
	receiptHasTheFates   rule = "a receipt has each line's fate"
	deleteSparesReceipts rule = "a delete leaves receipts alone"
	removalSparesReceipt rule = "a receipt outlives its lines' dataset"
	removedMeansDropped  rule = "a line of a removed dataset is not made up"
	droppedAreMadeUp     rule = "the lines that earlier rules dropped meet the present ones"
	remainderHasAReceipt rule = "the lines that are made up have a receipt of their own"
	idsCoverTheFates     rule = "a batch's ID covers every line's fate"
)

// A fate is a dataset, or one of these. The alias leads to a dataset, and a rule may route a line to one.
type fate uint8

const (
	firstDataset fate = iota
	secondDataset
	drop
	unruled // the line stays in its sender's dataset
)

type policy struct {
	alias   fate
	rules   [2]fate // by line
	removed bool    // the second dataset
}

// plan is a receipt's content. Its digest covers the alias's dataset.
type plan struct {
	exists  bool
	dataset fate
	fates   [2]fate
	// revision is that of the policy that made it.
	revision uint8
}

// batchName is all that goes into a batch's ID.
type batchName struct {
	chunk   set // the lines of the request, or of a remainder
	digest  fate
	fates   [2]fate
	dataset fate
}

type fatesTry struct {
	// chunk has the lines at hand. It is empty if no try runs.
	chunk    set
	revision uint8
	// plan exists once the receipt is saved. written are the datasets whose batches have been.
	plan    plan
	written set
}

// storedLine has a line's first two copies, and how many there are.
type storedLine struct {
	names  [2]batchName
	copies uint8
	// deleted means that a delete has taken its first copy.
	deleted bool
}

type fatesState struct {
	// policies are the one before the last change, and the latest.
	policies        [2]policy
	revision, begun uint8
	// receipts are by chunk, and then by alias if the name depends on that.
	receipts [4][2]plan
	tries    [2]fatesTry
	lines    [2]storedLine
	// owed are the lines that were acknowledged and not reported as dropped by a rule. gone are those that a saved plan sent to the removed dataset.
	owed, gone      set
	forgot, deleted bool
}

const bothLines set = 0b11

func (m fates) start() fatesState {
	first := policy{alias: secondDataset, rules: [2]fate{unruled, unruled}}
	return fatesState{policies: [2]policy{first, first}}
}

func (m fates) wrong(s fatesState) string {
	for i, l := range s.lines {
		switch {
		case s.owed.has(i) && l.copies == 0 && !s.gone.has(i):
			return fmt.Sprint("line ", i, " was acknowledged, and never stored")
		case l.copies < 2 || m.allowsRepeats:
		case l.deleted:
			return fmt.Sprint("line ", i, " is back from its delete")
		case s.policies[1].removed && l.names[0].dataset == secondDataset:
			return fmt.Sprint("line ", i, " is back from its removed dataset")
		default:
			return fmt.Sprint("line ", i, " is stored twice")
		}
	}
	return ""
}

func (m fates) steps(s fatesState, visit func(fatesState, step)) {
	m.operatorSteps(s, visit)
	for i, try := range s.tries {
		next := s
		switch {
		case try.chunk != 0 && !try.plan.exists:
			m.choose(s, i, visit)
		case try.chunk != 0:
			m.write(s, i, visit)
		case s.begun < m.tries && (i == 0 || s.tries[0].chunk != 0):
			next.begun++
			for _, revision := range []uint8{s.revision, max(s.revision, 1) - 1} {
				next.tries[i] = fatesTry{chunk: bothLines, revision: revision}
				visit(next, step{format: fmt.Sprintf("sender %d begins a try, by revision %%n", i), b: int(revision)})
			}
			continue
		}
		next.tries[i] = fatesTry{}
		visit(next, step{format: "sender %n gives up", b: i})
	}
}

func (m fates) operatorSteps(s fatesState, visit func(fatesState, step)) {
	if next := s; !s.deleted && s.lines[0].copies > 0 {
		next.deleted, next.lines[0].deleted = true, true
		if m.without == deleteSparesReceipts {
			clear(next.receipts[:])
		}
		visit(next, step{format: "line 0 is deleted"})
	}
	if s.revision == m.changes {
		return
	}
	latest := s.policies[1]
	change := func(p policy, what string) {
		next := s
		next.policies, next.revision = [2]policy{latest, p}, s.revision+1
		for i, try := range s.tries { // Its lease has run out, and the nodes refuse it.
			if try.revision < s.revision {
				next.tries[i] = fatesTry{}
			}
		}
		if p.removed && m.without == removalSparesReceipt {
			clear(next.receipts[:])
		}
		if p != latest {
			visit(next, step{format: what})
		}
	}
	for _, to := range []fate{firstDataset, secondDataset, drop, unruled} {
		if to == secondDataset && latest.removed {
			continue
		}
		if p := latest; to < drop {
			p.alias = to
			change(p, fmt.Sprint("the alias moves to dataset ", to))
		}
		for i := range latest.rules {
			p := latest
			p.rules[i] = to
			change(p, fmt.Sprint("the rule for line ", i, " becomes: ", [...]string{"to dataset 0", "to dataset 1", "drop", "none"}[to]))
		}
	}
	if latest.rules[0] != secondDataset && latest.rules[1] != secondDataset {
		change(policy{alias: firstDataset, rules: latest.rules, removed: true}, "dataset 1 is removed")
	}
}

func (s *fatesState) policyOf(try fatesTry) policy { return s.policies[1+try.revision-s.revision] }

func (p policy) plan(chunk set, revision uint8) plan {
	made := plan{exists: true, dataset: p.alias, revision: revision}
	for i, rule := range p.rules {
		switch {
		case !chunk.has(i):
			made.fates[i] = unruled
		case rule == unruled:
			made.fates[i] = p.alias
		default:
			made.fates[i] = rule
		}
	}
	return made
}

// choose finds the chunk's receipt, or saves a new one. A plan that drops every line needs none.
func (m fates) choose(s fatesState, i int, visit func(fatesState, step)) {
	try := s.tries[i]
	present, name := s.policyOf(try), firstDataset
	if m.without == nameIgnoresSettings {
		name = present.alias
	}
	fresh, found := present.plan(try.chunk, try.revision), s.receipts[try.chunk][name]
	if found.exists && m.without == receiptHasTheDataset {
		found.dataset = fresh.dataset
	} else if found.exists && m.without == receiptHasTheFates {
		found.fates = fresh.fates
	}
	if next := s; found.exists && found.revision <= try.revision { // The nodes that took a later one refuse this gateway.
		next.tries[i].plan = found
		visit(next, step{format: "sender %n finds a receipt", b: i})
	}
	if found.exists && (!m.forgets || s.forgot) {
		return
	}
	s.forgot, s.tries[i].plan = s.forgot || found.exists, fresh
	if keeps := fresh.fates[0] < drop || fresh.fates[1] < drop; keeps && (try.chunk == bothLines || m.without != remainderHasAReceipt) {
		s.receipts[try.chunk][name] = fresh
	}
	visit(s, step{format: fmt.Sprintf("sender %d makes the plan %v", i, fresh.fates)})
}

// write stores one more of a plan's batches. After the last, the try goes on to the remainder, or is acknowledged.
func (m fates) write(s fatesState, i int, visit func(fatesState, step)) {
	try := &s.tries[i]
	present := s.policyOf(*try)
	var left set
	for l, f := range try.plan.fates {
		isGone := f == secondDataset && present.removed
		switch {
		case f == drop || isGone && m.without == removedMeansDropped:
			left |= 1 << l
		case isGone:
			s.gone |= 1 << l
		case f < drop && !try.written.has(int(f)):
			try.written |= 1 << f
			m.store(&s, *try, f)
			visit(s, step{format: fmt.Sprintf("sender %d writes the batch of dataset %d", i, f)})
			return
		}
	}
	if left != 0 && try.plan.revision != try.revision && m.without != droppedAreMadeUp {
		*try = fatesTry{chunk: left, revision: try.revision}
		visit(s, step{format: "sender %n goes on to the dropped lines", b: i})
		return
	}
	for l, rule := range present.rules {
		if rule != drop {
			s.owed |= 1 << l
		}
	}
	*try = fatesTry{}
	visit(s, step{format: "sender %n is acknowledged", b: i})
}

// store gives each of a batch's lines a copy, unless some batch already has its ID.
func (m fates) store(s *fatesState, try fatesTry, dataset fate) {
	name := batchName{try.chunk, try.plan.dataset, try.plan.fates, dataset}
	if m.without == idsCoverTheFates {
		name.fates = [2]fate{}
	}
	if s.lines[0].names[0] == name || s.lines[0].names[1] == name || s.lines[1].names[0] == name || s.lines[1].names[1] == name {
		return
	}
	for l, f := range try.plan.fates {
		if line := &s.lines[l]; f == dataset && line.copies < 2 {
			line.names[line.copies] = name
			line.copies++
		}
	}
}

func TestARetryStoresEachLineOnce(t *testing.T) {
	race.Skip(t, race.LongModel)
	expectSafe(t, fates{changes: 3, tries: 3})
	if *long {
		expectSafe(t, fates{changes: 4, tries: 4})
	}
}

func TestAMissedReceiptRepeatsLinesAndLosesNone(t *testing.T) {
	race.Skip(t, race.LongModel)
	expectWrong(t, fates{changes: 1, tries: 2, forgets: true})
	expectSafe(t, fates{changes: 2, tries: 3, forgets: true, allowsRepeats: true})
	expectWrong(t, fates{changes: 2, tries: 2, forgets: true, allowsRepeats: true, without: idsCoverTheFates})
	if *long {
		expectSafe(t, fates{changes: 3, tries: 4, forgets: true, allowsRepeats: true})
	}
}

func TestEveryRuleOfFatesIsNeeded(t *testing.T) {
	race.Skip(t, race.LongModel)
	for _, without := range []rule{
		nameIgnoresSettings, receiptHasTheDataset, receiptHasTheFates, deleteSparesReceipts, removalSparesReceipt,
		removedMeansDropped, droppedAreMadeUp, remainderHasAReceipt,
	} {
		t.Run(string(without), func(t *testing.T) { expectWrong(t, fates{changes: 3, tries: 3, without: without}) })
	}
}
