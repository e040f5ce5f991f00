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
	// AskedAgain counts the jobs that asked some shard again, on the path or not, for each reason.
	AskedAgain map[string]int `json:"asked_again,omitempty"`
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
	Spread      MeanSpread         `json:"spread"`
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
	p := &Paths{Median: meanPath(aroundMedian(jobs)), Slowest: meanPath(slowest(jobs)), AskedAgain: askedAgain(jobs)}
	for _, job := range jobs {
		p.NodeCPU += job.NodeCPUMS / float64(n)
	}
	return p
}

// aroundMedian returns the middle tenth of a sorted list, and slowest its last 1%.
func aroundMedian[T any](sorted []T) []T { return sorted[len(sorted)*45/100 : (len(sorted)*55+99)/100] }
func slowest[T any](sorted []T) []T      { return sorted[len(sorted)*99/100:] }

func meanPath(jobs []jobPath) MeanPath {
	m := MeanPath{Jobs: len(jobs), Parts: map[string]float64{}, LaterRounds: map[string]float64{}, Spread: meanSpread(jobs)}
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

// columns are those of a table with two for each period.
type columns struct {
	heading string
	means   []*MeanPath
}

func pathColumns(periods []*Period) (c columns) {
	for _, p := range periods {
		if p.Paths != nil {
			c.heading += p.Name + ": p50\tslowest 1%\t"
			c.means = append(c.means, &p.Paths.Median, &p.Paths.Slowest)
		}
	}
	return c
}

// row writes nothing if every value is 0.
func (c columns) row(table io.Writer, name string, value func(*MeanPath) float64) {
	if !slices.ContainsFunc(c.means, func(m *MeanPath) bool { return value(m) != 0 }) {
		return
	}
	for _, m := range c.means {
		name += fmt.Sprintf("\t%.2f", value(m))
	}
	fmt.Fprintln(table, name+"\t")
}

// printPaths writes a table with a row for each part that took any time.
func printPaths(table io.Writer, periods []*Period) {
	columns := pathColumns(periods)
	if len(columns.means) == 0 {
		return
	}
	fmt.Fprintln(table, "critical path, mean ms\t"+columns.heading)
	for _, part := range append(api.PathParts[:], outside) {
		columns.row(table, part, func(m *MeanPath) float64 { return m.Parts[part] })
	}
	columns.row(table, "in all", func(m *MeanPath) float64 { return m.Wait })
	columns.row(table, workCPU, func(m *MeanPath) float64 { return m.WorkCPU })
	reasons := map[string]float64{}
	for _, m := range columns.means {
		maps.Copy(reasons, m.LaterRounds)
	}
	for _, reason := range slices.Sorted(maps.Keys(reasons)) {
		columns.row(table, "later, for "+reason, func(m *MeanPath) float64 { return m.LaterRounds[reason] })
	}
	fmt.Fprintln(table)
}
