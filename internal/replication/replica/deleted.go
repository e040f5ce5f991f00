package replica

import "github.com/shardlight/shardlight/internal/rpc/msg"

// withoutLaterDeletions returns a peerRequest that gives its asker the new epoch in place of any lines, if
// that epoch demands more deletes than the asker knows of. Those lines may have been blanked, and the asker would show them so.
func (q peerRequest) withoutLaterDeletions(known int) peerRequest {
	guarded := q
	guarded.reply = func(m msg.Message) {
		if q.r.config.Deletions > known {
			q.refuse(msg.ReasonEpoch)
		} else {
			q.reply(m)
		}
	}
	return guarded
}
