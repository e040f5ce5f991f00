# The top values of a field like an ID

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
