package api

// Limits of /api/v1/overview.
//
// It takes q, from, to, newest or oldest, timeout and trace as a search does,
// and replies with that page, starting at the chosen end, and its summary.
// A record then follows for each of these that was asked for, in this order:
//
//   - step, and optionally by: a Trailer with a Histogram
//   - names, the most to list: a Trailer with the Fields' names
//   - each field, with values the most to list: a Trailer with its Fields' values
//
// All cover one range, and each has a summary of its own. A gateway of a release before 0.5.0
// may leave out the names and values when it is overloaded: their records are then empty, and Busy.
const (
	DefaultOverviewLines  = 500
	MaxOverviewLines      = 10_000
	MaxOverviewSteps      = 1000
	MaxOverviewSeries     = 20
	MaxOverviewNames      = 1000
	MaxOverviewFields     = 8
	DefaultOverviewValues = 50
	MaxOverviewValues     = 200
)
