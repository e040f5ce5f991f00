# An accepted loss is undone by an earlier one that control has missed, if its clock has gone back

State: open

**Found by** the author of the fix for [a loss on a recovered map](bug-loss-on-a-recovered-map.md).

**How it shows.** Control recovers from a map that lacks an accepted loss, and you accept another while its clock shows an earlier time than it did at the first. When the nodes of the first return, their map wins the merge.
That is the state in which the new members were seen to delete their replicas, with the lines saved since.

**Cause.** A loss takes the time as its epoch, and the higher epoch wins.

**What was tried.** A test of the replicas showed that, with an hour between the clocks, the second loss's members keep their files and are copied. They may delete them only if the winner's loss
is from no later an epoch than their own, as when the clocks are seconds apart. Either way the second doubt vanishes, so answers can be complete without the lines saved since.

In a single history, the latest doubt's epoch is the one that a replica knows, or is later than the replica's epoch. A replica that keeps its files when shown any other passed that test.
It is not merged, since it shared [a long run in which one seed failed](bug-mark-on-an-expired-position.md).

**Left to try.** Merge that rule. And a merge of maps could notice two losses of which neither knows the other, and copy both sides' members before it releases any. It was not built.

**Test.** `TestAnAcceptedLossOutranksOneThatControlMissedOnALaterClock` in `internal/cluster/placement` shows the merge.
