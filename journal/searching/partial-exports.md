# End an export where a shard stops

**Decision.** An export that loses a shard midway ends at that shard's watermark, partial, with a `next`. So does a resumed one whose
shard is still missing. Only a shard that gives nothing on the first page is left out.

## The problem

An export whose shard stalled ended at 2,048 of 300,000 lines with no `next`, which says that nothing can follow. The merge had
excluded the shard, run out of other lines, and counted that as the end.

## Options

- **Go on without the shard, and keep a position for each shard in the cursor.** This was written and then dropped. The later page
  would begin among the times of the earlier one, and a diverted batch could come once from each of two shards. The simulation and the fault tool
  both hold pages to one order with no repeats, and rightly.
- **Always stop at a missing shard.** Only reasoned about. Any search without a limit would return no lines while one shard is down.
- **Stop unless the shard was missing from the start.** Chosen. One case still has no `next`: the other shards' lines were delivered past a shard
  that never answered. No cursor can then bring the rest in order, and the summary names the shard.
