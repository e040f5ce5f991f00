# After an upgrade, nodes that 0.1.0 gave up delete the last copies of lost lines

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** A loss was accepted under 0.1.0, and the cluster was upgraded. The two given-up nodes were then started, as the manual says. Each deleted
its replica within a second, with 100 acknowledged lines that were nowhere else.

**Cause.** A replica keeps its files if the shard's latest doubt has a later epoch than its own record. A map of 0.1.0 has doubts, but no epoch for them.

**Fix.** With no such epoch, the replica compares the doubts themselves. If the map has a later one than its record, it is given up, and the members copy it first.

**What failed or was guessed wrong.** Counting such a doubt as later than any epoch was only reasoned about. Every later move would then have had its old member given up.

**Cost.** None.

**Test.** `TestANodeGivenUpByTheFirstReleaseGivesBackItsLines` in `internal/replication/replica`. On real processes, all 200 lines now come back.
