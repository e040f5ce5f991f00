package api

import "time"

// MaxPatterns is the most patterns that a reply lists, and how many it lists by default.
const MaxPatterns = 1000

// Patterns is the reply of /api/v1/patterns.
type Patterns struct {
	// Patterns are in order of falling count. With compare, the new and the surging come first.
	Patterns []Pattern `json:"patterns"`
	// Total counts the range's matching lines. Each is in one pattern, or among the Unlisted.
	Total int64 `json:"total"`
	// Truncated says that there were more patterns, which have Unlisted lines in all.
	Truncated bool  `json:"truncated,omitempty"`
	Unlisted  int64 `json:"unlisted,omitempty"`
	// TrendFrom comes with step. It is when the first step of each Trend starts.
	TrendFrom time.Time `json:"trend_from,omitzero"`
	Summary   Summary   `json:"summary"`
}

// Pattern is the lines whose messages differ only in numbers, IDs and a few words.
type Pattern struct {
	// Pattern has <_> for each part that varies.
	Pattern string `json:"pattern"`
	Count   int64  `json:"count"`
	// Before comes with compare. It counts the pattern's lines in the range that much earlier.
	Before *int64 `json:"before,omitempty"`
	// Change comes with compare, unless the pattern is neither new nor surging.
	Change Change `json:"change,omitempty"`
	// Query finds exactly these lines, in the same range. It is the request's query, narrowed by Filter.
	Query  string `json:"query"`
	Filter string `json:"filter"`
	// Trend comes with step, and counts the lines of each step.
	Trend []int64 `json:"trend,omitempty"`
	// Sample is one of the lines, unless no shard gave one in time. SampleCut says that it was too long to give whole.
	Sample    *Line `json:"sample,omitempty"`
	SampleCut bool  `json:"sample_cut,omitempty"`
}

// Change says how a pattern stands out against the earlier range.
type Change string

// A New pattern had no line then. A Surging one has at least twice as many now, by more than chance explains.
const (
	New     Change = "new"
	Surging Change = "surging"
)
