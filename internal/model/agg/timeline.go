package agg

// Timeline is one group's results, in each step that it has lines in.
type Timeline struct {
	By    map[string]string
	Steps []StepResults
}

// StepResults is about the step with this number from the Unix epoch.
type StepResults struct {
	Step  int64
	Lines uint64
	// Results has that of each of the plan's functions. It is nil if they only count lines.
	Results []Result
}

// Steps returns those of some cells.
func (t *Table) Steps(cells []int32) []StepResults {
	steps := make([]StepResults, len(cells))
	for i, cell := range cells {
		steps[i] = StepResults{Step: t.Step(int(cell)), Lines: t.Lines(int(cell))}
		if len(t.plan.Inputs) > 0 {
			steps[i].Results = t.Results(0, cell)
		}
	}
	return steps
}
