package judge

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// The main entries of a Tally.
const Faults, Answers, ReadBack = "faults", "answers checked", "lines read back at the end"

// Report is the verdict on one history, or on several.
type Report struct {
	// Tally counts what was checked, and Times holds what was timed.
	Tally      map[string]int
	Times      map[string][]time.Duration
	Violations map[Rule]int
	Figures    []string
	// Examples spells out the first few violations of each rule.
	Examples []string
}

func newReport() *Report {
	return &Report{Tally: map[string]int{}, Times: map[string][]time.Duration{}, Violations: map[Rule]int{}}
}

func (r *Report) addTime(name string, d time.Duration) { r.Times[name] = append(r.Times[name], d) }

// Sum adds reports up.
func Sum(reports ...*Report) *Report {
	sum := newReport()
	for _, r := range reports {
		for name, n := range r.Tally {
			sum.Tally[name] += n
		}
		for name, times := range r.Times {
			sum.Times[name] = append(sum.Times[name], times...)
		}
		for rule, n := range r.Violations {
			sum.Violations[rule] += n
		}
		sum.Figures = append(sum.Figures, r.Figures...)
		sum.Examples = append(sum.Examples, r.Examples...)
	}
	return sum
}

// Err says whether any promise was broken.
func (r *Report) Err() error {
	if len(r.Violations) == 0 {
		return nil
	}
	return fmt.Errorf("promises were broken: %v", r.Violations)
}

// PrintExamples spells out the violations.
func (r *Report) PrintExamples(out io.Writer) {
	for _, example := range r.Examples {
		fmt.Fprintf(out, "VIOLATION %s\n", example)
	}
}

// Print writes the report for a terminal.
func (r *Report) Print(out io.Writer) {
	r.PrintExamples(out)
	for _, name := range slices.Sorted(maps.Keys(r.Tally)) {
		fmt.Fprintf(out, "%12d  %s\n", r.Tally[name], name)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Times)) {
		times := slices.Sorted(slices.Values(r.Times[name]))
		at := func(percent int) time.Duration { return times[(len(times)-1)*percent/100].Round(time.Millisecond) }
		fmt.Fprintf(out, "%12d  times %s: median %v, p99 %v, worst %v\n", len(times), name, at(50), at(99), at(100))
	}
	for _, figure := range r.Figures {
		fmt.Fprintln(out, figure)
	}
	if r.Err() == nil && r.Tally[Answers] > 0 {
		fmt.Fprintln(out, "No promise was broken.")
	}
}
