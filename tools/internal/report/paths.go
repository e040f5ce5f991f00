package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/tools/internal/drive"
)

// outside is the part of a job's wait that its gateway did not report: the
// way there and back, the last write, and any delay in the load tool itself.
const outside = "outside"

// Paths says where a period's jobs waited. It covers those that gave a critical path, which a refused job does not.
type Paths struct {
	// Median is the tenth of them around the p50, and Slowest the slowest 1%.
	Median  MeanPath `json:"p50"`
	Slowest MeanPath `json:"slowest"`
	// NodeCPU is the mean processor time of a job's answers, on all nodes.
	NodeCPU float64 `json:"node_cpu_ms"`
}

// MeanPath is the mean of some jobs' critical paths, in milliseconds. Means add up, as percentiles of each part would not.
type MeanPath struct {
	Jobs int     `json:"jobs"`
	Wait float64 `json:"wait_ms"`
	// Parts add up to Wait.
	Parts map[string]float64 `json:"parts"`
	// WorkCPU is the processor time of the part "work".
	WorkCPU float64 `json:"work_cpu_ms"`
	// LaterRounds divides the later rounds that the paths list, by their reason.
	LaterRounds map[string]float64 `json:"later_rounds"`
}

// jobPath is a job's real wait, even if it was not complete, and the path of the answer that came last.
type jobPath struct {
	waitMS float64
	*api.Path
}

func pathOf(job *drive.Job) (_ jobPath, ok bool) {
	last := &job.Answers[0]
	for i := range job.Answers {
		if job.Answers[i].Done >= last.Done {
			last = &job.Answers[i]
		}
	}
	return jobPath{time.Duration(last.Done-job.Due).Seconds() * 1000, last.Path}, last.Path != nil
}

// newPaths returns nil if there are no jobs.
func newPaths(jobs []jobPath) *Paths {
	n := len(jobs)
	if n == 0 {
		return nil
	}
	slices.SortFunc(jobs, func(a, b jobPath) int { return cmp.Compare(a.waitMS, b.waitMS) })
	p := &Paths{Median: meanPath(jobs[n*45/100 : (n*55+99)/100]), Slowest: meanPath(jobs[n*99/100:])}
	for _, job := range jobs {
		p.NodeCPU += job.NodeCPUMS / float64(n)
	}
	return p
}

func meanPath(jobs []jobPath) MeanPath {
	m := MeanPath{Jobs: len(jobs), Parts: map[string]float64{}, LaterRounds: map[string]float64{}}
	weight := 1 / float64(len(jobs))
	for _, job := range jobs {
		m.Wait += weight * job.waitMS
		m.Parts[outside] += weight * job.waitMS
		for _, part := range job.Parts {
			m.Parts[part.Name] += weight * part.MS
			m.Parts[outside] -= weight * part.MS
		}
		for i, round := range job.Rounds {
			if i == 0 {
				m.WorkCPU += weight * round.CPUMS
			} else {
				m.LaterRounds[round.Reason] += weight * round.MS
			}
		}
	}
	return m
}

// printPaths writes a table with two columns for each period, and a row for each part that took any time.
func printPaths(table io.Writer, periods []*Period) {
	heading := "critical path, mean ms\t"
	var columns []*MeanPath
	reasons := map[string]float64{}
	for _, p := range periods {
		if p.Paths != nil {
			heading += p.Name + ": p50\tslowest 1%\t"
			columns = append(columns, &p.Paths.Median, &p.Paths.Slowest)
			maps.Copy(reasons, p.Paths.Median.LaterRounds)
			maps.Copy(reasons, p.Paths.Slowest.LaterRounds)
		}
	}
	if len(columns) == 0 {
		return
	}
	fmt.Fprintln(table, heading)
	row := func(name string, value func(*MeanPath) float64) {
		if !slices.ContainsFunc(columns, func(m *MeanPath) bool { return value(m) != 0 }) {
			return
		}
		for _, m := range columns {
			name += fmt.Sprintf("\t%.2f", value(m))
		}
		fmt.Fprintln(table, name+"\t")
	}
	for _, part := range append(api.PathParts[:], outside) {
		row(part, func(m *MeanPath) float64 { return m.Parts[part] })
	}
	row("in all", func(m *MeanPath) float64 { return m.Wait })
	row("work's CPU", func(m *MeanPath) float64 { return m.WorkCPU })
	for _, reason := range slices.Sorted(maps.Keys(reasons)) {
		row("later, for "+reason, func(m *MeanPath) float64 { return m.LaterRounds[reason] })
	}
	fmt.Fprintln(table)
}
