package agg

// Timeline is one group's results, in each step that it has lines in.
type Timeline struct {
	By    map[string]string
	Steps []StepResults
}

// StepResults has the result of each of a plan's functions, in the step with this number from the Unix epoch.
type StepResults struct {
	Step    int64
	Results []Result
}
