// Package machine tells a process what it has to run on.
package machine

import "github.com/KimMachineGun/automemlimit/memlimit"

// MemoryBytes returns the machine's memory, or the limit of the process's cgroup
// if that is less. It returns 0 if the system tells neither.
func MemoryBytes() int64 {
	total, _ := memlimit.FromSystem() // A failure gives 0.
	limit, err := memlimit.FromCgroup()
	if err == nil && (total == 0 || limit < total) {
		return int64(limit)
	}
	return int64(total)
}
