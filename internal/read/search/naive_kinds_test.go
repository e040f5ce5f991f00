package search

import (
	"slices"
	"strings"
)

// naiveKinds knows when a drawn filter on rows must be refused, because it compares a number with nothing but durations.
type naiveKinds struct {
	// onRows says that the filters now being drawn follow a stats. pass counts the ranges that have been evaluated.
	onRows bool
	pass   int
	// row is what the comparison has met in the row at hand, and runs has the same for each filter and pass.
	row  metKinds
	runs []*metKinds
}

type metKinds struct{ number, duration, match bool }

func (k *naiveKinds) meet(v any) {
	if naiveAmount(v) != nil {
		isDuration := strings.HasSuffix(naiveText(v), "s")
		k.row.number, k.row.duration = k.row.number || !isDuration, k.row.duration || isDuration
	}
}

// watch takes a filter with at most one comparison.
func (k *naiveKinds) watch(test func(map[string]any) bool) func(map[string]any) bool {
	if !k.onRows {
		return test
	}
	byPass := map[int]*metKinds{}
	return func(v map[string]any) bool {
		if byPass[k.pass] == nil {
			byPass[k.pass] = new(metKinds)
			k.runs = append(k.runs, byPass[k.pass])
		}
		k.row = metKinds{}
		matches, run := test(v), byPass[k.pass]
		*run = metKinds{run.number || k.row.number, run.duration || k.row.duration, run.match || matches && !k.row.duration}
		return matches
	}
}

func (k *naiveKinds) mustRefuse() bool {
	return slices.ContainsFunc(k.runs, func(run *metKinds) bool { return *run == metKinds{duration: true} })
}
