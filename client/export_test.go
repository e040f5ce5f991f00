package client

import (
	"net/http"
	"time"
)

// SetLastProbeTimeout spares a test the wait.
func (c *Client) SetLastProbeTimeout(d time.Duration) { c.lastProbeTimeout = d }

// Transport lets a test replace the network.
func (c *Client) Transport() *http.Transport { return c.http.Transport.(*http.Transport) }
