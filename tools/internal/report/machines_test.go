package report

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/tools/internal/drive"
	"github.com/shardlight/shardlight/tools/internal/oracle"
	"github.com/shardlight/shardlight/tools/internal/procs"
)

func TestTheMachineThatAnswersLastIsSetBesideTheRest(t *testing.T) {
	const unix = 1800000000
	var record drive.Record
	for i, second := range []procs.MachineSecond{
		{Member: 0.4, MemberKernel: 0.2, Busy: 0.8, Idle: 1.2},
		{Member: 0.8, Busy: 0.8, Stolen: 1, Disk: 0.2},
		{Idle: 2}, // Its member is paused.
	} {
		second.Unix = unix
		later := procs.MachineSecond{Unix: unix + 60, Member: 2, Busy: 2}
		record.Machines = append(record.Machines, procs.Machine{Name: fmt.Sprint("n", i), Role: "node", Yardstick: time.Duration(i+1) * time.Millisecond, Seconds: []procs.MachineSecond{second, later}})
	}
	for _, node := range []string{"n1", "n1", "n0", "n1"} {
		spread := &api.Spread{HalfMS: 2, MostMS: 3, LastMS: 9, Parts: []api.PathPart{{Name: "work", MS: 1}}, Last: api.PathRound{Node: node, Parts: []api.PathPart{{Name: "queue", MS: 8}}}}
		record.Jobs = append(record.Jobs, &drive.Job{Kind: "host", Due: unix * 1e9, Answers: []oracle.Answer{{Done: unix*1e9 + 1e7, Status: oracle.Complete, Path: &api.Path{Spread: spread}}}})
	}

	r := New(record, nil)
	robbed := MachineTime{Member: 0.4, Stolen: 0.5, Disk: 0.1, YardstickMS: 2, Last: 0.75}
	all := MachineTime{Member: 0.3, MemberKernel: 0.05, Other: 0.05, Disk: 0.05, Stolen: 0.25, Idle: 0.3, YardstickMS: 1.5, Last: 1}
	if diff := cmp.Diff(&Machines{2, all, robbed, robbed}, r.Overall.Machines["node"], cmpopts.EquateApprox(0, 1e-6)); diff != "" {
		t.Error(diff)
	}
	var out strings.Builder
	r.Print(&out)
	if text := strings.Join(strings.Fields(out.String()), " "); !strings.Contains(text, "90% had come 3.00 3.00 the last came 9.00 9.00 first 90%: work 1.00 1.00 last: queue 8.00 8.00") {
		t.Error(&out)
	}
}
