# Returning nodes undo a loss that was accepted on an old map, and the lines saved since are deleted

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** Control was recovered from nodes that had missed a repair, and `accept-loss` started the shard over in epoch 4. When the other nodes
returned with epoch 5, the doubt vanished, and the new members deleted their replicas. Every line saved since was gone, and answers were complete.

**Cause.** `accept-loss` took the next epoch that control knew of. It is the one change that asks none of the absent nodes, so they may know a later one. The higher epoch wins a merge.

**Fix.** `accept-loss` takes the time, in Unix seconds, as its epoch if that is higher. Epochs come far less often than seconds, so it outranks any history that control has missed.
The returning nodes then see a loss that was accepted without them, and are copied before they are released.

**What failed or was guessed wrong.** These were only reasoned about:

- Refusing while nodes are unheard. Those are the very nodes that the operator is giving up.
- Jumping only then. Control can be behind without knowing it, after `end-recovery` or on old disks.
- A fixed jump. Two losses on two old maps would take the same epoch.

A loss that control has missed, on a later clock, [took a further fix](bug-second-loss-on-an-earlier-clock.md), which also made the unit microseconds.

**Cost.** After an accepted loss, a shard's epoch has ten digits, and takes 4 more bytes wherever it is sent.

**Test.** `TestAnAcceptedLossOutranksEpochsThatControlHasMissed` in `internal/cluster/placement`. On real processes, all three sets of lines are now kept.
