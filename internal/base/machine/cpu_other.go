//go:build !linux

package machine

import "time"

// ThreadCPU reports that the thread's processor time is not known.
func ThreadCPU() (time.Duration, bool) { return 0, false }
