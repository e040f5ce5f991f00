package procs

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/shardlight/shardlight/internal/base/sleep"
)

// Machine is what a machine with one member did in each second.
type Machine struct {
	Name, Role string
	Cores      int
	// Yardstick is the time that one core took for a fixed piece of work, before the run.
	Yardstick time.Duration
	Seconds   []MachineSecond
}

// MachineSecond is a machine's second that begins at Unix. Times are in seconds, over all cores.
type MachineSecond struct {
	Unix int64
	// Member and MemberKernel are the member's own time, in its code and in system calls.
	Member, MemberKernel float64
	// Busy is all the time that the cores worked, the member's included.
	Busy float64
	// Disk is idle time while a thread waited for a disk, and Stolen the time that a virtual machine's host kept.
	Disk, Stolen, Idle float64
}

func (s MachineSecond) minus(t MachineSecond) MachineSecond {
	return MachineSecond{t.Unix, s.Member - t.Member, s.MemberKernel - t.MemberKernel, s.Busy - t.Busy, s.Disk - t.Disk, s.Stolen - t.Stolen, s.Idle - t.Idle}
}

// WatchMachine records the machine of the cluster's one member, from start on. It needs Linux.
func (c *Cluster) WatchMachine(ctx context.Context, name string, start time.Time, duration time.Duration) (Machine, error) {
	machine, pids := Machine{Name: name, Cores: runtime.NumCPU(), Yardstick: yardstick()}, []int{}
	for role, members := range c.byRole() {
		for _, m := range members {
			machine.Role, pids = Roles[role], append(pids, m.PID)
		}
	}
	if len(pids) != 1 {
		return machine, errors.New("to watch a machine, give the process ID of exactly one member")
	}
	var before MachineSecond
	for at := start; !at.After(start.Add(duration)) && sleep.Until(ctx, at); at = at.Add(time.Second) {
		total, err := readMachine(pids[0], at.Unix())
		if err != nil {
			return machine, err
		}
		if at.After(start) && total.Member >= before.Member { // Otherwise the member has ended.
			machine.Seconds = append(machine.Seconds, total.minus(before))
		}
		before = total
	}
	return machine, nil
}

// readMachine returns the totals since the machine, or the member, started.
func readMachine(pid int, unix int64) (MachineSecond, error) {
	const ticksPerSecond = 100
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return MachineSecond{}, err
	}
	stat, err := fs.Stat()
	cpu := stat.CPUTotal
	total := MachineSecond{Unix: unix, Member: -1, Busy: cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, Disk: cpu.Iowait, Stolen: cpu.Steal, Idle: cpu.Idle}
	if member, err := fs.Proc(pid); err == nil {
		if own, err := member.Stat(); err == nil {
			total.Member, total.MemberKernel = float64(own.UTime)/ticksPerSecond, float64(own.STime)/ticksPerSecond
		}
	}
	return total, err
}

// yardstick is the best of several sorts of the same 2 MiB of numbers.
func yardstick() time.Duration {
	times, numbers := make([]time.Duration, 7), make([]uint64, 1<<18)
	for i := range times {
		random := rand.NewPCG(1, 1)
		for j := range numbers {
			numbers[j] = random.Uint64()
		}
		began := time.Now()
		slices.Sort(numbers)
		times[i] = time.Since(began)
	}
	return slices.Min(times)
}
