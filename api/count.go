package api

import "time"

// Count is the reply of /api/v1/count.
type Count struct {
	Total int64 `json:"total"`
	// Buckets are in order of time, then of falling count, then of value.
	// Empty ones are left out.
	Buckets []Bucket `json:"buckets"`
	// Truncated is set if the by field had too many values to return. Buckets
	// then holds the largest, and Total still counts every line.
	Truncated bool `json:"truncated,omitempty"`
	// UnlistedAtMost comes with Truncated: no value left out has more lines.
	UnlistedAtMost int64   `json:"unlisted_at_most,omitempty"`
	Summary        Summary `json:"summary"`
}

// Bucket counts the lines of one step, of one value, or of both.
type Bucket struct {
	// Time is the start of the step, and zero if the request gave no step.
	Time time.Time `json:"time,omitzero"`
	// Value is nil if the request gave no by field, and in the bucket of the
	// lines that lack that field.
	Value *string `json:"value,omitempty"`
	// Quoted spells the value for a query, if it is not UTF-8.
	Quoted string `json:"quoted,omitempty"`
	Count  int64  `json:"count"`
}
