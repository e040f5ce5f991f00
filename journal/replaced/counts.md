# Counts come from what blocks remember, not from stored summaries

**Decision.** Counts came from what cached blocks remembered. [The present engine](../storage/engine.md) replaced that.

## The problem

Every job has a histogram, and a histogram cannot stop early. At the first full-size run (c27dd40) a count by field cost
1.35 times the peer's CPU, against a goal of 0.5, and T2's p99 was 353 ms. The profile of a broad histogram was one loop,
reading 29 MB of timestamps.

## Options

All four are at 64b33a0, and were measured as [the index's](index.md#how-it-was-measured) were. Each row adds to the one
above. The figures are CPU-ms for 8 lines and a histogram of 30 s steps, or for a count by service, over 1.8M cached lines.

| Variant | `*`, first time | `level:error`, first time | `*`, again | `/took 5\d\d ms/`, again | Errors by service, again |
| --- | --- | --- | --- | --- | --- |
| `times`: read each match's time | 2.7 (2.6–4.9) | 1.1 (0.98–1.7) | 3.6 (2.5–4.5) | 2.9 (1.2–2.9) | 1.5 (1.3–1.6) |
| `summary`: a block within one step gives its stored count | 3.7 (2.5–5.9) | 1.1 (0.81–1.4) | 3.0 (2.8–5.3) | 2.1 (1.3–2.7) | 1.5 (1.2–2.1) |
| `steps`: a block remembers which lines are in each step (72e9731) | 0.34 (0.27–0.49) | 0.86 (0.44–1.3) | 0.25 (0.18–0.38) | 1.9 (1.8–2.2) | 2.0 (1.5–2.4) |
| **and each query's matches and counts** (c937935) | 0.34 (0.19–0.39) | 1.1 (0.72–1.3) | 0.033 (0.024–0.077) | 0.062 (0.032–0.069) | 0.044 (0.043–0.068) |

None costs any ingest or disk. The last two take up to 4 bytes of cache a line, and 1/32 of the cache for counts.

The stored summary does nothing here. One line in 200 is up to a minute late, so no block lies within a 30 s step. It stays,
as it is three lines and serves `*` over days with no block opened. We did not build richer stored summaries, such as
counts by second and level. They could serve only `*` and `level:error`, which the bitmaps bring to about a millisecond.

Remembering answers serves every kind. A block never changes, so nothing is invalidated, and a sliding range only adds a
block at one end and cuts two or three at the other, which are counted afresh. A job's search and count also share their
matching. Counts are kept apart from the blocks (fe69f55), so that a day's count, whose blocks cannot all be cached, is
quick the second time.

## What this does to the benchmarks

The workload draws its phrases, substrings and expressions from short lists, as people in one outage would. So T2 and
T3 mostly time repeats of those kinds, and only IDs and hosts are new each time. The peer has no such cache. A hedge meets a
replica that has mostly not seen the query, so the first-time cost still sets the fleet's tail.
docs/performance.md gave it separately at the time.

## What failed

The first try at the broad histogram was a tighter loop over the times, 64 lines at a step. It took 31 ms on 3.6M lines, where in an
earlier run sorting each block once and bisecting had taken 11. The loop waited on memory, not on arithmetic. The bitmaps are a thirtieth
of the bytes.
