# Adding shards without moving a line

**Decision.** A keyed batch's earliest timestamp decides how many shards its ID is hashed over. Each growth names a time, and
the few later times that the old shards already hold. Old shards learn of the growth with an epoch, and tell stale gateways in their replies.
[Replication](../../docs/replication.md#adding-shards) has the stages.

## The problem

A pilot got 3 shards and could never use more than 9 nodes. Adding entries to the map is easy. Two things are not:

- A keyed batch's home was its ID modulo the number of shards. A retry after the change would be stored twice. Searches would hide that, and counts would not.
- No promise had depended on a fresh map. A gateway that knows 3 shards of 30 gets 3 good replies, and would call that complete.

## Options for a keyed retry

Only the last was built. The others were reasoned about.

| option | why not |
| --- | --- |
| Hash anew, and mark each moved batch as diverted from its old home | Exact, but nine batches in ten are diverted for good, and each adds a table to every count that covers it |
| Ask the old home before each write | Three shards would take a lookup for every batch of a fleet. A copy that was never acknowledged may be on the one replica that is away |
| Switch by arrival | A retry arrives anew. Only the ID and the timestamps are the same in every attempt |
| Switch by timestamp alone | A host whose clock is ahead has already stored batches past the switch. With that bug planted, the simulation counts a line twice |
| Switch after the latest stored timestamp | One host a year ahead delays the growth by a year |
| Write as diverted while the switch is undecided, so that nothing waits | A batch could then name two homes, and the count's rule has room for one |
| **Switch by timestamp, except for surveyed spans** | Costs nothing after the change. A backfill stays on the old shards |

The price is a commit in two phases. If all of control stops in the tenth of a second for which the shards are fenced, keyed senders wait until it returns.

## Options for a stale gateway

| option | why not |
| --- | --- |
| Wait for every gateway to confirm the map | Control does not know every gateway, and one that is cut off would stop the growth |
| Nodes give the number from their own maps | A node with an old disk has an old map |
| **The number rides in the shard's epoch** | Both ends of a barrier have one epoch, so the existing proof covers it |

Gateways search the new shards for 2 s before any replica speaks of them, so no answer in a healthy cluster is partial.
Only a shard's first reply counts, so an export that began before the change stays complete.

## Restores

In another cluster, every batch goes to the home that a keyed retry would get. So overlapping backups with different numbers of shards meet in one place.
I first meant to keep a batch's shard when the numbers matched. Then a restore that is repeated after a growth stores unkeyed batches twice.
In its own cluster a batch goes back to its shard, since an unkeyed one may still be there.

## Evidence

| run | result |
| --- | --- |
| `-long 2500 -first 251000000 -grow`, `-long 1000 -first 252000000 -grow -retention`, and seeds 0 to 1,499 with `-grow` | No wrong answer, in 5,000 seeds and 233,000 faults. One seed fails on availability; see below |
| 10 planted bugs (`sim/growth_test.go`) | Nine are found within 169 seeds. The one in restores takes 799, with `-retention` |
| `go test ./internal/cluster/control -run AClusterGrows -grow-to 30`: 3 nodes and shards to 30, beside a killed node, a killed controller and a paused gateway | 2,321 keyed requests, each sent twice, count as their 46,420 lines, also after control is emptied. A tail shows each line once. Of the later lines, each shard took 860 to 1,520, where chance gives 1,125 with a deviation of 150 |
| `fault run --faults 'grow/*'`, and with `restore/*` | No rule broken |

Seed 251002351 fails the check beside a stuck shard, which delays every request so that just four rounds fit. A planned move took a replica away during the fourth.
The answer was rightly partial. The growth had ended by then, but it had caused the move. The check is unchanged, and [the gateway now passes it](stalls-and-partial-answers.md).

[A later run](growing-to-thirty.md) measured the gain in ingest and jobs a second.

## What went wrong

The first 1,000 seeds with a growth found two faults, after a crash in placing shards while a zone was down.

- I doubled a fence's time whenever it ran out, for large replicas. Beside one disk that stored nothing, a request dated ahead then waited 4 s and failed.
  Now a fence lasts 2 s at most, and a survey goes on from where the last one ended.
- A batch dated ahead was backed up, expired before the survey, was resent to a new shard, and was then restored to its old one. I had seen that case and
  thought the window too small to matter. Now a backup lies wholly before the next fence, and a restore moves the batches whose times a later growth gave away.

## What is left

- Placement counts replicas and assumes that they are of one size. After a growth the old ones are larger, until retention passes it.
- A node that was released while down, and is made a learner before it deletes its files, brings back batches that no survey saw. That matters only for one that was
  dated ahead, never acknowledged, and resent.
- No planted bug covers the refusal of keyed batches by a replica that no peer has answered yet. [The growth's model](growing-to-thirty.md#the-model) shows that the rule is needed.
- The simulation has no tails, and its control never loses a growth. Tests on real processes, the fault tool and `TestAMergeNeverUndoesAGrowth` cover those.
