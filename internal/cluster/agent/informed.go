package agent

import "time"

// informedFor is less than the silence after which a delete stops waiting for a gateway.
const informedFor = 2 * heartbeatInterval

// Informed reports whether a gateway's current map lists every delete that has returned.
// Control lets none return until each gateway that it has lately heard from has received it.
func (a *Agent) Informed() bool {
	sent := a.answered.Load()
	if sent == nil || time.Since(*sent) >= informedFor {
		return false
	}
	received, current := a.received.Load(), a.Current()
	return current != nil && len(current.Deletions) == len(received.Deletions)
}
