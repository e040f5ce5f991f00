package rig

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// Distance is a long link between two groups of members. It keeps packets in order.
type Distance struct {
	a, b  []*Member
	cable *cable
	bytes atomic.Int64
}

// Bytes counts the packets that have crossed either way, with their headers.
func (d *Distance) Bytes() int64 { return d.bytes.Load() }

// Join makes a neighbour the cluster's remote, at the end of a link with some round trip. It returns the settings that say so.
func (c *Cluster) Join(self, name string, neighbour *Cluster, roundTrip time.Duration) (_ *Distance, settings string) {
	d := &Distance{a: slices.Clone(c.Members), b: slices.Clone(neighbour.Members), cable: newCable(roundTrip / 2)}
	neighbour.Crashes = c.Crashes
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	c.network.distance = d
	return d, fmt.Sprintf("clusters: {self: %s, remotes: {%s: {urls: ['%s'], token_file: admin.token, ca_file: ca.pem}}}",
		self, name, strings.Join(neighbour.urls(), "', '"))
}

// between returns the link if a packet must cross it, and otherwise nil.
func (n *network) between(from, to byte) *Distance {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if d := n.distance; d != nil && (has(d.a, from) && has(d.b, to) || has(d.b, from) && has(d.a, to)) {
		return d
	}
	return nil
}
