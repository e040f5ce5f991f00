# What background work adds to a shard's waits

**Decision.** A node's cache comes on top of its heap's budget, up to 288 MiB, less what seals and merges have outside the heap.
Garbage may reach an eighth of the memory limit, not a 24th. A search does not close the files that a merge has replaced.

## The measurement

A fleet's job waits for the slowest of 600 nodes, so a node's p99.9 matters. `BenchmarkBackground` in `internal/read/serve` asks one cheap job 500 times a second, at random,
of one shard of container lines on two cores. These are waits in ms, on a busy 32-core AMD EPYC. Each figure is a run of 5,000 to 9,000 jobs, so a p99.9 rests on a handful.

| beside | p99 | p99.9 |
| --- | --- | --- |
| nothing | 0.9, 0.8 | 1.5, 2.3 |
| ten times a node's usual lines, with their seals and merges, at 2a3f714 | 4.0, 2.5, 2.8 | 11, 8.7, 7.8 |
| the same at 2645fc27, in turn with that | 3.1, 2.8, 2.0 | 13, 9.0, 5.5 |
| an unpaced scrub each second | 1.6, 1.0 | 6.7, 5.3 |
| a collection each second | 2.4, 0.9 | 5.9, 6.3 |

So background work at many times its usual rate adds 3 to 10 ms at the p99.9, and **nothing below changed that measurably**. While other work shared the cores, the p99.9 was 10 ms beside nothing, and up to 54 otherwise.
The benchmark has neither a node's rules for the collector nor searches of the store that is merged, so it cannot show the first two changes.

Its first version slept on Go's timers, and blamed the collector for twice as much. The collector's idle workers look at the sockets, but not at timers. Jobs now arrive by a `timerfd`.

## The collector

A node held its heap to 512 MiB, or a quarter over what was live. With a full cache about 400 MB is live. At 250 container jobs a second, each node then collected 1.5 times a second, for 30 to 55 ms.

| three nodes of 2 cores, over 55 s, one run each | collections | cores a node | peak MB |
| --- | --- | --- | --- |
| 512 MiB | 243 | 1.28 | 735 to 779 |
| plus twice the cache | 48 | 1.25 | 1,141 to 1,149 |

The second breaks the promise of 1 GiB under overload once the cache is full, and took a node to 853 MiB in `overload-ingest-gateways`. So the budget stops at 800 MiB, and falls back
while a merge runs. That leaves about 320 MB for garbage where there was 115, so we expect a third of the collections. That rule was not run under the same load. In the scene, a node took 747 MiB.
A node that only takes writes now peaks at about 660 MB, not 550.

## Closing files

A merge removes its inputs, and the last snapshot to hold them closes them. That frees their blocks and cached pages: 14 ms for 16 files of 3 MB on ext4.
On a busy node the last holder is often a search. It now hands the files to a goroutine.

## Long stretches

A merge should pause every millisecond. Growing the buffers for a large group took up to 10 ms at once, so those now come from the arena, which is cleared a little at a time.
The check's p99 stretch fell from 1.4 to 2.2 ms to under 0.9. Sorting the vocabulary of untidy lines still has stretches of up to 9 ms. `-long-pause` in `BenchmarkWrite` shows them.

## What lost

A goroutine keeps its processor during `fdatasync` until the runtime's monitor takes it away. Calling the runtime's `entersyscallblock` gives it up at once (not committed).
The p99.9 beside ingest was 7.4, 6.5 and 8.7 ms with it, and 4.2, 6.5 and 10 without. With 2,000 small senders a node took 0.42 to 0.46 of a core, against 0.46 to 0.48, and their p99 was worse in three runs of four.

## Not measured

A merged segment starts with nothing in the node's cache. In one live run, the seconds in which three merges ended had p99s of 45 to 109 ms, like their neighbours, but that run was too noisy to show less.

## The headroom was then halved

With 384 MiB, all three nodes died in `TestNoisyCallerStarvesNobody`, whose limit of 1,536 MiB counts memory whether or not it is touched. Their resident memory was only 560 MiB.

| the most that a node mapped, MiB | nodes watched | |
| --- | --- | --- |
| 128 MiB of headroom, before this work | 3 | 1,216 |
| 384 | 1 | over the limit |
| and a merge reserves room for its patterns only once they pass 8 MiB | 9 | 1,465 |
| and 192 | 6 | 1,238 |

What the smaller headroom costs in CPU was not measured.
