# A later copy of a batch replaces an earlier one

**Decision.** Every acknowledgement keeps its lines for a retention. A copy that arrives over a *grace* after the stored one is appended at a position of its own,
and the same commit adds the earlier position to the store's *mask*. Replicas fetch any later arrival, so all converge on the latest.
This is also the first step towards a batch index, which datasets and an archive need.

## The problem

A log could not hold a batch twice, and a batch kept its first arrival until that expired. So a late resend had to [wait for a rewrite](../replaced/expired-copies.md), go to another shard,
or be deferred by a peer. Each needed to know which copy was the first, and nothing records that. Five bugs stayed open:
[a second restore](../bugs/fixed/bug-second-restore-keeps-first-arrival.md), [a diversion](../bugs/fixed/bug-resend-after-diversion-goes-early.md), [a middle copy](../bugs/fixed/bug-third-replica-keeps-middle-copy.md),
[a stranded shard](../bugs/fixed/bug-late-retry-strands.md) and [a small cluster](../bugs/fixed/bug-resends-use-up-a-small-cluster.md). [Renewing in place](../replaced/renewals.md) mended most, and broke tails, trims and marks, which take a position to have one arrival.

## The rules

| Who | Rule |
| --- | --- |
| gateway | A write says `Since`: its arrival less the grace, or the horizon if that is later. A restore gives the backup's arrival |
| store | A copy from `Since` on stands for the write. Otherwise it appends, and masks |
| replica | A listing gives each entry's arrival, masked or not. A copy that arrived earlier counts as missing |
| control | The horizon trails by the retention and the grace |
| tail | It reads masked copies too, and passes over a copy whose earlier one came during its own life |

A copy that stands arrived at most a grace before the write, and lasts a grace longer than the retention. That is the promise.
For replication, "holds a batch" now means "holds a copy with this arrival or a later one". That set only grows, as before, so the protocol's model is unchanged:
each arrival is one of its batches. No entry ever changes, so cursors and marks stay true.

## Options

Only the choices in bold were built.

| Question | Options |
| --- | --- |
| the grace | None is exact, but stores every plain retry twice, just when the cluster is overloaded. A sixteenth of 14 days costs everybody 21 hours of disk. **A sixteenth, and at most an hour** costs 0.3%, and stays exact if the retention is later changed to anything from 16 hours up |
| a grace in pulls too | Replicas would differ for good, the horizon would need two graces, and a mark could not say how long its batch lasts. **None**: a replica stores a second copy only if it took an attempt that its peers missed |
| with no retention | An hour's grace would let an import that is rerun daily fill the disk, since nothing expires. **Any copy stands**, so a retention that is set later counts from the stored arrival |
| where the mask lives | With each segment, every seal, merge and rewrite would have to carry it along. **By position, in the log**, none of them knows of it. A salvage and a copied segment work it out again, from the IDs |
| its form | Deleted lines are lists of rows, at 4 bytes each, which a rerun import would make too long. **Sorted blocks of positions**, copied on write, and a remembered bitmap for each table that they touch |
| what a tail shows | Skipping every later copy hides a resend from a tail that began after the first, which is how renewals failed. Showing every one repeats lines. **The first copy since the tail began** |

## What went wrong

**Pages lost lines.** A segment ranks its lines by time, then batch, then index. Two copies of a batch made that 0 1 2 0 1 2 among lines of one time, and a scan that resumed there skipped some.
The store's model passed, since it scanned only whole ranges and seldom put two copies in one segment. The simulation failed 6 of its first 1,200 seeds. Copies' lines now alternate, and the model finds the bug when it is put back.

**Field names obeyed the mask at first,** by reading them from the unmasked rows. One masked batch then took a segment of 600,000 lines from 0.02 ms to 36 ms.
A masked copy has the same names and times as its successor, so that was taken out.

**A wrong guess** was that the mask could be a part of `segment.Hidden`. A tail that is behind must read a masked copy, and erasing must not take one for deleted text, so they are two things.

## Evidence

On real processes, one shard had a retention of 80 s and 6,000 requests of 2 lines. After 30 s every other one was resent, with a node paused. Renewals failed at this.

| | |
| --- | --- |
| the 3,000 resends | all got 200, in 7 s |
| a tail from before the first sends, and one from between | 12,000 and 6,000 lines, with no repeat and no gap |
| a backup, and a restart of all three nodes | 0.2 s and 1 s |
| the count | 12,000, then 6,000 until at least 88 s after the resends began, then 0 |

`BenchmarkMaskedCount` counts a segment of 600,000 lines in 2,000 batches, twice each on a crowded AMD EPYC. With no mask a search makes one comparison with nil for each table.

| masked batches | µs | µs, the first time after the mask changes |
| --- | --- | --- |
| 0 | 56 to 86 | |
| 1 | 63 to 75 | 152 to 155 |
| 1,000 | 65 to 83 | 1,460 to 1,580 |

The simulation gives each acknowledgement a floor, and requires a copy from then on at every audit, barrier and backup. It allows no 503 for a resend.
No seed failed of 5,000 each from 520,000,000 and 570,000,000 with `-retention`, 1,000 each with `-rollbacks` and `-delete` too, and 1,500 with no flag.
All 14 planted bugs of these rules were found: 12 within 8 seeds, a salvage that masks nothing in 97, and a restore that keeps an earlier copy in 864.

## What is left

- A masked copy keeps its room until its segment expires. A request that is resent every hour is stored as often as one with no key.
- If damage takes a batch's last copy, the earlier stays masked, and the replica fetches the batch like any that it has lost.
- Replicas that took different arrivals under an earlier release keep them, until the batch is listed or written again.

Of the batch index, there is the type and the mask. `store.Index` is the one place where positions, IDs, times, arrivals, tags and datasets are looked up. `segment.Mask` is any set of positions,
and `Plan.Masking` applies one to scans and counts. These remain:

1. **A file of its own.** `Index` still reads entries from the segments' batch tables. So a segment is still a run of one replica's positions, though it [may have gaps](../cluster/datasets.md).
   Adopting a shared segment needs entries that outlive their segment, and a map from positions to a segment's batch numbers, in `Index.part` and `Mask.rowsIn`.
2. **Freeing masked copies early,** which follows from the first.
3. `BatchTimes` and `LinesBefore` still walk the segments themselves, and `replica.recent` keeps its own copy of the last 4,096 entries.
