//go:build !linux

package machine

import "time"

// ThreadCPU reports that the thread's processor time is not known.
func ThreadCPU() (time.Duration, bool) { return 0, false }

// ProcessCPU returns 0, since the processor time of the process is not known.
func ProcessCPU() time.Duration { return 0 }
