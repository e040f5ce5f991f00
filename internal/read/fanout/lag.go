package fanout

import "time"

// Lag returns how long a search may now have to wait for a processor.
func (c *Cluster) Lag() time.Duration { return c.lag.At(Now()) }
