package replica

import (
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Verdict is the outcome of a read barrier.
type Verdict struct {
	// Refusal is 0 when the replica now holds every line that was saved before
	// the read began. Otherwise the store's lines are real but may be too few:
	// serve them only as a last resort, with the shard marked missing.
	Refusal msg.Reason
	// Loss says whether saved lines may be gone from all of the shard's replicas.
	Loss msg.Loss
	// Fence says how far the cluster has grown.
	Fence shardmap.Fence
	// Deletions is how many deletes a snapshot must hide. One that hides fewer is of no use, even as a last resort.
	Deletions int
	// HadAll says that the barrier has passed, and that the store had every saved line already when the read began.
	// A snapshot that was taken at any time since then will do.
	HadAll bool

	replica *Replica // for LogMapping
}

func (r *Replica) verdict(refusal msg.Reason) Verdict {
	return Verdict{Refusal: refusal, Loss: msg.LossOf(r.config), Fence: r.config.Fence, Deletions: r.config.Deletions, replica: r}
}
