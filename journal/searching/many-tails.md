# Tails search new batches where they are stored

**Decision.** A tail filters the rows of its new batches in the store's own memory table or segment. Nothing is decoded
or indexed for it. It reserves 256 KiB of the gateway's memory, and borrows more only while it is behind.

## The problem

100 tails beside 2,000 senders of 1 to 10 lines lost lines, and stopped searches. Each tail built a memory table for each
batch: some 70,000 tables a second for each shard.

All figures are from `tools/bench --quick --targets job --shape plain`, with 1.2M lines a shard unless marked. The machine
had a load of 45 to 100 on 32 cores. The shares of lines are reliable, and the times are not.

| version | lines within 1 s | searches complete | their p99, times the usual |
| --- | --- | --- | --- |
| b2e3646, at the same time as the last row | 91% | 12% | 8.4, cut off by the deadline |
| the new engine, a table for each batch (4.8M lines a shard) | 84% | 1.5% | cut off by the deadline |
| searching in place, two runs | 52%, 77% | 72%, 100% | 5.1, 1.8 |
| and less memory, and slower polls (beffba2), three runs | 100% | 100% | 4.2, 3.0, 2.1 |
| and limits that grow with small batches | 100% | 100% | 2.3 |

The wrong guess was that the missing lines were late. Every line that came was on time. Each tail reserved 1 MiB, and one caller
may have 72 MiB, so 28 tails were refused. The cap on streams, 96 for one caller, was next, and is now 192.

## What is left

Searches miss the goal of 2x in most runs. In a profile of that phase, tails' jobs take 5% of a core on a node, and
tails take 5% of a core on the gateway. The 2,000 small writes a second take far more: a quarter of a core on a node, of which
fsync is 9%, and most of the gateway's 1.1 cores. So the rest lies on the write path.

## Limits that count batches

A replica refused writes when it lacked 16 batches, and searches at 256. At 700 small batches a second those are 23 ms
and 0.4 s. Both now grow with the batches of up to 32 lines that came in the last second: by half a second's worth, and
by two seconds' worth. Large batches leave them as they were. The benchmark, in which no replica pauses, shows no gain from this.

## Only reasoned about

- A cache of decoded batches on each node. It would share the decoding, but needs a limit, and the memory table is already that cache.
- One poll for all of a gateway's tails. It would save requests, but ties slow readers to quick ones. On 3 shards polls cost too little for that. On 600 they did not, and it [was built](shared-polls.md).
- Listing each batch's size, so that lag is counted in lines. It is exact, but lengthens every listing.
- Raising the limits for every batch. A barrier could then fetch gigabytes.
