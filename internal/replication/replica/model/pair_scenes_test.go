package model

import (
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/race"
)

// settle takes every step of upkeep that those who are present can take.
func (m *pairModel) settle(w pairWorld) pairWorld {
	for moved := true; moved; {
		moved = false
		m.upkeep(w, func(next pairWorld, _ string, _, _ int) {
			if !moved && next != w {
				w, moved = next, true
			}
		})
	}
	return w
}

// outcome is what clients get from the shard. Writes that it cannot save are diverted to other shards.
type outcome string

const (
	bothWork  outcome = "complete, and writes stay"
	readsWork outcome = "complete, and writes are diverted"
	noneWorks outcome = "partial, and writes are diverted"
)

func (m *pairModel) outcome(w pairWorld) outcome {
	complete, writable := false, false
	w.saved = false
	for a := range w.processes {
		complete = complete || m.answers(&w, a, func(*pairProcess) bool { return false }) != ""
		if m.present(&w, a) {
			m.confirm(w, a, func(next pairWorld, _ string, _, _ int) { writable = writable || next.saved })
		}
	}
	switch {
	case complete && writable:
		return bothWork
	case complete:
		return readsWork
	case writable:
		return "partial, and writes stay"
	}
	return noneWorks
}

// play runs a scene, in which all that can happen does so between the events. Copying a shard's history takes longer than any scene.
// The helper is the node that a design adds: the arbiter, or the early third.
func play(d design, script, events string) outcome {
	m := newPair(pairSize{design: d, script: script}, "")
	m.slowCopy = true
	w := m.start()
	nodes := map[string]int{"A": nodeA, "B": nodeB, "C": nodeC, "helper": nodeW}
	if d == byEarlyThird {
		nodes["helper"] = nodeC
	}
	for event := range strings.SplitSeq(events, "; ") {
		who, what, _ := strings.Cut(event, " ")
		n := nodes[who]
		p := &w.processes[n]
		switch {
		case event == "time passes":
			w = m.settle(w)
		case event == "control stops":
			m.controlDown = true
		case who == "control":
			m.script += ", " + what
			m.epochs = pairEpochs(m.script)
		case what == "goes":
			m.away |= 1 << n
		case what == "returns":
			m.away &^= 1 << n
		case what == "restarts":
			*p = m.restarted(*p)
		case what == "reboots":
			*p = m.rebooted(*p)
		case what == "is emptied":
			*p = m.emptied(*p)
		default:
			panic("no such event: " + event)
		}
	}
	return m.outcome(m.settle(w))
}

// A node that goes may be paused, cut off or dead, and for any length of time.
func TestScenesOfAPair(t *testing.T) {
	designs := []design{bothNeeded, byLease, byArbiter, byEarlyThird}
	firstChanges := []string{"", "appoints", "appoints", "adds C"}
	for events, want := range map[string][4]outcome{
		"time passes":                                                {bothWork, bothWork, bothWork, bothWork},
		"A goes":                                                     {noneWorks, noneWorks, noneWorks, noneWorks},
		"control stops; time passes; A goes":                         {noneWorks, noneWorks, noneWorks, noneWorks},
		"helper goes; time passes; A goes":                           {noneWorks, readsWork, noneWorks, noneWorks},
		"time passes; A goes":                                        {noneWorks, readsWork, readsWork, bothWork},
		"time passes; control stops; A goes":                         {noneWorks, readsWork, readsWork, bothWork},
		"time passes; control stops; A goes; B restarts":             {noneWorks, readsWork, readsWork, bothWork},
		"time passes; A goes; B reboots":                             {noneWorks, noneWorks, noneWorks, noneWorks},
		"time passes; A goes; B is emptied":                          {noneWorks, noneWorks, noneWorks, noneWorks},
		"time passes; A goes; helper restarts":                       {noneWorks, readsWork, noneWorks, bothWork},
		"time passes; B is emptied; time passes; A goes":             {noneWorks, readsWork, readsWork, bothWork},
		"time passes; control stops; B restarts":                     {bothWork, bothWork, bothWork, bothWork},
		"time passes; control stops; B reboots":                      {bothWork, readsWork, bothWork, bothWork},
		"time passes; control stops; B reboots; time passes; A goes": {noneWorks, noneWorks, readsWork, bothWork},
		"time passes; control stops; helper goes":                    {bothWork, bothWork, bothWork, bothWork},
		"time passes; control stops; helper goes; B restarts":        {bothWork, bothWork, readsWork, bothWork},
		"time passes; control stops; helper goes; B reboots":         {bothWork, readsWork, readsWork, noneWorks},
		"time passes; helper reboots; time passes; A goes":           {noneWorks, readsWork, readsWork, bothWork},
	} {
		for i, d := range designs {
			if got := play(d, firstChanges[i], events); got != want[i] {
				t.Errorf("%s, when %s: %s; want %s", d, events, got, want[i])
			}
		}
	}
}

// C is in the zone that is lost, and control has put off the commit.
func TestScenesOfAnArbitersTerm(t *testing.T) {
	const shrunk = "C goes; time passes; "
	for events, want := range map[string]outcome{
		"A goes":                                                             readsWork,
		"A goes; control deletes":                                            readsWork,
		"A goes; time passes; A returns":                                     bothWork,
		"control commits; time passes; A goes":                               readsWork,
		"A goes; C returns; control restores":                                readsWork,
		"A goes; C returns; control restores; control releases":              bothWork,
		"C returns; control restores; control releases; time passes; A goes": bothWork,
		"control commits; time passes; helper goes; B reboots; control dismisses; control releases": bothWork,
	} {
		if got := play(byArbiter, "drops C and appoints", shrunk+events); got != want {
			t.Errorf("when %s: %s; want %s", events, got, want)
		}
	}
}

// pairRecovery is the pair model with another promise: from any state, the shard works again once the faults end.
type pairRecovery struct {
	*pairModel
	goneForGood set
}

func (m pairRecovery) wrong(w pairWorld) string {
	healed := *m.pairModel
	healed.away = m.goneForGood
	if got := healed.outcome(healed.settle(w)); got != bothWork {
		return "after the faults, answers are " + string(got)
	}
	return ""
}

func TestAnArbiterNeverStrandsAShard(t *testing.T) {
	race.Skip(t, race.LongModel)
	for _, script := range []string{"appoints", oneTerm, termThenAdd, shrinkUndone} {
		m := pairRecovery{pairModel: newPair(pairSize{design: byArbiter, script: script, mishaps: 1, kinds: emptyDisk | oldDisk}, "")}
		if *long || script == "appoints" {
			m.restarts = 1
		}
		if strings.HasSuffix(script, "releases") {
			m.goneForGood = 1 << nodeW
		}
		t.Run(m.String(), func(t *testing.T) { expectSafe(t, m) })
	}
}
