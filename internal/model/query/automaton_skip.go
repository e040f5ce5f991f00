package query

import (
	"regexp/syntax"

	"github.com/shardlight/shardlight/internal/base/find"
)

// While no match is under way, an Automaton skips the text in which none can start. That is
// many times quicker than its steps, unless a match may start almost anywhere, as with /\w+@/.

// These are in bytes that the automaton could have stepped over.
const (
	// skipCost is the time of one skip.
	skipCost = 8
	// maxSkipGain bounds how long skips go on once they have ceased to pay.
	maxSkipGain = 1 << 10
	// Skips are tried again after trialBytes for each byte that they lost. They start firstSkipDebt behind, since the classes take time to work out.
	trialBytes, firstSkipDebt = 16, 1 << 10
)

// A literal prefix of minProbedPrefix is quicker to look for than the classes are.
const minProbedPrefix = 3

// runSkipping is Run, for text that is long enough to skip in.
func (a *Automaton) runSkipping(s State, text string) State {
	for text != "" && s >= Initial {
		last := Initial - 1
		if a.skipGain >= 0 {
			last = a.lastIdle
		}
		if s <= last {
			skipped := a.skip(text)
			if skipped > 0 {
				s, text = a.idleAfter(text[skipped-1]), text[skipped:]
			}
			if text == "" {
				break
			}
		}
		var taken int
		s, taken = a.runUntil(last, s, text)
		text = text[taken:]
		a.Meter.Spend(taken)
		if a.skipGain < 0 {
			a.skipGain += taken / trialBytes
		}
	}
	return s
}

// skip returns how many of the first bytes of a text start no match, whatever follows the text.
func (a *Automaton) skip(text string) (skipped int) {
	if a.classes == nil {
		a.classes = a.startingClasses()
	}
	skipped = a.classes.Skip(asBytes(text))
	a.skipGain = min(a.skipGain+skipped-skipCost, maxSkipGain)
	return skipped
}

// idleAfter returns the state with no match under way, after an ASCII character. It follows the order of Anywhere.
func (a *Automaton) idleAfter(c byte) State {
	switch {
	case a.prefix != "":
		return Initial
	case syntax.IsWordChar(rune(c)):
		return Initial + 1
	case c != '\n':
		return Initial + 2
	}
	return Initial + 3
}

// startingClasses returns at least the bytes that a match may start with. It takes every ^, $ and \b to hold.
func (a *Automaton) startingClasses() *find.Classes {
	// So many threads would allow nearly any byte.
	const maxThreads = 64
	classes := new(find.Classes)
	a.stack = append(a.stack[:0], uint32(a.program.Start))
	for offset := range find.ClassCount {
		if matches := a.findReaders(^syntax.EmptyOp(0)); matches || len(a.readers) > maxThreads {
			for c := range classes {
				classes[c] |= 0xff << offset
			}
			break
		}
		for _, inst := range a.readers {
			a.Meter.Spend(len(classes))
			a.stack = append(a.stack, inst.Out)
			for c := range classes {
				if inst.MatchRune(rune(c)) {
					classes[c] |= 1 << offset
				}
			}
		}
	}
	return classes
}
