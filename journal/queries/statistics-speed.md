# Statistics work once for many lines

**Decision.** A `stats` stage tallies codes and gives a state each distinct value once. A count by a field like an ID first sieves the values by hash.
`extract` remembers where its groups lie in texts that the expression cannot tell apart.

## The problem

The goal is half of ClickHouse's CPU, and the [first build](statistics.md) took 1.4 to 5 times it. These are CPU-ms of all members for one query, on one shard with 3.6 million lines
in the range, as medians of 7 on a crowded machine. ClickHouse 26.7 had the same lines, with columns for `duration_ms` and `trace_id`, and its figure is from the same run as "after".
Each row gains by one change.

| query | plain: before, after, ClickHouse | container | the change |
| --- | --- | --- | --- |
| top 20 of `trace_id` | 2,763, 232, 540 | 2,359, 249, 667 | the sieve, and a smaller first credit for a short list, which took the gateway from 617 to 12 |
| `p99(duration_ms) by service` | 169, 47, 84 | 143, 63, 84 | tallies |
| `distinct(trace_id)` among errors | 137, 44, 109 | 144, 49, 102 | tallies, which also spell the IDs in the order of their storage |
| `extract` of a word with 8 values, top 20 | 233, 50, 100 | 202, 63, 88 | remembered groups |
| `extract` of an address with thousands of values, top 20 | 143, 82, 58 | 203, 77, 56 | the same |

So the goal is met for the ID field and the distinct count, nearly for the percentile and one `extract`, and not for the other.

## The sieve

A bucket cost about 900 ns, in a map that was pruned again and again. A hash costs about 40. So a count that grows large starts again, and only adds
each value's lines to one of 4 million 16-bit slots. A second count keeps the values in the fullest slots. A value passes with all its lines or none, so listed counts are whole,
and the gateway's bound on the unlisted is tighter. A segment's hashes go in the node's cache once counts come back to them, and the medians above have that. A first count spells the values up to twice.

Keeping each table's commonest values was only reasoned about. Its error adds up over the tables: 8 × 5 lines, where the 20th trace has about 20.

## Remembered groups

An expression divides ASCII into classes of characters that it treats alike. Two texts with the same classes have their groups in the same places,
and the lines of one statement mostly differ only in digits. That needs no second engine for expressions. It turns itself off where it keeps missing.

## What went wrong

The smaller first credit also cut the replies of `extract`, whose second pass ran the stages again: 134 and 194 CPU-ms. Such a field keeps the full credit.

## What is left

- The percentile spends half of its time finding each row's service through its stream, also for rows that lack the number. A tally alone would take about 10 ms.
- The slow `extract` spends a quarter of its time decompressing slot words, and a third in helpers, which give up a result of over 4,096 buckets for the search to redo.
