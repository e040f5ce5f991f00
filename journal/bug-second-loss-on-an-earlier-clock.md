# An accepted loss is undone by an earlier one that control has missed, if its clock has gone back

State: open

**Found by** the author of the fix for [a loss on a recovered map](bug-loss-on-a-recovered-map.md).

**How it shows.** Control recovers from a map that lacks an accepted loss, and you accept another while its clock shows an earlier time than it did at the first. When the nodes of the first return, their map wins the merge.
That is the state in which the new members were seen to delete their replicas, with the lines saved since.

**Cause.** A loss takes the time as its epoch, and the higher epoch wins.

**Left to try.** A merge could notice two losses of which neither knows the other, and copy both sides' members before it releases any. It was not built.

**Test.** `TestAnAcceptedLossOutranksOneThatControlMissedOnALaterClock` in `internal/cluster/placement` shows the merge.
