package fanout

import "github.com/shardlight/shardlight/internal/rpc/msg"

// A replica that reaches no peer hides only the deletes that it or the asking gateway has heard of.
// So its lines are of use only to a gateway that is sure to have heard of them all.

const reasonUninformed = "the replica reaches no other, and the gateway does not reach control, so neither can tell which lines were deleted"

// SetInformed gives the cluster what reports that the gateway's map lists every delete.
// Without it, the map is taken to. Call it before the first search.
func (c *Cluster) SetInformed(informed func() bool) { c.informed = informed }

// mayShowDeleted reports whether the answer to a last resort could have deleted lines. Call it before reading the map.
func (c *Cluster) mayShowDeleted(request msg.Message) bool {
	_, asksForNoLine := request.(*msg.FindPassed)
	return !asksForNoLine && c.informed != nil && !c.informed()
}
