# A failure during a move leaves two replicas on one machine, which acknowledges alone

State: fixed

**Found by** an independent tester of the core.
**How it showed.** A replica was moving between two nodes of one machine when another member died. The shard ended up healthy with both, and lost lines with that machine.
**Cause.** A learner was checked only against the members that were meant to stay, and the count of confirmations knew nothing of machines.
**Fix.** The planner drops a learner that shares a machine with any remaining member. Every confirmation names the machine that its node runs on, and `Quorum.Add`,
which every write and restore goes through, needs two different ones. That holds in any state of a move, whatever the map says.
**Cost.** Such a learner's copy is thrown away.
**Test.** `TestALearnerNeverJoinsAMemberOfItsOwnMachine` in `internal/cluster/placement/trouble_test.go`, and
`TestTwoConfirmationsFromOneMachineSaveNothing` in `internal/replication/replica/quorum_test.go`.
