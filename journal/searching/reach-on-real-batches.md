# Why a fifth of calm jobs took a second round

**Decisions.** A shard judges how lines arrive by its quick batches' last lines and its slow batches' first, and leaves receipts out of that. It takes a range that has only just ended to end at the other shards' snapshots.
One large batch near the end of the range no longer looks like a burst. All figures after the first table are from models. None of this has run on a fleet.

## The problem

On [477 machines](../testing/where-the-time-goes.md#release-050), 22% of calm jobs asked some shard again, against a goal of 10%. Only 2.5% waited for that round, since it mostly ended before the last hedge did. Quicker hedges will uncover it.

| queries | points of the 22 | shards asked again | why |
| --- | --- | --- | --- |
| over about 2,000 matches a second | about 11 | 1 to 10 | a shard [held back](first-round-bytes.md#lines) a line that was needed |
| one host, or one busy pod | about 8 | 20 to 100 | the shard with the newest batch stopped at its credit, or at its bytes |
| a pod that stopped minutes ago | about 2 | 40 to 95 | no shard can tell that its own last batch was among the last of all |

The hosts' share is counted, and the other shares are estimates from 74 jobs.

## A model that fails as the fleet did

`BenchmarkFleetReach` runs the shards' real rule on the generator's real batches, for 480 shards. Its first form gave 16% of second rounds for `level:error`, where the fleet had about 42%. It lacked two things:

- **Uneven delays.** Snapshots and deliveries now each take a median of 15 ms, with a long tail. That gave 41%, with two shards asked again.
- **Requests that are cut into batches.** A batch holds about 750 container lines, and the large senders' requests make many. That gave 53%, with four shards asked again, as on the fleet.

The early batches of a large request have a long lag and a short span, and other batches the reverse. A shard took the usual lag and the usual span apart, from about 16 batches, since half of its last 32 were receipts.
Their sum could be far out in either direction, and the worst of 480 estimates decides.

## What each change gained

Each cell is the lines in the first round, and the share of searches with a second. It rests on 60 to 100 searches, so shares are good to about five points. Each row includes those above it.

| share of all lines that match | 0.4% | 1.2% | 4% | 10% | all | 30% of a service's |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 2,353; 41% | 3,457; 41% | 5,571; 53% | 7,585; 64% | 13,652; 67% | 3,520; 65% |
| a late snapshot reckons from the range's end | 2,360; 38% | 3,471; 38% | 5,607; 51% | 7,643; 57% | 13,712; 58% | 3,538; 64% |
| 32 batches, with no receipts | 2,350; 5% | 3,537; 24% | 5,787; 54% | 7,925; 60% | 14,124; 64% | 3,478; 63% |
| the quickest third's lag, and the delay that four fifths of first lines keep within | 1,835; 1% | 2,733; 3% | 4,869; 13% | 7,389; 22% | 15,372; 45% | 2,813; 55% |
| **sixteen credits in place of eight, where few shards can have a batch** | **1,835; 1%** | **2,735; 3%** | **4,871; 14%** | **7,393; 22%** | **15,378; 45%** | **3,437; 38%** |

With the senders' turns shuffled, so that there is no lull, the same six went from 5, 12, 26, 29, 67 and 55% to 2, 0, 1, 7, 58 and 43%.

**One host.** A shard whose last minute had one batch of 300 lines took that for a burst, and so reached back under two seconds. It now allows for one and a half clumps, of the size that its other steps show.
In `BenchmarkClumps`, which has no limit on bytes, one round sufficed for 15% of such searches, and now does for 97%. Their lines went from 3,300 to 6,800. Those of an incident that began 100 s ago went from 8,100 to 11,000.
With container lines a batch still outgrows a shard's 134 KB, so **these jobs keep their second round**. It should go to a few shards, and not to seventy.

By these figures the fleet's 22% would become 12 to 15%. **The goal is probably still missed.**

## What lost

| tried | result |
| --- | --- |
| No cap on a shard's lines within its limit, which was our first guess | 41% stayed 41%, and `*` moved half as many lines again |
| Giving the credits to lines that are fresher than usual too | half of the second rounds, for 40% more lines. With the new estimate it gains nothing |
| Three deviations of clumps, for a burst | an incident's first minutes moved 35,600 lines, in place of 8,100 |
| The size of a clump from the differences between steps | 19,900 there, since the burst's own start counted as a clump |

## What stands in the way

- **A shard's bytes.** Where one batch has most of a page, it takes 400 to 700 KB. Allowing every shard that much would let a sudden burst bring 300 MB to a gateway. [Counting compressed bytes](second-rounds.md) has since removed this.
- **Lulls.** A shard cannot know how long ago the busy senders last sent. Covering a longer lull doubles the lines, which costs a gateway about as long as the round does.
