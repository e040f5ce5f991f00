# A long match pauses where it is

**Decision.** A long match counts its work, and pauses where it is, so that it can give way or be abandoned.

## The problem

An independent check counted `/[a-z ]{1000}[a-z ]{990}[#%]/` over 7,500 lines of 4,000 random letters. The reply came,
partial, at 1.6 s, but six cores stayed busy for about 120 s. After eight such queries a plain search was incomplete for
97 s. Thirty lines of 1 MB did the same. A worker's step matched a whole block, and nothing could interrupt it.

Expressions were not the only way in. Text that nearly matches costs its length at every offset, a query may have 1,024
terms, and one step could read 3,072 filter buckets for each of 64 blocks.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Lower the limit on expressions | Even 100 steps are seconds on a block, and text is not covered |
| Stop on cancellation only | Frees the node at the deadline, which may be an hour off. Until then every worker is held |
| Return from the step, and resume later | Package regexp cannot resume inside a value, and each loop of the matcher would need a saved place |
| A coroutine for each request | Every cheap request pays for a goroutine and its stack |
| **Count work, and pause in place** (6177a46) | A cheap request pays only for the counting |

Matching spends on a `query.Meter`, which calls the request's `Pause` after each 65,536 units. A long value reaches
package regexp through a reader that spends too. After 4 ms the pause queues the request and starts another worker in its
place. An unwanted match unwinds by a panic, and its matcher is thrown away. So no loop has to tell "no" from "stopped",
and nothing half-learnt is shared. The meter reads no clock, so the simulation still replays.

A stream's read-ahead runs outside the workers. It gives up on a match of over 20 ms, and the scan goes on without it.

Each waiting match has its own automaton, whose states could hold over 10 MB. A cap on their total size kept a node to
770 MiB under 64 queries, but would have sent `/.{1000}/` to package regexp. The states are now stored as gaps, at about a
byte a thread, with no new cap, for 860 to 980 MiB.

That left no bound on the number waiting, since a long search gives up its seat at the gateway. So a node has 64 places for them. A step that finds none
keeps its worker, as all did before, and is refused after 128 more pauses. Refusing at once would also hit ordinary steps, which pass 4 ms when a node is short of processors.
With 400 costly counts at once the nodes peaked at 955 MiB. The same caller's plain searches were busy for 10 s, partial for 10 s more, and then complete.

## Results

Three nodes and a gateway shared 8 cores of a busy AMD EPYC, with the 7,500 lines. The costly queries all differ, half are
counts, and they have `timeout=30s`. Plain searches and writes ran beside them for 20 s.

| | Before | At 6177a46 |
| --- | --- | --- |
| Nodes' CPU in the 2.1 s after the last of 8 replies | 16.7 s | 0.03 s |
| Complete `newest=10` beside 8 | 0 of 12 | 155 of 155, median 19 ms, worst 49 ms |
| Beside 64 | not run | 135 of 135, median 32 ms, worst 60 ms |
| Slowest write beside 64 | not run | 28 ms |
| One costly count, with `timeout=10m` | not run | exact, in 180 s |

The lines of 1 MB gave much the same. `BenchmarkSearch` takes 1.4% more CPU, as the geometric mean of its cases, in four
alternate runs on an idle machine. The runs of one commit differ by 5 to 7%.

Through real processes that does not show. These are three alternate runs on an idle machine, with every change since the release. The host kept the older code
waiting longer (12 to 100 s a run, against 4), so its higher figures are no gain of ours.

| | a0e6385 | a099c85 |
| --- | --- | --- |
| T2 p99, ms | 21, 17, 16 | 18, 16, 14 |
| T3, CPU-ms a job | 3.6, 4.0, 4.4 | 3.5, 3.3, 3.3 |
| T8 p99 on 600 nodes of one machine, ms | 62, 61, 58 | 67, 65, 56 |
