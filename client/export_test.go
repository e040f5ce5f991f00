package client

import "time"

// SetLastProbeTimeout spares a test the wait.
func (c *Client) SetLastProbeTimeout(d time.Duration) { c.lastProbeTimeout = d }
