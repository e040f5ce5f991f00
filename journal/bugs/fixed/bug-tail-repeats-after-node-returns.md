# A busy tail repeats a line when the only node that had it returns

State: fixed

**Found by** an independent tester of the core.

**How it showed.** A write reached one replica, the tail showed it, and that node was killed. The tail then passed 15,000 batches. Over 30 s later the node
returned, or the sender retried with its key, and the line was shown again, with no gap.

**Cause.** [When no replica remembers the log](bug-tail-stays-blind.md) in which forgotten batches lie, the tail placed them, after 30 s, before the end of a live log.
That is true only of batches that two replicas held. For the others it assumed that a retry comes within 30 s, but neither a retry nor a node's return is bounded.

**Fix.** A batch now settles only once another member has said that it holds it. Batches that are forgotten before they settle have a span of their own,
which never gets a new place. It stays in doubt until a replica holds that log's prefix again.

**Cost.** A tail that passes over 8,192 batches within 8 s, and whose replica then dies for good, leaves out late lines that are as old as those batches, with a gap.
While it passes such lines its rounds take about 600 ms, since every replica is tried first.

**Test.** `TestABatchWhoseOnlyCopyWasAwayIsNotRepeated` in `internal/read/explore`, and `TestOnlyWhatAPeerHasCopiedIsHeldForLong` in `internal/replication/replica`.
