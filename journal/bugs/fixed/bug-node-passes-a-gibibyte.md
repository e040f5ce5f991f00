# A node can take over 1 GiB in a flood of writes

State: fixed

**Found by** the fault tool. An independent tester of the core found that it remained for wide lines.

**How it showed with a full cache.** Searches filled the 256 MiB cache of a node with three replicas of untidy lines, and then ingest rose 15 times. The node reached 1,180 MiB.

**Cause with a full cache.** The cache, the queued tables and a merge each had a limit, and nothing bounded their sum. Live data reached about 750 MiB, the collector added a quarter, and the merge had 190 more outside the heap.

**Fix with a full cache.** A node reads its resident memory ten times a second (`server/node/heap.go`). Near the bound, garbage gets an eighth and not a quarter, senders wait while any table does, and the cache gives up as much as half.
A merge also sorts its postings a million at a time. They had taken 96 MiB, and now take about a third of that. The rule for senders and the floor of the cache [changed later](../../storage/replays.md#memory).

These are the peaks in MiB of two nodes, with the third dead, `GOMEMLIMIT=3GiB`, and `load feed --burst` of 15 times for about a minute. All processes shared three cores of a busy machine, so CPU was short too.

| | jobs a second | peaks | jobs complete in the burst |
| --- | --- | --- | --- |
| before | 120, 120, 80 | 1,186 and 1,224; 1,258 and 1,289; 1,190 and 1,160 | 99.4, 97.1 and 97.6% |
| less garbage, a smaller cache, and sorted postings | 120 | 1,048 and 1,068 | 95.8% |
| and senders wait from 64 MiB to spare | 120, 80 | 982 and 984; 1,007 and 980 | 97.1 and 100% |
| and from 96, with 16 more of margin: what stands | 120 | 966 and 979 | 95.5% |

In such a flood a node collects about twice a second during a merge. Compared with the same load before, it took from 24% fewer lines to 20% more. Uses that cannot give way, such as many more replicas, can still pass the bound.

**How it showed for wide lines.** Three nodes, with three replicas each and 4 threads, took 30 s of `load backfill --shape wide`, which has 200 fields a line. All six of two runs peaked at 1,102 to 1,226 MiB, against 2,704 before the fix below. None died.

**Cause for wide lines.** A merge keeps the lines' rare fields in a list outside the heap, with room for the inputs' text. Moving fields between columns adds up to 96 MiB to it.
That overflowed the list, which was then copied to the heap at twice its size: 444 MB in a profile, beside the original.

**Fix for wide lines.** The list has room for what may be moved, which takes memory only as it fills. Three nodes then peaked at 783 to 805 MiB in 60 s of that load, against 1,000 to 1,287 in 55 s before.

**How it showed at first.** Nodes peaked at 1,120 and 1,189 MiB in two overload scenes, and at 1.2 to 1.9 GB in bulk loads. None died.

**Cause.** To build each line only once, a bulk load kept its full tables in memory as [piles](../../storage/ingest-cpu.md#piles): up to 600 MiB, and one more pile while that was
sealed. Their sealing could run beside a merge, and the collector added a quarter and 128 MiB.

**Fix, for other lines.** There are no piles: each full table is sealed at once. Past a heap of 512 MiB, the collector allows only the quarter.

**What failed.** That fix was taken for a whole one without a trial of wide lines. Before it, allowing a node one pile at a time sufficed only for plain lines. These are the peaks in MiB of three nodes with three replicas each, on 4 threads, in 40 to 70 s of `load backfill`:

| lines | before | one pile | no piles |
| --- | --- | --- | --- |
| plain | 1,284 | 887 | 510 |
| container | | 1,056 | |
| untidy | | 1,677 | 924 |
| unique | | 1,560 | 960 |

The figure for plain lines with no piles was taken without the collector's rule. The scene `overload-ingest-gateways` peaked at 1,040 and 940 MiB before, and at 741, 734 and 758 after.
`overload-burst-gateways` peaked at 736.

**What is not bounded by this.** A node's memory still grows with its history, as [this table](../../storage/collector.md#what-a-node-holds) lists.
Many replicas [share the memory of a few tables](bug-many-replicas-fill-a-node.md).

**Cost.** A bulk load builds each line twice, as a steady one does. That [was measured](../../storage/ingest-cpu.md) at about 1.5 times the CPU on plain lines, and 1.8 times on real ones.
A short load showed no clear difference. Six million plain lines went into three nodes under `up`, three times in turn on 32 cores: 667, 502 and 734 thousand lines a second before,
and 712, 768 and 625 after. Nodes peaked at 1,642 MiB before and 598 after. Merges that were left when the load ended are not counted.
At a load average of 100 or more, `overload-ingest-gateways` served 105% and 69% of its capacity before, and 21%, 74% and 70% after. The last two ran beside the 69%. The 21% was not explained.

**Ingest, before and after.** These cover this fix with all others between 5369d50 and bb2ecf4, which touch notices, HTTP/2 and the line parser.
Each commit ran `GOMAXPROCS=8 go run ./tools/bench --targets protocols --shape plain --scale 0.15` three times, in turn, on a quiet 32-core AMD EPYC. So small a load may not show what piles saved.

| CPU-µs a line | before | after |
| --- | --- | --- |
| JSON lines | 19.0, 15.9, 16.2 | 17.2, 16.3, 16.4 |
| `_bulk` | 18.4, 15.3, 16.7 | 16.6, 16.9, 15.7 |
| OTLP over gRPC | 18.7, 18.3, 16.7 | 18.1, 19.4, 17.6 |
| RELP | 14.5, 14.0, 12.4 | 14.2, 14.9, 14.5 |
| all nine protocols: CPU-seconds for the run | 84.6, 82.6, 82.3 | 79.0, 80.0, 78.8 |

An independent tester ran `overload-ingest-gateways` in three pairs on a busy machine. It served 35, 103 and 113% of capacity before the piles went, and 34, 85 and 103% after.

In three alternating runs of ingest by every protocol on a 32-core AMD EPYC, with the other fixes up to 4fb3eae, the machine used 84.3, 81.4 and 91.0 CPU-seconds, against 87.6, 81.2 and 84.2 at 1df2c7c. Those lines were not wide.

**Test.** `TestGarbageAndThenTheCacheGiveWayToAMerge` in `internal/server/node`, `TestMovingFieldsDoesNotCopyTheRareColumnToTheHeap` in `internal/storage/segment`, `TestAFloodOfWritesKeepsFewTablesInMemory` in `internal/storage/store`, and the `overload-*` scenes.
