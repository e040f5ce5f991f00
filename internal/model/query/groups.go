package query

import (
	"regexp/syntax"
	"strings"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/base/find"
	"github.com/shardlight/shardlight/internal/base/scan"
)

// An expression treats many characters alike, such as all digits. Two texts that differ only in such characters
// have their groups in the same places. The lines of one statement mostly do, so package regexp sees few of them.

// alphabet gives the same number, from 1, to the ASCII characters that an expression cannot tell apart. Other bytes have 0.
type alphabet struct {
	classes [256]byte
	// prefix starts every match.
	prefix string
	probe  find.Probe
}

func newAlphabet(program *syntax.Prog) *alphabet {
	a, numbers := new(alphabet), map[string]byte{}
	a.prefix, _ = program.Prefix()
	if a.prefix != "" {
		a.probe = find.NewProbe(a.prefix)
	}
	for r := range rune(utf8.RuneSelf) {
		traits := []bool{syntax.IsWordChar(r), r == '\n'}
		for i := range program.Inst {
			if inst := &program.Inst[i]; inst.Op == syntax.InstRune || inst.Op == syntax.InstRune1 {
				traits = append(traits, inst.MatchRune(r))
			}
		}
		key := make([]byte, len(traits))
		for i, has := range traits {
			if has {
				key[i] = 1
			}
		}
		if numbers[string(key)] == 0 {
			numbers[string(key)] = byte(len(numbers) + 1)
		}
		a.classes[r] = numbers[string(key)]
	}
	return a
}

// startIn returns the first offset of the prefix in a text, or -1.
func (a *alphabet) startIn(text string) int {
	if a.prefix == "" {
		return 0
	}
	start := a.probe.Next(scan.Bytes(text))
	if start < 0 || strings.HasPrefix(text[start:], a.prefix) {
		return start
	}
	return strings.Index(text, a.prefix)
}

// isSpelledFrom reports whether an alphabet has all of a text from an offset on. An escape anywhere may start something that the expression does not see.
func isSpelledFrom(text string, start int) bool {
	return find.BareASCII(scan.Bytes(text[start:])) == len(text)-start && strings.IndexByte(text[:start], escape) < 0
}

// spell sets each byte of dst to the class of the text's.
func (a *alphabet) spell(dst []byte, text string) {
	classes, dst := &a.classes, dst[:len(text)]
	for i := range dst {
		dst[i] = classes[text[i]]
	}
}

// A text of up to maxRecalledBytes is remembered. A groupFinder stops doing so once it has had maxMisses more misses than hits.
const maxRecalledBytes, maxRecalled, maxMisses = 512, 1024, 256

// groupFinder finds the groups of one expression in one text after another.
type groupFinder struct {
	*expression
	letters *alphabet // nil until it is needed
	// places has the result for each text that has been seen, as spelled in the alphabet.
	places  map[string][]int
	spelled [maxRecalledBytes]byte
	// misses is the number of recent misses, less the number of hits.
	misses int
}

// find returns where the groups of the first match lie in the text that it returns, or nil. The caller must not change them.
func (f *groupFinder) find(text string, meter *Meter) (string, []int) {
	if f.misses > maxMisses {
		return f.findAfresh(text, meter)
	}
	if f.letters == nil {
		f.letters = f.alphabet()
	}
	start := f.letters.startIn(text)
	if start < 0 || len(text)-start > maxRecalledBytes || !isSpelledFrom(text, start) {
		return f.findAfresh(text, meter)
	}
	text = text[start:]
	spelled := f.spelled[:len(text)]
	f.letters.spell(spelled, text)
	places, known := f.places[string(spelled)]
	if known {
		f.misses = max(f.misses-1, -maxMisses)
		return text, places
	}
	if f.places == nil || len(f.places) == maxRecalled {
		f.places = map[string][]int{}
	}
	_, places = f.findAfresh(text, meter)
	f.places[string(spelled)] = places
	f.misses++
	return text, places
}

func (e *expression) findAfresh(text string, meter *Meter) (string, []int) {
	if !e.match(text, meter) { // That is far cheaper than finding the groups.
		return "", nil
	}
	if !e.seesEscapes {
		text = Shown(text)
	}
	return text, e.groupsIn(text, meter)
}

// groupsIn returns where the groups of the first match lie, or nil. Each step of the expression may copy the places of them all.
func (e *expression) groupsIn(text string, meter *Meter) []int {
	const groupsPerStep = 16
	cost := e.cost * (1 + e.re.NumSubexp()/groupsPerStep)
	if work := len(text) * cost; work <= maxUnbroken {
		meter.Spend(work)
		return e.re.FindStringSubmatchIndex(text)
	}
	return e.re.FindReaderSubmatchIndex(&meteredReader{text, cost, meter})
}

// Expand fills in a template, as package regexp does, from a Regexp leaf's first match in a text as it is stored.
func (n *Node) Expand(template, text string, meter *Meter) (expanded string, found bool) {
	places := n.expression.groupsIn(text, meter)
	if places == nil {
		return "", false
	}
	return string(n.expression.re.ExpandString(nil, template, text, places)), true
}
