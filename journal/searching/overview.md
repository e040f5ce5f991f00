# One request a shard, sized from the shard's own histogram

**Decision.** `/api/v1/overview` asks each shard once for a page's lines, histogram, names and values. The shard counts first. From its own
rate of matches it estimates where the fleet's newest 500 end, and sends every line that is newer. In a model of the fleet,
86% of pages then need no second round for their lines, against 20% before.

## The problem

A page made five fan-outs, each with its own barrier, and its search averaged over two rounds. In a bare fan-out on 600
machines, later rounds were a third of the time.

## The first credit

`TestRivalCredits` (a7da3c6, removed in 38d410e) runs the real merge against modelled nodes. It has 50 queries of every kind, over the
generator's plain lines: 8 s of 1.2M lines/s on 600 shards, and 5 minutes on 3. Batches go to shards by hash, and only those already
sent are visible. A line is about 330 bytes. *Reach* k sends what is newer than k times the estimated cut-off's age, plus a lag.
*Peek* puts the watermark just before the next match.

| 600 shards | rounds | in one round | lines moved (most) |
| --- | --- | --- | --- |
| before: 5 lines, then 8x | 2.04 | 20% | 2,366 (6,521) |
| and peek | 2.02 | 22% | 2,366 (6,521) |
| and then all that could count | 1.78 | 22% | 2,923 (23,875) |
| 10 lines | 1.72 | 28% | 3,795 (10,714) |
| 17 lines | 1.50 | 50% | 5,476 (11,417) |
| all 501 | 1.00 | 100% | 54,406 (295,996) |
| reach 2 | 1.78 | 22% | 2,875 (23,884) |
| reach 8 | 1.50 | 50% | 3,115 (19,210) |
| reach 8 + 100 ms | 1.20 | 80% | 2,898 (6,991) |
| the same, but only 1 line where none is in reach | 1.30 | 78% | 2,215 (4,828) |
| reach 8 + 1 s | 1.06 | 94% | 9,505 (93,725) |
| reach 8 + 150 ms, then 8x | 1.28 | 86% | 3,086 (11,077) |
| **the same, but the four leading shards get all that could count** | **1.14** | **86%** | **3,055 (11,077)** |

The rows from "10 lines" to "reach 8 + 1 s" peek, and then grant all that could count. The rule for leading shards serves every search, and
alone takes 2.04 rounds to 1.84.

| 3 shards | rounds | in one round | lines moved |
| --- | --- | --- | --- |
| before: 207 lines | 1.26 | 74% | 453 |
| 272 lines | 1.14 | 86% | 556 |
| all 501 | 1.00 | 100% | 903 |
| reach 1.25 + 150 ms | 1.14 | 86% | 471 |
| **reach 1.5 + 150 ms** | **1.08** | **92%** | **519** |
| reach 8 + 150 ms | 1.00 | 100% | 900 |

So the margin grows with the root of the number of shards. Rounds and lines by kind:

| kind | 600, before | 600, now | 3, before | 3, now |
| --- | --- | --- | --- | --- |
| pasted | 2.0, 2,683 | 1.1, 3,589 | 1.2, 425 | 1.0, 503 |
| rare ID; trace | 1.0, under 10 | the same | the same | the same |
| busy order | 2.0, 1,629 | 1.0, 1,877 | 1.0, 523 | 1.0, 606 |
| a service's errors | 2.0, 2,980 | 1.2, 3,667 | 1.5, 631 | 1.2, 768 |
| phrase | 2.0, 2,950 | 1.2, 4,181 | 1.0, 621 | 1.0, 728 |
| host | 4.0, 2,416 | 2.0, 1,654 | 1.8, 516 | 1.2, 610 |
| substring | 2.0, 3,065 | 1.0, 4,094 | 1.2, 650 | 1.0, 732 |
| expression | 2.0, 2,370 | 1.0, 3,450 | 1.2, 521 | 1.0, 564 |
| broad | 2.5, 4,759 | 1.0, 6,689 | 1.8, 709 | 1.5, 712 |

We expected the rate alone to do. It does not: the newest moments are sparse, because most of their lines are still on their way, so
the cut-off is far older than the rate says. Hence the lag. The model has two limits that the product allows for, by reasoning only.
The lag counts from the present, since a range that ends in the past is dense up to its edge, and would move 180,000 lines.
And the last two steps' rate is used if it is higher, or every shard would send 500 lines at the start of an incident.

## What else shares the round

Counts must not delay lines. A node starts no further count after 30 ms, and drops one at 150 ms. The gateway asks for those
again once that shard owes no lines. The lines' summary is sent before the counts, for the same reason.
Those two limits were too tight. On nodes that were short of processors, the fault tool saw complete lines followed by partial histograms, since cheap parts
were put off and then queued again. There is now one limit, of 250 ms or an eighth of the budget. Its effect on the main job was not measured by itself.

Batches go by hash, so each shard sees most of 4,000 hosts. All their counts would be about 34 MB a job (reckoned, not measured).
An overview shares 1 MiB among the shards for a field, and then counts only twice as many leaders as it lists. That is a second round, but it follows the
lines and the histogram. One round of each shard's leaders would give counts that are far too low.

A broad overview on 600 shards and 12 nodes cost the gateway 35 CPU-ms, on a machine with a load average of 100: a fifth for summing, and a tenth for decoding.
The workload's mix cost 21.

## Exports

These are 8M lines from 600 shards on 12 nodes, with 1% of requests stalled, at a load average of 60 to 100 on 32 cores. Each cell has two runs.

| | lines a second | gateway's µs a line | its peak |
| --- | --- | --- | --- |
| before | 744,000, 823,000 | 1.67, 1.65 | 130 MB |
| frames are read into the cache in runs | 632,000, 600,000 | 1.55, 1.56 | 149 MB |
| **and a shard is asked a whole frame ahead** | 876,000, 964,000 | 1.51, 1.40 | 152 MB |
| the same, later, beside a simulation | 724,000, 693,000 | 1.73, 1.74 | 160 MB |
| and a share of 192 MiB in a pool of 384 (two constants; not kept) | 941,000, 885,000 | 1.35, 1.29 | 308 MB |

The noise is as large as the gains, and 2M lines/s was not reached. The merging goroutine took 0.96 µs a line: a third waiting for cold frames, a sixth in
writes, and a seventh in the tree. From 3 shards an export gave 516,000 lines/s, as each shard spells on one core, at 4.3 µs a line.
