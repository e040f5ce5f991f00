package search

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
	for i := range n.shards {
		s := &n.shards[i]
		if s.reply == nil {
			continue
		}
		if err := refusalIn(s.reply); err != nil {
			return err
		}
		part := countPart{shard: line.ShardID(i), table: s.reply.Table, states: s.reply.States, reply: s.reply, narrowed: s.answered.secondPass && n.only != nil}
		if err := visit(part); err != nil {
			return err
		}
	}
	return n.eachDiverted(func(shard line.ShardID, d *msg.DivertedCounts) error {
		return visit(countPart{shard: shard, table: d.Table, states: d.States})
	})
}
