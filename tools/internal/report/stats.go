// Package report turns a run's record into figures and verdicts.
package report

import (
	"math"
	"slices"
	"time"

	"github.com/shardlight/shardlight/tools/internal/drive"
	"github.com/shardlight/shardlight/tools/internal/oracle"
	"github.com/shardlight/shardlight/tools/internal/procs"
)

// Latency summarises waits, in milliseconds.
type Latency struct {
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	Worst float64 `json:"worst_ms"`
	waits []time.Duration
}

// finish uses the nearest rank, so each figure is a wait that happened.
func (l *Latency) finish() {
	if len(l.waits) == 0 {
		return
	}
	slices.Sort(l.waits)
	at := func(share float64) float64 {
		return float64(l.waits[int(math.Ceil(share*float64(len(l.waits))))-1].Microseconds()) / 1000
	}
	l.P50, l.P99, l.Worst = at(0.5), at(0.99), at(1)
}

// Jobs summarises jobs.
type Jobs struct {
	Jobs     int `json:"jobs"`
	Complete int `json:"complete"`
	Busy     int `json:"busy"`
	// New counts those whose query their process had not asked before.
	New int `json:"new"`
	// Late is how long after their intended start the tool began them.
	Late Latency `json:"late"`
	// NoLists counts those whose lines and histogram were complete, and whose field lists were left out. They are among the Busy.
	NoLists int `json:"no_lists"`
	Latency
	Lines           int64 `json:"lines"`
	ShardRequests   int   `json:"shard_requests"`
	Hedges          int   `json:"hedges"`
	BytesFromShards int64 `json:"bytes_from_shards"`
	// SecondRounds counts the jobs that asked some shard again.
	SecondRounds int `json:"second_rounds"`
}

func (s *Jobs) finish() {
	s.Latency.finish()
	s.Late.finish()
}

func (s *Jobs) add(job *drive.Job) {
	s.Jobs++
	s.waits = append(s.waits, job.Wait())
	s.Late.waits = append(s.Late.waits, time.Duration(job.Answers[0].Sent-job.Due))
	if job.New {
		s.New++
	}
	if job.Complete() {
		s.Complete++
	}
	if slices.ContainsFunc(job.Answers, func(a oracle.Answer) bool { return a.Status == oracle.Busy }) {
		s.Busy++
	}
	if job.LacksOnlyLists() {
		s.NoLists++
	}
	if slices.ContainsFunc(job.Answers, func(a oracle.Answer) bool { return a.SecondRound }) {
		s.SecondRounds++
	}
	for i := range job.Answers {
		a := &job.Answers[i]
		if !a.Count {
			s.Lines += a.Lines
		}
		s.ShardRequests += a.ShardRequests
		s.Hedges += a.Hedges
		s.BytesFromShards += a.BytesFromShards
	}
}

// Ingest summarises live requests. Their latency runs from when they were due.
type Ingest struct {
	Requests int `json:"requests"`
	// Unacknowledged requests were due, but not acknowledged by the end.
	Unacknowledged int   `json:"unacknowledged"`
	DueLines       int64 `json:"due_lines"`
	// SavedLines counts by the time of the acknowledgement.
	SavedLines int64 `json:"saved_lines"`
	Latency
	Paths *AckPaths `json:"paths,omitempty"`
	acks  []ack
}

// Role is what the members of one role used.
type Role struct {
	Cores     float64 `json:"cores"`
	MemoryMB  int64   `json:"memory_mb"`  // all of them, at the peak
	LargestMB int64   `json:"largest_mb"` // any one, at its peak
}

// Period is the figures for a stretch of a run.
type Period struct {
	Name    string          `json:"name,omitempty"`
	Unix    int64           `json:"unix"`
	Seconds int64           `json:"seconds"`
	Jobs    Jobs            `json:"searches"`
	Ingest  Ingest          `json:"ingest"`
	Roles   map[string]Role `json:"roles,omitempty"`
	Events  []string        `json:"events,omitempty"`
	Paths   *Paths          `json:"critical_paths,omitempty"`
	// Machines has the watched machines of each role.
	Machines map[string]*Machines `json:"machines,omitempty"`
	paths    []jobPath
	samples  []procs.Sample
}

func (p *Period) holds(unix int64) bool { return unix >= p.Unix && unix < p.Unix+p.Seconds }

func (p *Period) finish() {
	p.Jobs.finish()
	p.Ingest.finish()
	p.Ingest.Paths, p.Ingest.acks = newAckPaths(p.Ingest.acks), nil
	p.Paths = newPaths(p.paths)
	p.Roles = map[string]Role{}
	for _, sample := range p.samples {
		for i, usage := range sample.Roles {
			role := p.Roles[procs.Roles[i]]
			role.Cores += usage.CPU.Seconds() / float64(len(p.samples))
			role.MemoryMB, role.LargestMB = max(role.MemoryMB, usage.Memory>>20), max(role.LargestMB, usage.Largest>>20)
			p.Roles[procs.Roles[i]] = role
		}
	}
}
