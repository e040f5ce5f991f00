# The first credit, and how it grows

**Decision.** A search gives each shard a small first credit, and more only to shards that hold the merge back.

[Overviews](overview.md) size their first credit from a histogram, and the leading shards now get a larger second one.

## The problem

"Newest 500" on 600 shards could move 300,000 lines. Small credit moves few, but each further grant is
a round trip in sequence. Matches are not spread evenly: one host's second of lines is one batch on one
shard, so a few shards often hold the whole answer.

## The contenders

The settings are in bec9ff9, and were removed in 351f4ef. The figures are means over 45 searches, of 9
queries that have 500 matches or nearly, on 600 shards of 30,000 lines sent in requests of 300.
*Rounds* is the most that any shard took.

| first credit | growth | rounds (most) | requests | lines moved | kB (most) |
| --- | --- | --- | --- | --- | --- |
| 1 line | 8x | 3.1 (4) | 1,065 | 4,025 | 1,827 (3,595) |
| the mean share + 1: 2 lines | 8x | 2.8 (4) | 802 | 3,304 | 1,459 (2,790) |
| **that + 3 standard deviations: 5 lines** | **8x** | 2.4 (4) | 654 | 3,690 | 1,657 (2,784) |
| that + 8 standard deviations: 10 lines | 8x | 2.0 (3) | 630 | 5,178 | 2,246 (3,038) |
| all 501 | | 1.1 (2) | 600 | 80,108 | 33,735 (110,807) |
| 5 lines | 2x | 3.5 (7) | 670 | 3,119 | 1,427 (2,347) |
| 5 lines | 32x | 2.2 (3) | 652 | 4,655 | 2,041 (4,898) |
| 5 lines | all that could still count | 2.2 (3) | 651 | 5,557 | 2,388 (8,154) |
| keys only, then the chosen lines | 8x | 5.4 (16) | 1,264 | 4,213 | 384 (627) |

On 600 processes at 25 jobs/s, with stalls, on an otherwise idle 32-core AMD EPYC (one run of 10 s each):

| | p50, p99 ms | kB a job | gateway's cores | nodes' cores |
| --- | --- | --- | --- | --- |
| **5 lines, 8x** | 26, 65 | 632 | 1.6 | 7.5 |
| all 501 | 63, 325, and one job refused | 15,216 | 2.6 | 11.6 |
| keys only, then the chosen lines | 58, 148 | 202 | 2.3 | 9.5 |

## Why

Below 5 lines the extra requests cost more than the lines save. 10 lines would save 0.4 of a round trip,
for 40% more lines; we did not time that one, and it may be the better choice on a slow network.

We first chose 32x from the table. `TestNewest500MovesFewLines` then moved 14,000 and 16,000 lines, where a
hundred shards each hold a dense batch, and all get 160 lines of credit before the cut-off is known. At 8x
the third grant comes after the cut-off, and the test stays under 8,000.

**Keys first** moves a quarter of the bytes, and loses. It was built on the path for large reversed pages,
so its second pass asks every shard again and meets a second set of stalls. A fetch from only the shards
that hold chosen lines would do better than these figures, but would still add a round. Rendering 5 lines
is about 2% of a node's time, so there is little to win. It remains for pages over 16 MiB.

## Streams

The credit and the yielding below have since been [replaced](exports.md).

A stream's credit doubles while it is drained, up to its share of the pool. A sorted export from 3 shards:

| step | lines a second |
| --- | --- |
| one frame at a time; a shard's lines rendered on one core | 0.72M, on a busy machine |
| shards work ahead (04e4add) and render on several cores (c47011f) | 1.89M, 1.93M |
| the gateway writes from a second goroutine (bdabc8e; since removed) | 1.92M, 1.92M |
| and frames of 1.5 MiB, not 0.5 (0aa4a71) | 2.04M, 2.09M |

The last three rows are `tools/bench --targets T7 --scale 0.2` on an idle machine. The write was a third of
the merging goroutine's time, so we expected much from moving it, and got nothing. With `curl` as the reader it is
2.4M lines a second either way. At full size, 50M lines, it is 2.12M. We did not find what limits it now.

Flat out, 20 such streams would take a whole machine, and a node's priorities cannot help against other
processes. So streams share a fixed rate while narrow searches are about (4f1417e). Beside 20 floods and 20
slow readers, jobs had a p50 and p99 of 49 and 178 ms with that, and the gateway 477 MB. Without it they had
77 ms and over 2 s, 2.6% were refused, and the gateway took 562 MB. That is one run each, on a machine whose
host was busy, and busier in the second.

## Streams from 600 shards

At full size, 20 floods moved 162,000 lines a second between them, and we put that down to their yielding. Then we ran
one alone: 11,500 a second, where 60 shards gave 705,000. Exports had only been timed on 3 shards.

A shard could ask ahead until it held an eighth of its window, and the window doubled whether or not the shard's share of
memory could carry it. With few shards, 2,048 lines each is nothing. With 600 it is five times the pool. So idle shards
filled the pool, and the one that held the merge back got the 4 KiB of last resort, a round trip at a time.

| 600 shards on 30 nodes and 6 cores, 1% stalls; two runs each | lines a second |
| --- | --- |
| before | 66,000 and 69,000 |
| **the window stops at the shard's share** (d44e659) | 598,000 and 613,000 |
| **and later rounds set the hedge delay**, not the cold first ones (8053a13) | 749,000 and 772,000 |
| and asking a whole frame ahead, not half (one constant; not kept) | 736,000 and 824,000, for 23 MB more |

Our first guess was the hedge delay, which traces showed at 29 ms for rounds of 0.5 ms. It was the smaller part.
On 600 nodes on a quiet machine, in three alternating runs, an export went from 59,000-64,000 lines a second to 938,000-1,002,000.
20 floods beside narrow searches went from 84,000-95,000 to 360,000-364,000, and those searches' p99 from 73-99 ms to 86-91.

## Streams from columnar segments

[The present engine](../storage/engine.md) spells each line from its columns, and an export from 3 shards fell from 2.1M lines a second to 0.66M. A node took 3.8 µs a line, on one core
for each shard: 56% to read the columns, 12% to find the keys, and 14% to render. A fifth was cache misses while fetching single values from bit-sliced lanes.

Idle processors now read up to three chunks ahead, once a reader has taken 4,096 lines and has credit for 1,000 more. In three alternating runs on a quiet machine, with 3.4M plain lines a shard,
666, 668 and 649 thousand lines a second became 1,171, 1,103 and 1,105 thousand, for the same CPU. That is still half of the first engine's rate.
Rendering on the helpers too, and reading across the end of a window, were not tried. A shard of a large fleet has too little credit to get helpers, and no need of them.
