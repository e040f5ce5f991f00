package search

import "github.com/shardlight/shardlight/internal/read/fanout"

// Now returns the cluster's time, in Unix nanoseconds, as well as the gateway knows it without waiting.
func (s *Service) Now() int64 {
	now, _ := s.cluster.WallClock(fanout.Now())
	return now
}

// Now is Service.Now.
func (c *Call) Now() int64 {
	c.closeDoor()
	return c.service.Now()
}
