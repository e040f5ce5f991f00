package oracle

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

// A list of field names may hold more than its range's names, so only absences
// are wrong. A list owes the names of each whole nameStep in its range, from the
// lines that were saved before the first list was asked for.
const nameStep = int64(10 * time.Second)

// nameClaims is the answers that list names.
type nameClaims struct {
	claims []claim
	sent   int64 // of the first
	// last is the greatest name that any of them owes.
	last string
}

// owesUpTo returns the greatest name that the list must have.
func (a *Answer) owesUpTo() string {
	if !a.Truncated {
		return "\xff"
	}
	if len(a.Listed) == 0 {
		return ""
	}
	return a.Listed[len(a.Listed)-1]
}

func newNameClaims(answers []*Answer) *nameClaims {
	n := &nameClaims{sent: Never}
	for i, a := range answers {
		if a.Names && a.judged() {
			sent, _ := a.Clock.widen(a.Sent, a.Done)
			n.claims, n.sent, n.last = append(n.claims, claim{Answer: a, index: i}), min(n.sent, sent), max(n.last, a.owesUpTo())
		}
	}
	return n
}

// sightings has, for each name, the steps in which some line had it.
type sightings map[string]*[]int64

func (s sightings) note(r *line.Record, last string) {
	step := r.Time / nameStep
	for _, f := range r.Fields {
		if f.Name > last {
			continue
		}
		steps := s[f.Name]
		if steps == nil {
			s[strings.Clone(f.Name)] = &[]int64{step}
		} else if (*steps)[len(*steps)-1] != step {
			*steps = append(*steps, step)
		}
	}
}

// addAbsences notes in each list's tally the names that it lacks.
func (n *nameClaims) addAbsences(tallies []Tally, workers []*worker) {
	all := map[string][]int64{}
	for _, w := range workers {
		for name, steps := range w.names {
			all[name] = append(all[name], *steps...)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		steps := all[name]
		slices.Sort(steps)
		for _, c := range n.claims {
			first, _ := slices.BinarySearch(steps, c.From/nameStep+1)
			if name > c.owesUpTo() || first == len(steps) || steps[first] >= c.To/nameStep {
				continue
			}
			if _, listed := slices.BinarySearch(c.Listed, name); !listed {
				tallies[c.index].Add(&Tally{Absent: 1, Example: name})
			}
		}
	}
}
