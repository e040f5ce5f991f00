# Visit fewer segments, and keep what is worth most

**Decision.** A replica that is searched hard merges its small segments early. A full cache prefers what it has worked out to the chunks of files.
Few matches stay a list, a repeated query remembers its first lines, and a search keeps its plan however many others begin. No format changed.

## The problem

At 600 container jobs a second, with TLS, a job cost a node 1.9 ms, and no function had 4% of that. Four things were spread over many functions.

- **A segment costs about 25 µs whatever its size.** Timed by table, one of 60,000 lines took 36 µs a job, and one of 800,000 took 138. Up to 13 small ones waited for a merge, and a fleet always has a shard at that point.
- **With half the cache, a job cost 35% more.** A shard has little more while a zone is down. Each scattered line earned places for chunks of 18 KB, which displaced the terms' rows and inverted lists.
- **A busy node matched twice.** It kept 32 new plans. With a long queue, a costly search's plan was gone between its histogram and its values. So the cost rose just when the node was behind.
- **A repeated query cost 0.7 ms,** over a quarter of it to put the same lines together again.

## The result

Three nodes on two cores each, with TLS, 3.6M lines a shard, live ingest, 12 lines a job, and 1% of requests stalling. Each step lasted 10 to 12 s, after 15 to 18 s at 300 a second.
The machine's other cores were fully loaded. Cells are the share of jobs that were complete, the p99 in ms, and a node's CPU-ms for a job, with its ingest.

| | calm: 1,000 a second, or 750 untidy | one node dead: 500 a second |
| --- | --- | --- |
| plain | 100%, 100, 1.0 | 100%, 18 |
| container, twice, without the next table's last row | 100%, 82, 1.6; 100%, 97, 1.3 | 100%, 65; 100%, 30 |
| untidy, twice | 100%, 56, 1.5; under `perf`, 100%, 165, 2.1 | 100%, 47; 100%, 81 |
| real: 32,000 lines of Loghub's samples, which flatters it | 100%, 156, 1.1 | 100%, 27 |

At 1,200 container jobs a second, one step completed all, and one under `perf` 60%. An earlier step at 1,000, which shared the nodes' cores with other programs, completed 70%.
Nodes peaked at 697 to 871 MiB. Of these runs and the earlier ones on container lines, 20,232 answers were checked, without substrings or expressions, and none was wrong.
These builds also had that hour's changes to matching and barriers, and were not run by turns with an older one.

## What each change gained

`BenchmarkShard` with `-shard-fleet 30` and `-shard-live`, on container lines unless it says otherwise. The builds ran at once, and changed cores ten times a second.
Two copies of one build then differ by about 1%, but a collection more or less moves a short run by 3%. Most rows are one run.

| change | all jobs | where, and the price |
| --- | --- | --- |
| remembered first lines | 3%; a shorter run lost 3% | a busy order, 22%. Up to 512 KB a table, within the plans' bounds |
| few matches as a list; rows' intervals and streams unpacked; a moved range tests only the rows that crossed | 3 to 4% | a host, a third. 3 bytes a row of the cache |
| scattered pages admitted later, and derived items kept longer | 7% with 160 MiB of cache; untidy, 7% with all 256 | a quarter less garbage |
| plans kept for a second, with their bytes in a running sum | not run alone | 1% was sorting them. Matching again was 3% of a busy node's untidy profile |
| early merges | 8%, over a whole cycle of merges | 0.3 s of CPU every two minutes, which is 5 µs a job at 500 a second |
| one write for a reply's TLS records | not run alone | corking was 0.6% of a virtual machine's profile |
| counts pass over segments without matches; derived items age by a factor, in place of a head start | 5% | |

## Early merges

Only the replica that takes the searches merges early, from about 100 pages a second. At 50 nothing changes, so ingest costs what it did.
The result is at most a quarter of a full segment. Were it larger, no later merge might triple it, and it would stay small for all of the retention.
In the model of `merge_early_test.go`, half an hour has 7.0 segments in place of 10.5, or 8.5 in place of 11.3 with long lines. Lines are rewritten 1.9 times, and no more segments stay.

## The roofline

Near capacity a container job took 1.5 ms: matching 0.7, the histogram and set-up 0.3, lines 0.17, values 0.09, packets and barriers 0.12, and the collector 0.05.
The [floors](../storage/shared-work.md#the-roofline) have not moved, and matching is furthest from its own. Barriers and wake-ups cost 0.3 ms at 600 a second, but a full node batches them by itself.
The collector, with 192 MiB of headroom, takes 1 to 4%.

## Not kept, and wrong guesses

| idea | result |
| --- | --- |
| the heap in huge pages, by `MADV_COLLAPSE` ("Move a searched node's heap to huge pages") | 4%, 7% and 10% in the benchmark, and about 5% on nodes. But each of 350 moves took 6 ms, and at worst 69, while the heap's page faults waited. Touching a huge page first gave 1.4, and at worst 55 |
| a profile-guided build | 1 to 2% |
| that both of those were losses | the build that they were first compared with had a larger cache |
| chunks of 8 KB | nothing |
| a table of misses for derived items alone, and admission at their second | nothing |
| adding up a histogram in arrays, and not in a map | 1% of the median job, and nothing of the mean. Not committed |
| fewer first lines while a node is busy | not built. By estimate, the second rounds take back most of 4% |

## Before these changes

These runs had the method of [the later ones](../testing/costs-of-0.6.0.md#jobs-a-second-on-ascii-lines), on a somewhat slower host: release 0.2.0 is in brackets there too.

| | plain | container | untidy | goal |
| --- | --- | --- | --- | --- |
| p99 at 50 jobs a second, ms | 21 to 23 (25 to 36) | 30 to 34 (48 to 54) | 26 to 37 (38 to 49) | 20, or 35 untidy: **missed**, but for two untidy runs |
| complete at 1,000 a second, or 750 untidy | 100% (65 to 71) | 69 to 75% (39 to 42) | 41 to 87% (58 to 66) | all: met on plain lines only |
| complete at 500 with a node dead | 100% (96 to 98) | 80 to 100% (53 to 61) | 78 to 94% (65 to 69) | all: met on plain lines only |
| the p99 then, ms | 39 to 117 | 442 at best | | 200 |
| CPU for a job and shard at 200 a second, with the merges after a bulk load, ms | 2.9 to 3.1 (5.3 to 6.0) | 4.1 to 4.3 (9.4 to 9.5) | 5.2 to 7.2 (7.9 to 8.6) | |
| loading 10.8M lines, s | 24 to 27 (31 to 36) | 48 to 51 (66 to 71) | 113 to 117 (112 to 123) | |
