# Statistics ride on the count

**Decision.** A `stats` stage is a count whose cells carry states. The count's request, table, credits, second pass and handling of
diverted batches serve both, and a function is one file in `internal/model/agg`. The states travel in a second byte string beside the
table, so a count without them is encoded and summed as before.

[Pages](statistics-pages.md) have since replaced its credits and second pass, and the kept replies.

## The problem

The p99 by path needed an export and awk, and "how many customers are hit?" gave a list of 10,000 where the truth was 173,029. A new
aggregation would have touched about 20 files, because a cell was an integer all the way from the segment to the reply.

## Options

Only the chosen one was built. The others were reasoned about.

| option | why not |
| --- | --- |
| a job and message of its own | It would repeat the hardest code, which leaves out diverted copies and chooses leaders. |
| make the count one more `State` behind the interface | The histogram of the main job tallies 64 rows at a time, and a call for each line would undo that. So `count()` is a function with no state, and a stage that has only that, by at most one field, is sent as a plain count. |
| merge each reply as it comes, and drop it | It holds the least, but a shard is asked again about diverted batches and for the second pass, and a sketch cannot give back the reply that is replaced. So the gateway keeps the encoded replies, within 96 MiB, and merges one row at a time. |
| sums as floats | Hedges change the order of addition, so two complete answers could differ. Sums are decimals in an int64, and spill into a fraction. |
| t-digest, KLL | They bound the error in rank, and their merges depend on order. DDSketch bounds the error in the value, as the API promises. |
| HyperLogLog with 2^14 registers | Its standard error is 0.81%, so one answer in 70 would miss 2%. With 2^16 it is 0.41%. Registers are compressed, and up to 4,096 values are sent as hashes. |

DDSketch's own quantile takes the lower neighbour, which makes the p99 of two values the smaller one. We walk its bins for the nearest rank.

The groups that survive a cut are those with the most lines, since only lines add up to a bound across shards. `top` by another function is
exact while every group fits, and is marked `truncated` otherwise.

`where` runs inside `Plan.match`, so scans, counts and the memo need not know of it. Its cost is that an expression runs twice on a line
that is kept and then grouped by a new field.

## Measured

One shard of plain lines, 3.6 million in 30 minutes, on a crowded 32-core EPYC where times vary by 2x
(`BenchmarkWorkload/plain -workload-stats QUERY`):

| query | CPU for each matching line |
| --- | --- |
| `count() by service, level` | 33 ns |
| `p99(duration_ms), avg(duration_ms) by service` | 46 ns |
| `distinct(trace_id)` | 450 ns |
| `level:error`, `extract` of the order, `distinct(order)` | 1.1 µs |

The main job with the page's counts (`-workload-page`, run alternately twice) took 7.1 CPU-ms before and 6.5 after, which is noise, with the same 1,272 reads.

On real processes, with 24 shards and 2,997,007 groups, the top 3 by `count()` with a sum took 2.5 s, and the gateway peaked at 218 MiB, from 174.
The distinct count was 0.14% low and took 0.2 s, and a p99 was 0.7% low.

## What is left

- Nothing was measured at 600 shards, or against ClickHouse. There a shard's share is 160 KiB, so a large distinct count with many steps is refused.
  Merging states in the relays would lift that.
- An ID field costs ten times a small one. Each value is spelled before it is hashed or grouped, which is the likely cause.
- The simulation asks no statistics. The property test in `read/search` does, with a dead node, a slow one and diverted batches.
