package query

import "time"

// Table is the rows that a gateway has merged, for a plan's TableStages.
type Table struct {
	// By names the fields that the rows go by, and Columns their values.
	By, Columns []string
	// Rows are in order of time, and then of their first column, from the highest.
	Rows []Row
}

// Row is one group's lines, in one step of time if there are steps.
type Row struct {
	Time time.Time
	// By leaves out a field that the lines lack.
	By map[string]string
	// Values has one for each column, which is nil if there is no result.
	Values []*float64
	// Rank is the group's place by its first column, from 0 for the highest. With a stage that is Leading, that is over the whole range.
	Rank int
}

// Leading is how many of the highest groups settle the answer, or 0 if it takes them all. The others need not leave their shards.
func (p *Plan) Leading() int {
	if len(p.Table) == 0 {
		return 0
	}
	return p.Table[0].Leading()
}
