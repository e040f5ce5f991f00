# The top values of a field like an ID

**Decision.** A count by a field with very many values keeps the largest, and says how much it may have left out.

## The problem

Listing 50 values of `trace_id` in 3.6 million lines took 1.4 s, where `service` took a few milliseconds. Each node sorted all of
its values to send the largest. Then the gateway asked for all the others, summed them, and sorted again. The reply was exact, and
of no use: nearly every count was the same.

## Options

| Option | Outcome |
| --- | --- |
| sample lines, or sketch | not built: the page shows counts as exact, and a click on one must find that many lines |
| rank with a heap, and drop unwanted values while counting | built (62081cb) |
| for a short list of over 50,000 values, count only ten leaders a place again | built (62081cb). Counts stay exact, and `unlisted_at_most` bounds what was left out |
| keep the first pass's table on the node for the second | not built: it would spare a scan, but parked sessions would need a memory bound |

The median in milliseconds, in three alternating runs of `BenchmarkEndpoints` on an idle machine with 12 nodes:

| Request | Before (2d4f314) | After (62081cb) |
| --- | --- | --- |
| 12 shards | 1,410, 1,428, 1,411 | 800, 792, 650 |
| 12 shards, with a prefix | 377, 369, 380 | 283, 316, 255 |
| 600 shards | 445, 420, 400 | 301, 307, 235 |
| 600 shards, with a prefix | 98, 95, 92 | 106, 119, 98 |

The last row got no better, and perhaps worse. The guess that sorting was nearly all of the cost was wrong. In a node's profile
afterwards, three quarters of the time goes to reading and hashing each line's value, on one core for each shard, in each of two passes.

## Many at once

Each count's memory was bounded, but not their sum: 32 at once by a field of 210,000 values killed a node under a 1.5 GiB cap.
Now a node, and a gateway, each work on two counts of over 16,384 cells at a time (903d6fd). With 32 and 128 at once, a node peaked at
699 and 702 MiB, and the gateway at 288 and 407 MiB.

## Past the deadline

An independent check with awkward data found that the gateway's own work on a count had no deadline. By a field of a million values, 11 of 36 replies were over 100 ms late,
the worst by 551 ms. And each bucket repeats its value: 200,000 steps of one 4,000-byte message made a reply of 811 MB, which took 5 s and 4.1 GB, and killed a gateway
held to 1.5 GiB. Our limits had counted buckets, and not bytes. The fault tool's counts are all small.

| Option | Outcome |
| --- | --- |
| limit the reply's bytes | not built: it refuses counts that work, and a large legal one is still late |
| estimate the work, and refuse what will not fit | not built: the estimate is wrong on a busy machine, which is when it matters |
| look at the clock every few milliseconds of work, sort lazily, and stream the buckets | built. The summary comes last, so a reply that has begun can still end as partial |

One run each, on three nodes: the 811 MB now arrive whole in 1.5 s, from a gateway that stays at 190 MB, and are cut at 490 ms of a 500 ms deadline. None of the 36 is late.
A count of under about 4 ms of work never looks at the clock, so a gateway that wakes late does not throw a histogram away.

The nodes had the same blind spot. On 400,000 different messages of 4 KB, one `count by=message` took all three replicas past 6 GB, since it was hedged.

| A node's count, one run each | Peak of the largest node | Time |
| --- | --- | --- |
| bounded by cells alone | 12,424 MiB | 7 to 24 s |
| also by bytes, with each long value held once | 700 MiB | 4 to 6 s |
| **and a block is halved until a piece spells under 16 MiB** | 207 MiB | 6 to 8 s |

The second row surprised us: a block is at most 6 MiB, but stores shared text once, so its values can be any size. Halving wastes the pieces that prove too large, and
only such blocks pay. Pruning more often loosens `unlisted_at_most`, here from 2 to about 100.
