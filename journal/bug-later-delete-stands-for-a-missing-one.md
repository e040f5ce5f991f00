# Lines that were sent again just after their delete could stay hidden

State: fixed

**Found by** [the simulation's retries](checking-receipts.md), in 2 of 4,000 seeds.

**How it showed.** A delete took some lines of a request that had precise times and no key. The request was sent again, and acknowledged, and those lines stayed hidden. It needed a second delete at the same moment.

**Cause.** Such a request keeps its old IDs only if a replica says that no delete has touched its batches. The gateway says how many deletes there are, and a replica with fewer records gives no verdict.
But nodes fetch records in any order. A replica that lacked the first delete's record, and had the second's, had enough by that count, and called the batch intact.

**Fix.** A replica gives that verdict only while it has the record of every delete in its own map.

**Not chosen.** A node could apply records only in order, so that every count of them meant the first so many. One slow record would then hold back the erasure of all later deletes.

**Test.** `TestALaterDeleteDoesNotStandForOneThatANodeLacks` in the simulation.
