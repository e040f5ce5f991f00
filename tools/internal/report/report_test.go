package report

import (
	"encoding/xml"
	"testing"
	"time"

	"github.com/shardlight/shardlight/tools/internal/drive"
	"github.com/shardlight/shardlight/tools/internal/oracle"
	"github.com/shardlight/shardlight/tools/internal/procs"
)

func TestFigures(t *testing.T) {
	const start = 1800000000
	var record drive.Record
	add := func(kind string, second int64, wait time.Duration, status oracle.Status) {
		due := (start + second) * 1e9
		// It was sent late, which must not shorten its wait.
		a := oracle.Answer{Question: oracle.Question{Timeout: 2 * time.Second}, Sent: due + 5e5, Done: due + int64(wait), Status: status}
		record.Jobs = append(record.Jobs, &drive.Job{Kind: kind, Due: due, Answers: []oracle.Answer{a}})
	}
	for ms := range time.Duration(99) {
		add("trace", 0, (ms+1)*time.Millisecond, oracle.Complete)
	}
	add("host", 1, time.Millisecond, oracle.Busy)
	add(drive.FloodKind, 0, time.Hour, oracle.Complete)
	machine := procs.Sample{Unix: start + 1}
	machine.Roles[1] = procs.Usage{CPU: time.Second, Memory: 3 << 20, Largest: 2 << 20}
	record.Usage = []procs.Sample{machine, machine}

	r := New(record, []Phase{{"<second>", time.Second, time.Second}})
	if all := r.Overall.Jobs; all.Jobs != 100 || all.Complete != 99 || all.P50 != 50 || all.P99 != 99 || all.Worst != 2000 {
		t.Errorf("overall: %+v", all)
	}
	phase := r.Phases[0]
	if phase.Jobs.Jobs != 1 || phase.Jobs.Busy != 1 || phase.Roles["node"] != (Role{2, 6, 2}) {
		t.Errorf("phase: %+v", phase)
	}
	if err := xml.Unmarshal(r.plot(), new(struct{})); err != nil {
		t.Errorf("the plot is not XML: %v", err)
	}
}
