package fanout

const reasonCutOff = "this gateway reaches neither control nor every node, and cannot tell whether those have accepted a loss and saved more lines"

// SetStanding gives the cluster what reports that the gateway has missed no accepted loss.
// Without it, none is taken to be missed. Call it before the first search.
func (c *Cluster) SetStanding(hasStanding func() bool) { c.hasStanding = hasStanding }

// cutOff reports whether the gateway lacked its standing when the search began, and still does.
func (f *Fanout) cutOff() bool { return !f.stood && !f.cluster.hasStanding() }
