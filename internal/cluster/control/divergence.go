package control

import "time"

// Raft assumes that no disk goes back. If most of control's do, they can elect a leader that lacks entries which
// another member has committed. That member goes on confirming the leader's entries, and stores none of them.

// divergence tells when a follower's history is no longer its leader's.
type divergence struct {
	revision int64
	stuck    time.Duration // counted in probes, so that a pause adds nothing
}

// observe takes the follower's revision, and the one that the leader had afterwards, or 0 if it did not say.
// It reports whether the two have diverged.
func (d *divergence) observe(own, leaders int64) bool {
	if leaders == 0 || own == leaders || own != d.revision {
		*d = divergence{revision: own}
	} else {
		d.stuck += probeInterval
	}
	return leaders != 0 && own > leaders || d.stuck > leaderlessPatience
}
