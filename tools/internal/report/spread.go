package report

import (
	"fmt"
	"io"
	"slices"

	"github.com/shardlight/shardlight/api"
)

// MeanSpread is the mean of some jobs' api.Spread, in milliseconds.
type MeanSpread struct {
	Half float64 `json:"half_ms"`
	Most float64 `json:"most_ms"`
	Last float64 `json:"last_ms"`
	// Early divides the rounds of the first nine tenths of the shards, and Straggler that of the last shard.
	// Both have the work's processor time under workCPU.
	Early     map[string]float64 `json:"early"`
	Straggler map[string]float64 `json:"straggler"`
}

const workCPU = "work's CPU"

func meanSpread(jobs []jobPath) MeanSpread {
	jobs = slices.DeleteFunc(slices.Clone(jobs), func(job jobPath) bool { return job.Spread == nil })
	m := MeanSpread{Early: map[string]float64{}, Straggler: map[string]float64{}}
	weight := 1 / float64(len(jobs))
	add := func(sums map[string]float64, parts []api.PathPart, cpuMS float64) {
		sums[workCPU] += weight * cpuMS
		for _, part := range parts {
			sums[part.Name] += weight * part.MS
		}
	}
	for _, job := range jobs {
		s := job.Spread
		m.Half, m.Most, m.Last = m.Half+weight*s.HalfMS, m.Most+weight*s.MostMS, m.Last+weight*s.LastMS
		add(m.Early, s.Parts, s.CPUMS)
		add(m.Straggler, s.Last.Parts, s.Last.CPUMS)
	}
	return m
}

// printSpreads writes a table that has the columns of printPaths.
func printSpreads(table io.Writer, periods []*Period) {
	columns := pathColumns(periods)
	if !slices.ContainsFunc(columns.means, func(m *MeanPath) bool { return m.Spread.Last > 0 }) {
		return
	}
	fmt.Fprintln(table, "shards' first answers, mean ms\t"+columns.heading)
	columns.row(table, "half had come", func(m *MeanPath) float64 { return m.Spread.Half })
	columns.row(table, "90% had come", func(m *MeanPath) float64 { return m.Spread.Most })
	columns.row(table, "the last came", func(m *MeanPath) float64 { return m.Spread.Last })
	parts := append(api.PathParts[:], workCPU)
	for _, part := range parts {
		columns.row(table, "first 90%: "+part, func(m *MeanPath) float64 { return m.Spread.Early[part] })
	}
	for _, part := range parts {
		columns.row(table, "last: "+part, func(m *MeanPath) float64 { return m.Spread.Straggler[part] })
	}
	fmt.Fprintln(table)
}
