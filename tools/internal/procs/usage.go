package procs

import (
	"context"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/testing/process"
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

// PeakMemory is the most bytes that any of the members has ever had resident.
func PeakMemory(members []Member) (peak int64) {
	for _, m := range members {
		peak = max(peak, process.PeakMemory(m.PID))
	}
	return peak
}

// CPU is the time that the living members have used since they began.
func (c *Cluster) CPU() (total time.Duration) {
	for _, members := range c.byRole() {
		for _, m := range members {
			total += process.CPU(m.PID)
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
				cpu, memory := process.CPU(m.PID), process.Memory(m.PID)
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
