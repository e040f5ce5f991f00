package search

import "github.com/shardlight/shardlight/internal/read/fanout"

// Now returns the cluster's time, in Unix nanoseconds, as well as the gateway knows it without waiting.
func (c *Call) Now() int64 {
	now, _ := c.service.cluster.WallClock(fanout.Now())
	return now
}
