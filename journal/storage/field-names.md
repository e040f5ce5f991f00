# Field names are merged as sorted lists, cached by the half minute, and sent only when they change

**Decision.** Every source gives its names in order, and one pass merges them. A replica caches the merged names of its segments.
A shard whose list has not changed tells the gateway so. Searches, and not writes, build the memory table's indexes.

## The problem

On untidy lines the whole page ran into its deadline, while its lines and histogram did not. A profile of three nodes at 50 jobs a second
gave the names 5.0 of 16 seconds of search, or 10 CPU-ms a job. Two thirds of that went through every rare field of the memory table, and the rest through
about a thousand names of each segment. Each name was bisected into a sorted slice. The gateway used 0.19 of a core, and was not the cause.

## The roofline

The answer is 1,000 names, about 25 KB. Copying those takes a few microseconds, and comparing them once about 10.

## What each change gained

`BenchmarkWorkload` with `-workload-page`, on 3.6M untidy lines, on a crowded machine. The figures are CPU-ms a job, from profiles.

| change | part | before | after |
| --- | --- | --- | --- |
| Sorted lists, and an index of the memory table's names (edcabe3) | names | 7.3 | 1.7 |
| The cache of the segments' names (5e07862) | names | 1.65 | 0.2 |
| A filter of the memory table's words (5e07862) | matching the memory table | 1.3 | 0.57 |

So names are still about ten times their roofline, and 2% of a pasted page.

Digests (afb7ac0) were not timed. From 600 shards, the lists would be 15 MB a page, and 600,000 strings for the gateway to decode. It now only merges
the lists that it remembers, which we reckon at 4 ms.

## Options

- **Indexing names and words as lines are added** would have all three replicas pay, though one is searched. So a search catches the index up. For words
  it takes 64 KiB of a column at a time, which keeps a hedge to an idle replica as quick as a scan. For names the first search pays about 8 ms, by estimate.
- **A cache at the gateway** would need no request at all, but a saved line's new field would then be missing for a while. It was only reasoned about.
- **Sending the gateway's last name as a bound** saves nothing, since the shards' first thousand names are mostly the same ones.

## Helpers for a costly count

A count that has taken 5 ms now gets [helpers](long-searches.md), whatever its range (5e07862). They run only on an idle core, so they can halve the wait of the slowest
jobs. That was reasoned, and not measured by itself. A scan gets none, since most end in their first segments.
