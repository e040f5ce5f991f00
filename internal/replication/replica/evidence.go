package replica

import (
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// This file lists what a replica holds as evidence of rollbacks. rollback.go gives the argument.

// storedEvidence is the part that is in the replica's record.
type storedEvidence struct {
	// seen is the latest mark of each of the other sources.
	seen shardmap.Marks
	// repaired is the incarnation that last made a loss good. That excuses the lack of any earlier mark.
	repaired msg.Incarnation
	// repairedFrom is what the peers' histories were at that repair.
	repairedFrom histories
	// peersProofs are those that the peers had behind them at that repair.
	peersProofs []msg.Proof
	// proofs are the latest that would have made a rollback good, oldest first.
	proofs []msg.Proof
	// charges are as in msg.Pull, for as long as the replica is lost.
	charges shardmap.Marks
	// evidence is what a lost replica shows its peers beside their latest marks: any that those
	// have overtaken, and the marks that first told against itself.
	evidence shardmap.Marks
	// accusers are as in msg.Pull's Saved, for as long as the replica is lost.
	accusers []shardmap.Marks
}

// pendingEvidence is the part that has yet to be checked or handed on. It is kept only in memory.
type pendingEvidence struct {
	oldMarks
	debts
	// displaced has marks of the peers, by node.
	displaced map[shardmap.NodeID]displaced
}
