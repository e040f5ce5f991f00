package explore

import "time"

// A backlog is the stored lines that a reader shows before its tail. It ends at a timestamp, and the tail starts by arrival.
// Lines that are dated ahead lie between the two. So a reader shows those too, or else tells of a gap.
const (
	// BacklogAhead covers any wrong time zone. A line that is dated further ahead is part of no current run.
	BacklogAhead      = 26 * time.Hour
	BacklogAheadLines = 1000
)
