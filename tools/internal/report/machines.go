package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/shardlight/shardlight/tools/internal/procs"
)

// Machines says where the time of one role's machines went in a period.
type Machines struct {
	Count int `json:"count"`
	// All is their mean, and Busiest the machine that was least idle.
	All     MachineTime `json:"all"`
	Busiest MachineTime `json:"busiest"`
	// Stragglers is the mean of the twentieth of them that most often gave a job's last answer.
	Stragglers MachineTime `json:"stragglers"`
}

// MachineTime divides a machine's time, as shares of all its cores.
type MachineTime struct {
	// Member and MemberKernel are the member's code and its system calls. Other is the rest of the work, such as the network's.
	Member       float64 `json:"member"`
	MemberKernel float64 `json:"member_kernel"`
	Other        float64 `json:"other"`
	Disk         float64 `json:"disk"`
	Stolen       float64 `json:"stolen"`
	Idle         float64 `json:"idle"`
	// YardstickMS is the time for a fixed piece of work, so it is larger on a slower machine.
	YardstickMS float64 `json:"yardstick_ms"`
	// Last is the share of the jobs whose last answer came from the machine, or from any of several.
	Last float64 `json:"last"`
}

func (p *Period) addMachines(machines []procs.Machine) {
	lastAnswers := map[string]int{}
	for _, job := range p.paths {
		if job.Spread != nil {
			lastAnswers[job.Spread.Last.Node]++
		}
	}
	byRole := map[string][]MachineTime{}
	for _, m := range machines {
		if t, ok := p.timeOf(&m); ok {
			t.Last = ratio(lastAnswers[m.Name], len(p.paths))
			byRole[m.Role] = append(byRole[m.Role], t)
		}
	}
	p.Machines = map[string]*Machines{}
	for role, times := range byRole {
		slices.SortFunc(times, func(a, b MachineTime) int { return cmp.Compare(b.Last, a.Last) })
		p.Machines[role] = &Machines{
			Count: len(times), All: meanTime(times), Stragglers: meanTime(times[:(len(times)+19)/20]),
			Busiest: slices.MinFunc(times, func(a, b MachineTime) int { return cmp.Compare(a.Idle, b.Idle) }),
		}
	}
}

// timeOf reports false if the machine's member did not run in the period, as when it was paused throughout.
func (p *Period) timeOf(m *procs.Machine) (t MachineTime, ran bool) {
	for _, s := range m.Seconds {
		if p.holds(s.Unix) {
			t.add(MachineTime{Member: s.Member, MemberKernel: s.MemberKernel, Other: s.Busy - s.Member - s.MemberKernel, Disk: s.Disk, Stolen: s.Stolen, Idle: s.Idle}, 1)
		}
	}
	if t.Member <= 0 {
		return t, false
	}
	t.Other = max(0, t.Other) // The kernel samples the machine's time and a process's in different ways.
	shares := MachineTime{YardstickMS: m.Yardstick.Seconds() * 1000}
	shares.add(t, 1/(t.Member+t.MemberKernel+t.Other+t.Disk+t.Stolen+t.Idle))
	return shares, true
}

// add leaves Last alone.
func (t *MachineTime) add(u MachineTime, weight float64) {
	t.Member += weight * u.Member
	t.MemberKernel += weight * u.MemberKernel
	t.Other += weight * u.Other
	t.Disk += weight * u.Disk
	t.Stolen += weight * u.Stolen
	t.Idle += weight * u.Idle
	t.YardstickMS += weight * u.YardstickMS
}

func meanTime(times []MachineTime) (mean MachineTime) {
	for _, t := range times {
		mean.add(t, 1/float64(len(times)))
		mean.Last += t.Last
	}
	return mean
}

func printMachines(table io.Writer, periods []*Period) {
	if len(periods[0].Machines) == 0 {
		return
	}
	fmt.Fprint(table, "machines' time, %\twhich\tmember\tits system calls\tother work\tdisk\tstolen\tidle\tyardstick ms\tlast answers\t\n")
	for _, p := range periods {
		row := func(which string, t MachineTime) {
			fmt.Fprintf(table, "%s\t%s\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t\n", p.Name, which,
				100*t.Member, 100*t.MemberKernel, 100*t.Other, 100*t.Disk, 100*t.Stolen, 100*t.Idle, t.YardstickMS, 100*t.Last)
		}
		for _, role := range procs.Roles {
			m := p.Machines[role]
			if m == nil {
				continue
			}
			row(fmt.Sprintf("%d of role %s", m.Count, role), m.All)
			row("the busiest", m.Busiest)
			if m.Stragglers.Last > 0 {
				row("the 5% most often last", m.Stragglers)
			}
		}
	}
	fmt.Fprintln(table)
}
