// Package race tells tests whether the race detector is on, and holds the rule
// for which of them do not run under it.
package race

import (
	"flag"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/short"
)

// Reason is why a test does not run under the race detector. Only those below count.
type Reason string

const (
	// MeasuresMemory is for a test that counts allocations, or caps a process's memory.
	MeasuresMemory Reason = "the race detector changes how much memory is used"
	// LongModel is for a long run of a model, which starts none of the product's goroutines.
	LongModel Reason = "the race detector would take minutes, with none of the product's goroutines to watch"
)

// Skip ends a test as skipped if the race detector is on. A LongModel is skipped under -short too.
func Skip(t testing.TB, why Reason) {
	t.Helper()
	if Enabled {
		t.Skip(why)
	}
	if why == LongModel && testing.Short() {
		t.Skip("-short runs no long model")
	}
}

// Trials returns how many random trials a test makes: the usual number, or an
// eighth of it under the race detector or -short.
func Trials(usual int) int {
	if Enabled {
		return (usual + 7) / 8
	}
	return short.Trials(usual)
}

// TrialsFlag defines a flag for a number of trials. Unless it is given, the number is Trials(usual).
func TrialsFlag[T int | uint64](name string, usual int, usage string) func() T {
	given := flag.Int(name, -1, usage)
	return func() T {
		if *given < 0 {
			return T(Trials(usual))
		}
		return T(*given)
	}
}
