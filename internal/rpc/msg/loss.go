package msg

import (
	"cmp"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// Loss sums up a shard's accepted losses. It is zero if there never was one.
type Loss struct {
	// Reason says why saved lines may be gone. It is empty once an operator has acknowledged that.
	Reason string
	// Until is a time, in Unix nanoseconds, before which those lines were saved.
	// It is 0 once retention would have deleted them.
	Until int64
	// Epoch is the one in which the latest loss was recorded.
	Epoch shardmap.Epoch
}

// LossOf returns what a shard's configuration says of its losses.
func LossOf(s shardmap.Shard) Loss {
	doubt := s.LastDoubt()
	loss := Loss{Until: doubt.Until, Epoch: s.Doubted}
	if s.InDoubt() {
		loss.Reason = cmp.Or(doubt.Explain(), "lines may have been lost")
	}
	return loss
}

// Join returns what two accounts of a shard's losses say between them.
func (l Loss) Join(other Loss) Loss {
	return Loss{Reason: cmp.Or(l.Reason, other.Reason), Until: max(l.Until, other.Until), Epoch: max(l.Epoch, other.Epoch)}
}

// walk takes three fields.
func (l *Loss) walk(c *pb.Codec) {
	pb.String(c, 1, &l.Reason)
	pb.Int(c, 2, &l.Until)
	pb.Uint(c, 3, &l.Epoch)
}
