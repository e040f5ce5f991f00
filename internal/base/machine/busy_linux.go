package machine

import (
	"bytes"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Ticks returns how long the processors on which this process may run have been idle, and how long they have
// existed, in the system's own unit. Time that a host gave to other guests is not idle. Both are 0 if the system does not tell.
func Ticks() (idle, all int64) {
	var allowed unix.CPUSet
	stat, err := os.ReadFile("/proc/stat")
	if err != nil || unix.SchedGetaffinity(os.Getpid(), &allowed) != nil {
		return 0, 0
	}
	return ticksIn(stat, allowed.IsSet)
}

func ticksIn(stat []byte, allowed func(cpu int) bool) (idle, all int64) {
	const idleColumn, ioWaitColumn, columns = 3, 4, 8 // Later columns repeat earlier ones.
	for row := range bytes.Lines(stat) {
		row, isCPU := bytes.CutPrefix(row, []byte("cpu"))
		name, rest, _ := bytes.Cut(row, []byte(" "))
		if !isCPU {
			break
		}
		if cpu, err := strconv.Atoi(string(name)); err != nil || !allowed(cpu) {
			continue
		}
		fields := bytes.Fields(rest)
		for i, field := range fields[:min(len(fields), columns)] {
			ticks, _ := strconv.ParseInt(string(field), 10, 64)
			all += ticks
			if i == idleColumn || i == ioWaitColumn {
				idle += ticks
			}
		}
	}
	return idle, all
}
