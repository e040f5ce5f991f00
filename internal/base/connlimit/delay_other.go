//go:build !linux

package connlimit

import "time"

// Delays knows nothing on this system.
func (*Conn) Delays() (sinceReceived, roundTrip time.Duration) { return 0, 0 }

// Taken is not known on this system.
func (c *Conn) Taken() uint64 { return 0 }
