# Lines that were sent again just after their delete could stay hidden

State: fixed

**Found by** [the simulation's retries](../../testing/checking-receipts.md), in 2 of 4,000 seeds.

**How it showed.** A delete took some lines of a request that had precise times and no key. The request was sent again, and acknowledged, and those lines stayed hidden. It needed a second delete at the same moment.

**Cause.** Such a request keeps its old IDs only if a replica says that no delete has touched its batches. The gateway says how many deletes there are, and a replica with fewer records gives no verdict.
But nodes fetch records in any order. A replica that lacked the first delete's record, and had the second's, had enough by that count, and called the batch intact.

**Fix.** A node applies deletes only up to the first whose record it lacks, so a set of N deletes is always the first N of the map's list. `Map.ApplicableDeletions` is the one place that makes such a set.

**The first fix was too narrow.** It gave that one verdict only while a replica had every record, so that a slow record would not hold back the erasure of later deletes. But five other checks also compare counts:

| check | with a gap in a node's records |
| --- | --- |
| The barrier of a search, and that of a backup | Safe, but only because control lists a delete and fences it in one map, so the epoch demands the whole list |
| The report of erasure | Safe: it needs the whole list of the node's map |
| The number of deletes that an archived segment needs | **Wrong.** A node with only the second record blanked its lines, and wrote 1. A replica that knew only of the first delete then passed the check that guards cold searches, recovery and votes against blanks which it cannot explain |
| A flush of the archive | By reading, it passed with a later record in place of the one that the gateway meant |

Holding back later erasures costs little. A node that lacks a record answers no search and is not ready, and its erasure was not reported before either.

**Merged lists.** A recovery of control can reorder the list. The merged list is then longer than any list that lacks one of its deletes, and the new epoch demands all of it. Control lists no new delete until it has heard every node.

**Tests.** `TestALaterDeleteDoesNotStandForOneThatANodeLacks` in the simulation, `TestANodeAppliesNoDeleteAfterOneWhoseRecordItLacks` in `cluster/deletes`,
`TestASegmentHasNoBlanksOfDeletesBeyondItsCount` in `cluster/archive`, and `TestMergedListsOfDeletesHaveEqualLengthsOnlyIfTheyHaveTheSameDeletes` in `model/shardmap`.
