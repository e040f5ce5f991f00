# Growths that stood still, and answers that were needlessly partial

**Decision.** A gateway judges silence by each attempt, keeps a round's last chance open, and gives a late round as long as every reply is taking.
Control sets no fence that a retired node cannot store. A growth still waits for a node that is unheard after control has lost its state, and `status` now says so.
Two of the simulation's judges were wrong, and are replaced.

These are 20 of the seeds that [long runs](../testing/hundred-thousand-seeds.md) had left failing. All but 4410045969 still failed at d627d13, and all pass at 5924ec8.

## Twelve in recovery

The message was that a shard took no write, after a restart beside a disk that stores nothing, or beside a full member and a dead one. Both had one cause.
The judge let a growth stay unfinished if any node had been destroyed, and then waited for a write to a shard that was not open. The old shards saved throughout.

| seeds | why the growth was unfinished | what changed |
| --- | --- | --- |
| 4410000584, 4410077164, 4410095694, 5520000364, 5520004104, 6630004399, 6630044124, 6630080804 | Control had lost state, and the destroyed node never reported. The wait is meant: that node may know that the growth had opened | `status` blamed replicas, though all were healthy. It now names the node, and `end-recovery`. The simulated operator runs that |
| 4410091949, 6630047184, 6630080164 | It was in its 2 s of being searched when the disk broke. With no spare, the node stayed retired, and could not store a fence. **Control set and lifted one every 4 s**, each time with a new epoch for every old shard | No fence is set until every node with files can write (d098897). `status` names the node |
| 4410045969 | It needs d80ccf8, and was not replayed there | |

The earlier guess was to have the judge pick among open shards. That would have hidden the fences, and left growths beside a destroyed node unjudged. Instead **every growth must now finish**
before a lasting fault begins. That change alone makes all these seeds pass, so `TestNoFenceIsSetWhileARetiredNodeCouldNotStoreIt` holds the mend.

Two ways to wait less were only reasoned about.

| option | why not |
| --- | --- |
| Go on without an unheard node, if no replica has a later fence | It is safe only if the last fence was lifted before control lost its state, which the map does not record. The operator must run `end-recovery` anyway, or retention deletes nothing |
| Survey without a retired node | If it returns, it brings batches that no survey saw. With a third working machine it is soon replaced and released, and with two, new shards gain nothing |

## Eight partial answers

The traces show messages as they arrive, so a request to a paused node is invisible. Printing the gateway's own decisions gave the first two causes.

| seeds | cause | mend (996b7a8) |
| --- | --- | --- |
| 4410035382, 6630032889 | A node was paused just as a move closed another's connection. That forgives each node that the other has ever relayed to, so the paused one no longer seemed silent. The shard was in debt for [lost hedges](../searching/slow-groups.md), which only silence overrides, so no second replica was asked | An attempt is silent from its start, or from its node's last word |
| 95001371 | The node had spoken to another search 0.2 s before the halfway mark. The last chance was looked at once, and lost | It is looked at again, 16 times in a patience |
| 251002351, 4410023346, 4410025783, 6630079816 | Every request took 350 ms, and a planned move cost one more. The last round then had 200 ms of patience, with 500 ms left | A shard that has answered gets 5/4 of the search's median, up to 9/10 of the timeout |
| 4410087694 | The judge. It cuts off a zone if every shard has two members outside. Only two zones were left, and 0.1 s later a planned move put two inside | It stops demanding service after a planned move into the zone, if there are fewer than three zones. A repair is not excused |

`scatter/late_test.go` has a test for each of the three mends, which fails without it. The models of overload in that package pass unchanged.
For the third, holding the planner still during the question was only reasoned about. It would have weakened the judge, when the gateway had the time all along.
Two moves in one such search would still need 2.1 s, and fail the check.

## Afterwards

| fresh seeds, at 5924ec8's code | result |
| --- | --- |
| 2,500 from 7,710,000,000, with `-grow` | none fails. In 19 the operator ends a recovery for a growth |
| 6,000 from 7,720,000,000 | 7720002200 ends with two lost replicas that wait for each other, after repeated rollbacks of one disk. No growth or search is at fault |

At the earlier rate, 8,500 seeds would have shown about one of these failures, so that run shows only that the mends broke nothing common.
Fifteen planted bugs of searches, cuts, moves, full disks and growth are still found, each within 285 seeds.

## A salvage that held a batch twice

Of 9,000 more seeds at 5e17dcb, 7730003303 failed: a shard was missing for a "malformed frame of lines". One replica had sent a line twice, so **a count would have been wrong**.
It had [trimmed](../replaced/expired-copies.md) a segment, failed to remove it, and saved one of its batches anew. Then it started with damage, and the salvage took every segment on the disk.
At an unlanded commit, 7200001509 fails in the same way, and 7710040273 and 7710067334 do count lines twice. All four pass with only this mend added (ce00962).

The mend was to leave out a segment that has a batch which is also at a later position. A salvage now [masks](../storage/batch-index.md) that batch instead. It looks only at unlisted segments, unless the log is corrupt.
Then it reads every segment's list of batches, which was not timed. The other options were only reasoned about.

| option | why not |
| --- | --- |
| Of two segments that overlap, keep the later | A segment that expired whole overlaps nothing |
| Leave out what has expired | The horizon is in the log, which may be what was lost |
| Take no write until old segments are durably removed | One file that cannot be removed would stop the replica |
