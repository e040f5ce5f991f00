//go:build !linux

package connlimit

import "time"

// Delays knows nothing on this system.
func (*Conn) Delays() (sinceReceived, roundTrip time.Duration) { return 0, 0 }
