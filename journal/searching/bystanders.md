# No step of an answer waits for the slowest shard

**Decision.** Each shard is asked again as soon as the need is known. Stand-ins still count each diverted batch apart, so nothing is ever subtracted.

## The problem

On 12 nodes we paused each group for 4 s under keyed writes. Then one group stalled for 10 s and the others for 400 ms. Only 3 shards should be missing.

| missing | count | newest 500 | values | context | each part of an overview |
| --- | --- | --- | --- | --- | --- |
| b2e3646 | 9 | 10 | 9 | 12 | |
| now | 3 | 3 | 3 | 3 | 3 |

There were five causes, of which we knew one.

1. A count asked the homes of diverted batches only after the whole first pass. It now asks each at once.
2. So did the second pass over many values. After a quarter of the time it starts with half of the shards, and a late reply widens `unlisted_at_most`.
3. A search held back second grants until seven eighths had answered. It now waits 100 ms at most.
4. Context ran its three pages in turn. They now share their rounds.
5. Two copies of a line tightened the cut-off until they came out of the merge, which a stuck shard delays. The cut-off now ignores
   copies. The simulation's new question beside a stuck shard found this, in 1 of 700 seeds.

If a home never says whether it holds a batch, one of two shards must be missing. It is the stand-in if that took over half of the time, and otherwise the home.

## What past outages still cost

[Folding](diverted-counts.md) has since ended this cost.

A gateway remembers 2,048 diverted batches, and asks their homes about them in the first round. The count above then took 12 requests, not 24.
Counts over the time of an outage are still dearer: a stand-in reads its diverted matches row by row, and sends a table for each batch.
Past that memory their homes take a second round. A larger memory would tax rare queries too, which match none of those batches.

Two designs would end that cost, and were only reasoned about. Stand-ins could resend the batches home, which needs a write path on nodes and
a rule for tails. Or both sides could give a digest of the batches concerned, so that a gateway could reuse its last verdict.

A stream with no limit, and a reversed page of over 16 MiB, cannot hold the others' lines while they wait for a stuck shard. Those still have only the last fifth of the time.
