package procs

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardlight/shardlight/internal/sleep"
)

// Usage is what the members of one role use.
type Usage struct {
	CPU time.Duration
	// Memory is resident bytes: of all the members, and of the largest.
	Memory, Largest int64
}

// Sample is each role's usage in the second that begins at Unix.
type Sample struct {
	Unix  int64
	Roles [len(Roles)]Usage
}

// cpu reads the process's CPU clock, which is exact where /proc counts in 10 ms ticks.
func (m Member) cpu() time.Duration {
	const scheduledTime = 2 // the low bits of a clock ID, as clock_getcpuclockid(3) makes it
	var t unix.Timespec
	if unix.ClockGettime(int32(^m.PID<<3|scheduledTime), &t) != nil {
		return 0
	}
	return time.Duration(t.Nano())
}

func (m Member) statusBytes(name string) (kilobytes int64) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", m.PID))
	_, value, _ := strings.Cut(string(status), name+":")
	_, _ = fmt.Sscan(value, &kilobytes) // a dead process uses nothing
	return kilobytes << 10
}

// PeakMemory is the most bytes that any of the members has ever had resident.
func PeakMemory(members []Member) (peak int64) {
	for _, m := range members {
		peak = max(peak, m.statusBytes("VmHWM"))
	}
	return peak
}

// CPU is the time that the living members have used since they began.
func (c *Cluster) CPU() (total time.Duration) {
	for _, members := range c.byRole() {
		for _, m := range members {
			total += m.cpu()
		}
	}
	return total
}

// JoinSamples adds up those that several machines took in the same second.
func JoinSamples(samples []Sample) (joined []Sample) {
	at := map[int64]int{}
	for _, s := range samples {
		if _, ok := at[s.Unix]; !ok {
			at[s.Unix], joined = len(joined), append(joined, Sample{Unix: s.Unix})
		}
		for role, usage := range s.Roles {
			sum := &joined[at[s.Unix]].Roles[role]
			*sum = Usage{sum.CPU + usage.CPU, sum.Memory + usage.Memory, max(sum.Largest, usage.Largest)}
		}
	}
	return joined
}

// watch takes a sample each second, from start until ctx ends.
func (c *Cluster) watch(ctx context.Context, start time.Time) (samples []Sample) {
	before := map[int]time.Duration{}
	for at := start; sleep.Until(ctx, at); at = at.Add(time.Second) {
		sample := Sample{Unix: at.Unix() - 1}
		c = c.current()
		for role, members := range c.byRole() {
			usage := &sample.Roles[role]
			for _, m := range members {
				cpu, memory := m.cpu(), m.statusBytes("VmRSS")
				usage.CPU += max(0, cpu-before[m.PID])
				usage.Memory += memory
				usage.Largest = max(usage.Largest, memory)
				before[m.PID] = cpu
			}
		}
		if at.After(start) {
			samples = append(samples, sample)
		}
	}
	return samples
}
