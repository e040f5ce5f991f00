package sum

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// countPart is the counts of one shard's own lines, or of one diverted batch. Counts,
// statistics and patterns are all sums of such parts, which together have each line once.
type countPart struct {
	// shard holds the lines.
	shard  line.ShardID
	table  msg.Table
	states []byte
	// reply is the shard's, or nil for a diverted batch.
	reply *msg.Counts
	// narrowed says that the part has only the values of the counter's only.
	narrowed bool
}

// eachPart visits the parts of the latest replies, until one is a refusal or visit fails.
func (n *counter) eachPart(visit func(countPart) error) error {
	for shard := range line.ShardID(len(n.shards)) {
		reply := n.ledger.Reply(shard)
		if reply == nil {
			continue
		}
		if err := refusalIn(reply); err != nil {
			return err
		}
		if err := visit(countPart{shard: shard, table: reply.Table, states: reply.States, reply: reply, narrowed: n.isNarrowed(shard)}); err != nil {
			return err
		}
	}
	for shard, d := range n.ledger.Apart {
		if err := visit(countPart{shard: shard, table: d.Table, states: d.States}); err != nil {
			return err
		}
	}
	return nil
}
