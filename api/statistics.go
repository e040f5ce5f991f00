package api

import "time"

// Statistics is the reply of /api/v1/stats.
type Statistics struct {
	// Rows are in order of time, then of falling first function. After a top stage, time does not come first.
	Rows []Row `json:"rows"`
	// By and Functions name the rows' columns, in the order of the query.
	By        []string `json:"by,omitempty"`
	Functions []string `json:"functions,omitempty"`
	// Error has the relative error of each function that is not exact.
	Error map[string]float64 `json:"error,omitempty"`
	// Truncated is set if there were too many groups, so that rows are left out. Those that are given cover all their lines.
	Truncated bool    `json:"truncated,omitempty"`
	Summary   Summary `json:"summary"`
}

// Row has the functions' values for the lines of one step and one group.
type Row struct {
	// Time is the start of the step, and zero if the request gave no step.
	Time time.Time `json:"time,omitzero"`
	// By has the lines' value for each field that the stage goes by, unless they lack that field.
	By map[string]string `json:"by"`
	// Quoted spells for a query each of those values that is not UTF-8.
	Quoted map[string]string `json:"quoted,omitempty"`
	// Values has nil for a function with no result, such as the mean of no numbers.
	// A result beyond the range of a float64 is nil too, and makes the answer partial.
	Values map[string]*float64 `json:"values"`
}
