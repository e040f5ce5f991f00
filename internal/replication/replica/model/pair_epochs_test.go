package model

import "strings"

const pairAB set = 1<<nodeA | 1<<nodeB

// pairEpoch is one configuration of the shard.
//
// A term is the time in which the members of a pair may answer alone. It ends in two steps. The dismissal tells them
// to stop, and comes with any change of the members. The release follows once none can still do so.
type pairEpoch struct {
	members, leaving set
	// term is the epoch that began the present term, or 0 if there is none. pair is whom it concerns.
	term      uint8
	pair      set
	dismissed bool
	change    string // the one that made this epoch
}

func pairEpochs(script string) []pairEpoch {
	e := pairEpoch{members: pairAB}
	if strings.HasPrefix(script, "drops C") {
		e.members |= 1 << nodeC
	}
	epochs := []pairEpoch{e}
	if script == "" {
		return epochs
	}
	for change := range strings.SplitSeq(script, ", ") {
		for part := range strings.SplitSeq(change, " and ") {
			e.apply(part, uint8(len(epochs)))
		}
		e.change, e.dismissed = change, e.term != 0 && (e.dismissed || e.members != e.pair)
		epochs = append(epochs, e)
	}
	return epochs
}

func (e *pairEpoch) apply(change string, number uint8) {
	switch verb, node, _ := strings.Cut(change, " "); verb {
	case "appoints":
		e.term, e.pair = number, e.members
	case "dismisses":
		e.dismissed = true
	case "releases":
		e.term, e.pair = 0, 0
	case "adds":
		e.members |= 1 << (node[0] - 'A')
	case "drops":
		e.leaving = 1 << (node[0] - 'A')
		e.members &^= e.leaving
	case "restores":
		e.members, e.leaving = e.members|e.leaving, 0
	case "commits":
		e.leaving = 0
	case "deletes":
	default:
		panic("no such change: " + change)
	}
}

// awaited returns the members whose reports the change after an epoch rests on.
func (m *pairModel) awaited(epoch uint8) set {
	if int(epoch)+1 == len(m.epochs) {
		return 0
	}
	switch m.epochs[epoch+1].change {
	case "commits":
		return m.epochs[epoch].members
	case "releases":
		return m.epochs[epoch].pair
	}
	return 0
}

func (m *pairModel) nextEpoch(w pairWorld, emit pairEmitter) {
	ready := w.reported == m.awaited(w.epoch) || m.epochs[w.epoch].dismissed && (w.gateways.outwaited || !m.keeps(releaseWaits))
	if ready && int(w.epoch)+1 < len(m.epochs) {
		w.epoch++
		w.reported, w.gateways.outwaited = 0, false
		emit(w, "control "+m.epochs[w.epoch].change, 0, 0)
	}
}
