package sum

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Advance begins the recount if that is due, and returns when to look again. The recount
// waits for every first reply, but once a quarter of the time has gone, for only half of them.
func (n *counter) Advance() (next scatter.Time) {
	budget := n.call.Budget
	if n.planned || n.ledger.Settled() || n.undercount == 0 || n.limits.noRecount || n.limits.takesCut {
		return budget.Deadline()
	}
	if owed := n.rounds.Owed(n.part); owed > 0 {
		impatient := budget.Arrival + budget.Timeout/4
		if fanout.Now() < impatient {
			return impatient
		}
		if n.heard < owed {
			return budget.Deadline()
		}
	}
	n.planned = true
	n.err = n.planRecount()
	if n.err == nil {
		n.askAll()
	}
	return budget.Deadline()
}

// planRecount takes memory for all values, or else chooses those to count.
func (n *counter) planRecount() (err error) {
	defer n.large.release()
	if n.limits.leaders != nil {
		n.only, err = n.limits.leaders(n)
		return err
	}
	need, possible := 0, true
	for i := range n.shards {
		if reply := n.ledger.Reply(line.ShardID(i)); reply != nil && reply.MaxUndercount > 0 {
			need += max(reply.NeedBytes, len(reply.Table))
			possible = possible && reply.NeedBytes > 0 && (!n.call.isRemote(line.ShardID(i)) || reply.NeedBytes <= msg.MaxSourceBytes/2)
		}
	}
	need += need / n.heard * (len(n.shards) - n.heard)
	first, err := n.tally(msg.MaxDictionaryValues)
	if err != nil {
		return err
	}
	worthwhile := n.limits.Values > shortList || first.values.Len() <= manyValues
	if possible && worthwhile && need <= n.limits.SecondBytes && n.call.Take(need) {
		n.held = need
		return nil
	}
	n.only, n.unlisted, err = first.leaders(max(n.limits.Candidates, 1), n.takeForLeaders()/len(n.shards))
	n.unlisted = max(n.unlisted+n.undercount-n.leastUndercount(), n.undercount)
	return err
}

// takeForLeaders takes what memory the pool can spare for the recount, whose requests list the leading values.
func (n *counter) takeForLeaders() int {
	bytes := min(secondCountBytes, maxLeaderBytes*len(n.shards))
	for ; bytes > maxLeaderBytes; bytes /= 2 {
		if n.call.Take(bytes) {
			n.held += bytes
			break
		}
	}
	return bytes
}

// leastUndercount returns how much of the undercount surely does not apply to a value that some shard has listed.
func (n *counter) leastUndercount() uint64 {
	least := n.undercount
	for i := range n.shards {
		switch reply := n.ledger.Reply(line.ShardID(i)); {
		case n.ledger.HasApart(line.ShardID(i)) || reply != nil && !reply.WholeRows:
			return 0
		case reply != nil:
			least = min(least, reply.MaxUndercount)
		}
	}
	return least
}
